find_package(tomlplusplus REQUIRED GLOBAL)
heliostat_library(fabric heliostat_text tomlplusplus::tomlplusplus xxhash)
