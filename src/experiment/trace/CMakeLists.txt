find_package(simdjson REQUIRED GLOBAL)
find_package(absl REQUIRED GLOBAL)
heliostat_library(trace heliostat_formats)
target_link_libraries(heliostat_trace PRIVATE simdjson::simdjson absl::time)
