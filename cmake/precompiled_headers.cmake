# Most of a source's compile time goes to a few headers, so the ordinary build precompiles some sets of them.
# A source gets a set only if it includes every header of that set anyway. A precompiled header that was forced on a
# whole target would instead hide missing includes, and would rebuild sources that do not depend on it.
# -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON turns this off, and saves 1.2 GB of disk. See journal/compile-time.md.

# A source takes the first set that fits.
set(HELIOSTAT_HEADER_SETS
    "gmock/gmock.h protocol/node.h" "gtest/gtest.h protocol/node.h" "nlohmann/json.hpp protocol/node.h"
    "protocol/node.h" "gmock/gmock.h" "fabric/fabric.h" "base/ids.h")
set(CMAKE_PCH_PROLOGUE "")  # By default they would count as system headers, which give no warnings.

# Sets `out` to those headers of the sets that a file includes, directly or not.
function(heliostat_headers_reached file out)
  get_property(known GLOBAL PROPERTY "reached from ${file}" SET)
  if(NOT known)
    set_property(GLOBAL PROPERTY "reached from ${file}" "")
    string(REPLACE " " ";" wanted "${HELIOSTAT_HEADER_SETS}")
    file(STRINGS ${file} includes REGEX "^#include ")
    list(TRANSFORM includes REPLACE "^#include .([^\">]*).*" "\\1")
    set(reached "")
    foreach(name ${includes})
      if(name IN_LIST wanted)
        list(APPEND reached ${name})
      endif()
      foreach(path ${PROJECT_SOURCE_DIR}/src/${name} ${PROJECT_SOURCE_DIR}/tests/${name})
        if(name MATCHES "\\.h$" AND EXISTS ${path})
          heliostat_headers_reached(${path} further)
          list(APPEND reached ${further})
        endif()
      endforeach()
    endforeach()
    list(REMOVE_DUPLICATES reached)
    set_property(GLOBAL PROPERTY "reached from ${file}" "${reached}")
  endif()
  get_property(reached GLOBAL PROPERTY "reached from ${file}")
  set(${out} "${reached}" PARENT_SCOPE)
endfunction()

# Sets `out` to the header that stands for those, and defines the target that precompiles it.
function(heliostat_precompiled_header headers out)
  string(MAKE_C_IDENTIFIER "precompiled_${headers}" target)
  if(NOT TARGET ${target})
    set(empty ${PROJECT_BINARY_DIR}/precompiled.cpp)
    file(CONFIGURE OUTPUT ${empty} CONTENT "")
    add_library(${target} OBJECT EXCLUDE_FROM_ALL ${empty})
    # Not from ccache, which ignores a changed comment. `#pragma once` would then miss that header.
    set_property(TARGET ${target} PROPERTY CXX_COMPILER_LAUNCHER "")
    target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/src)
    # Macros that the headers read must be as the sources have them, or g++ falls back on the text.
    target_link_libraries(${target} PRIVATE Boost::headers fmt::fmt)
    if(headers MATCHES "gmock|gtest")
      target_link_libraries(${target} PRIVATE GTest::gmock)
    endif()
    list(TRANSFORM headers REPLACE ".+" "<\\0>")
    target_precompile_headers(${target} PRIVATE ${headers})
  endif()
  set(${out} ${PROJECT_BINARY_DIR}/CMakeFiles/${target}.dir/cmake_pch.hxx PARENT_SCOPE)
endfunction()

function(heliostat_precompile_for_source folder source)
  heliostat_headers_reached(${source} reached)
  foreach(headers IN LISTS HELIOSTAT_HEADER_SETS)
    string(REPLACE " " ";" headers ${headers})
    set(missing ${headers})
    list(REMOVE_ITEM missing "" ${reached})
    if(NOT missing)
      heliostat_precompiled_header("${headers}" header)
      set_property(SOURCE ${source} DIRECTORY ${folder} APPEND PROPERTY COMPILE_OPTIONS -include${header})
      set_property(SOURCE ${source} DIRECTORY ${folder} APPEND PROPERTY OBJECT_DEPENDS ${header}.gch)
      return()
    endif()
  endforeach()
endfunction()

function(heliostat_precompile_for_folder folder)
  get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  set(sources "")
  foreach(target ${targets})
    # A unit reads its headers only once as it is, and CMake would leave a source with options of its own out of it.
    get_target_property(in_units ${target} UNITY_BUILD)
    if(in_units)
      return()
    endif()
    get_target_property(own ${target} SOURCES)
    list(APPEND sources ${own})
  endforeach()
  list(FILTER sources INCLUDE REGEX "\\.cpp$")
  list(REMOVE_DUPLICATES sources)
  foreach(source ${sources})
    cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${folder} NORMALIZE)
    if(EXISTS ${source})  # Others are made by the build.
      heliostat_precompile_for_source(${folder} ${source})
    endif()
  endforeach()
endfunction()

# Call it from the top folder, once all targets are defined.
function(heliostat_precompile_headers)
  if(CMAKE_DISABLE_PRECOMPILE_HEADERS OR NOT CMAKE_CXX_COMPILER_ID STREQUAL GNU OR NOT CMAKE_GENERATOR STREQUAL Ninja)
    return()
  endif()
  get_directory_property(folders SUBDIRECTORIES)
  foreach(folder ${folders})
    heliostat_precompile_for_folder(${folder})
  endforeach()
endfunction()
