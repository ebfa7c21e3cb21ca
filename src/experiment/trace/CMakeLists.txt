find_package(simdjson REQUIRED GLOBAL)
heliostat_library(trace heliostat_formats)
target_link_libraries(heliostat_trace PRIVATE simdjson::simdjson)
