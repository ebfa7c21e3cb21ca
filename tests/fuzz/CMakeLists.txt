set(parsers heliostat_trace heliostat_controller)
heliostat_test(fuzz ${parsers})
target_compile_definitions(fuzz_test PRIVATE HELIOSTAT_GOLDEN_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/golden")

# The same targets under libFuzzer; libfuzzer/main.cpp says how to build and run it.
if(HELIOSTAT_SANITIZE MATCHES fuzzer-no-link)
  add_executable(libfuzzer libfuzzer/main.cpp binary_targets.cpp text_targets.cpp)
  target_include_directories(libfuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(libfuzzer PRIVATE ${parsers} -fsanitize=fuzzer)
endif()
