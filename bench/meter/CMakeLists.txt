add_executable(meter_bench meter_bench.cpp)
target_link_libraries(meter_bench PRIVATE heliostat_host benchmark::benchmark_main)
