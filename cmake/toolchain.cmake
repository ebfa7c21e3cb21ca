# Language level, warnings and sanitizers for every target.
set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
if(HELIOSTAT_SANITIZE)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1")
else()
  set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
endif()

find_program(CCACHE ccache)
if(CCACHE AND CMAKE_UNITY_BUILD)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
elseif(CCACHE)
  # Without these, ccache keeps nothing that uses a precompiled header.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_SLOPPINESS=pch_defines,time_macros ${CCACHE})
endif()

# Fused multiply-add would make optimised and debug builds round differently.
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers -ffp-contract=off)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # g++ 12 raises these falsely inside std::string, std::variant and small_vector.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized -Wno-array-bounds -Wno-stringop-overflow
                      -Wno-stringop-overread)
endif()
if(CMAKE_UNITY_BUILD)
  # Headers take most of the time, so the builds that only check compile each folder as one unit.
  set(CMAKE_UNITY_BUILD_BATCH_SIZE 0 CACHE STRING "Files in one unit; 0 means a whole folder")
  add_compile_options(-Wno-subobject-linkage -Wno-shadow)  # The ordinary build checks these, file by file.
elseif(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # This looks only at the file being compiled, so it would find nothing in such a unit.
  add_compile_options(-Wunused-const-variable=1)
endif()
if(HELIOSTAT_SANITIZE)
  add_compile_options(-fsanitize=${HELIOSTAT_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${HELIOSTAT_SANITIZE})
endif()
