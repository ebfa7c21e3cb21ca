find_package(Threads REQUIRED GLOBAL)
find_package(simdjson REQUIRED GLOBAL)
find_package(PkgConfig REQUIRED)
pkg_check_modules(GRPC REQUIRED IMPORTED_TARGET grpc++ protobuf)
find_program(PROTOC protoc REQUIRED)
find_program(GRPC_PLUGIN grpc_cpp_plugin REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/grpc/[^/]*$")
add_library(heliostat_drivers STATIC ${sources})
target_link_libraries(heliostat_drivers PUBLIC heliostat_switch heliostat_tor Threads::Threads mnl ${CMAKE_DL_LIBS})
target_link_libraries(heliostat_drivers PRIVATE heliostat_runtime simdjson::simdjson)

# Generated now, and not during the build, so that clang-tidy needs no build.
set(proto ${PROJECT_SOURCE_DIR}/api/gnmi.proto)
set(generated ${CMAKE_CURRENT_BINARY_DIR}/generated)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${proto})
if(${proto} IS_NEWER_THAN ${generated}/gnmi.grpc.pb.cc)
  file(MAKE_DIRECTORY ${generated})
  execute_process(COMMAND ${PROTOC} -I ${PROJECT_SOURCE_DIR}/api --cpp_out=${generated} --grpc_out=${generated}
                          --plugin=protoc-gen-grpc=${GRPC_PLUGIN} ${proto} COMMAND_ERROR_IS_FATAL ANY)
endif()

# All that needs gRPC is in a module, which only the processes that speak gNMI load.
add_library(heliostat_grpc MODULE grpc/client.cpp grpc/grpc_module.cpp grpc/messages.cpp grpc/server.cpp
                                  grpc/set_bytes.cpp ${generated}/gnmi.pb.cc ${generated}/gnmi.grpc.pb.cc)
set_target_properties(heliostat_grpc PROPERTIES PREFIX "" OUTPUT_NAME heliostat-grpc CXX_VISIBILITY_PRESET hidden
                                                LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
set_source_files_properties(${generated}/gnmi.pb.cc ${generated}/gnmi.grpc.pb.cc
                            PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_include_directories(heliostat_grpc PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(heliostat_grpc SYSTEM PRIVATE ${generated})
target_link_libraries(heliostat_grpc PRIVATE PkgConfig::GRPC)
# Debian builds gRPC without sanitizers or assertions, and its headers must be compiled the same way.
target_compile_definitions(heliostat_grpc PRIVATE NDEBUG)
target_compile_options(heliostat_grpc PRIVATE -fno-sanitize=all)
target_link_options(heliostat_grpc PRIVATE -fno-sanitize=all -Wl,--as-needed)
add_dependencies(heliostat_drivers heliostat_grpc)
