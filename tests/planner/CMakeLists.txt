# The rig and the exact bound, which bench/planner uses too. The rig keeps a schedule's steps as the log does.
find_library(LEMON_LIBRARY lemon REQUIRED)
add_library(planner_support STATIC support/exact_bound.cpp support/rig.cpp
            ${PROJECT_SOURCE_DIR}/src/control/controller/state/intents.cpp)
target_include_directories(planner_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(planner_support PUBLIC heliostat_planner PRIVATE ${LEMON_LIBRARY})

heliostat_test(planner planner_support)
