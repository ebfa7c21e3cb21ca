heliostat_test(live heliostat_runner heliostat_roles)
target_sources(live_test PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/threaded_link_solver.cpp)
