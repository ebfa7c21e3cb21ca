find_package(Threads REQUIRED GLOBAL)
find_package(simdjson REQUIRED GLOBAL)
find_package(ZLIB REQUIRED GLOBAL)
find_package(PkgConfig REQUIRED)
pkg_check_modules(GNMI_WIRE REQUIRED IMPORTED_TARGET GLOBAL libnghttp2 protobuf-lite)
find_program(PROTOC protoc REQUIRED)

# Generated now, and not during the build, so that clang-tidy needs no build.
set(proto ${PROJECT_SOURCE_DIR}/api/gnmi.proto)
set(generated ${CMAKE_CURRENT_BINARY_DIR}/messages)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${proto})
if(${proto} IS_NEWER_THAN ${generated}/gnmi.pb.cc)
  file(MAKE_DIRECTORY ${generated})
  execute_process(COMMAND ${PROTOC} -I ${PROJECT_SOURCE_DIR}/api --cpp_out=lite:${generated} ${proto}
                  COMMAND_ERROR_IS_FATAL ANY)
endif()
set_source_files_properties(${generated}/gnmi.pb.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(heliostat_drivers STATIC ${sources} ${generated}/gnmi.pb.cc)
target_include_directories(heliostat_drivers SYSTEM PRIVATE ${generated})
target_link_libraries(heliostat_drivers PUBLIC heliostat_switch heliostat_tor heliostat_runtime Threads::Threads mnl)
target_link_libraries(heliostat_drivers PRIVATE simdjson::simdjson PkgConfig::GNMI_WIRE ZLIB::ZLIB)
