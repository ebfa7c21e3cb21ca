find_package(CLI11 REQUIRED)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(heliostat ${sources})
target_compile_definitions(heliostat PRIVATE HELIOSTAT_VERSION="${PROJECT_VERSION}")

# The commands sit on top of every library.
target_link_libraries(heliostat PRIVATE heliostat_crosscheck heliostat_device heliostat_http heliostat_recording
                                        heliostat_runner heliostat_sim CLI11::CLI11)
add_dependencies(heliostat check_layers)

# Messages are short-lived vectors, and glibc's allocator spends a tenth of a node's time on them.
if(NOT HELIOSTAT_SANITIZE)
  find_library(MIMALLOC mimalloc REQUIRED)
  set_property(SOURCE allocator.cpp PROPERTY COMPILE_DEFINITIONS HELIOSTAT_MIMALLOC)
  target_link_libraries(heliostat PRIVATE -Wl,--push-state,--no-as-needed,${MIMALLOC},--pop-state)
endif()
