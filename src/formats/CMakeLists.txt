find_package(Threads REQUIRED)
find_package(simdjson REQUIRED GLOBAL)
heliostat_library(formats heliostat_fabric)
target_link_libraries(heliostat_formats PRIVATE simdjson::simdjson Threads::Threads)
