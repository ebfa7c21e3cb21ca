find_package(tomlplusplus REQUIRED GLOBAL)
heliostat_library(fabric heliostat_base tomlplusplus::tomlplusplus xxhash)
