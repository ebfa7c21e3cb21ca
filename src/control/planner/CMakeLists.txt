heliostat_library(planner heliostat_fabric)

# The same code again, with wider sets of spines and under another namespace. See terms/spine_set.h.
get_target_property(sources heliostat_planner SOURCES)
list(REMOVE_ITEM sources make_planner.cpp)
add_library(heliostat_wide_planner STATIC ${sources})
target_compile_definitions(heliostat_wide_planner PRIVATE HELIO_WIDE_PLANNER planning=wide_planning)
set_target_properties(heliostat_wide_planner PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)
target_link_libraries(heliostat_wide_planner PUBLIC heliostat_fabric)
target_link_libraries(heliostat_planner PRIVATE heliostat_wide_planner)
