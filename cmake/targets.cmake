# One folder is one target. These functions turn the current folder's sources into it.

function(heliostat_add_subfolders parent)
  file(GLOB_RECURSE lists CONFIGURE_DEPENDS ${parent}/CMakeLists.txt)
  foreach(list ${lists})
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
    get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
    set_property(TARGET ${targets} PROPERTY UNITY_BUILD_CODE_BEFORE_INCLUDE
                                            "// NOLINTNEXTLINE(bugprone-suspicious-include)")
  endforeach()
endfunction()

# heliostat_library(NAME dependency...) defines heliostat_NAME. It leaves out subfolders that are targets themselves.
function(heliostat_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
  file(GLOB inner RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */CMakeLists.txt)
  foreach(list ${inner})
    cmake_path(GET list PARENT_PATH folder)
    list(FILTER sources EXCLUDE REGEX "^${folder}/")
  endforeach()
  add_library(heliostat_${name} STATIC ${sources})
  target_include_directories(heliostat_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(heliostat_${name} PUBLIC ${ARGN})
endfunction()

# heliostat_test(NAME dependency...) defines NAME_test and registers its cases with CTest.
function(heliostat_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()
