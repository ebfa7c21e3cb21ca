find_package(CLI11 REQUIRED)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(heliostat ${sources})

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

# A stand-in for the next release, to test upgrades with. It is the same program with one more cluster version.
add_executable(heliostat-next $<TARGET_OBJECTS:heliostat> ${PROJECT_SOURCE_DIR}/src/base/cluster_version.cpp)
target_compile_definitions(heliostat-next PRIVATE HELIOSTAT_VERSIONS_AHEAD=1 HELIOSTAT_RELEASE="${PROJECT_VERSION}+next")
get_target_property(libraries heliostat LINK_LIBRARIES)
target_link_libraries(heliostat-next PRIVATE ${libraries})
add_dependencies(heliostat-next heliostat)
if(NOT HELIOSTAT_TESTS)
  set_property(TARGET heliostat-next PROPERTY EXCLUDE_FROM_ALL ON)
endif()
