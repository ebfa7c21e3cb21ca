add_executable(planner_bench instance.cpp planner_bench.cpp)
target_link_libraries(planner_bench PRIVATE planner_support benchmark::benchmark)

add_executable(need_bench need_bench.cpp)
target_link_libraries(need_bench PRIVATE heliostat_planner benchmark::benchmark)

add_executable(direct_bound direct_bound.cpp)
target_link_libraries(direct_bound PRIVATE planner_support heliostat_trace)

add_executable(queue_bench queue_bench.cpp)
target_link_libraries(queue_bench PRIVATE heliostat_runtime heliostat_formats)
