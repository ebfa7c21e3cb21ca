find_package(simdjson REQUIRED GLOBAL)
heliostat_library(device heliostat_drivers heliostat_emulated_switch simdjson::simdjson)
