find_package(Boost 1.81 REQUIRED GLOBAL)
find_package(fmt REQUIRED GLOBAL)
find_package(Threads REQUIRED GLOBAL)
heliostat_library(base Boost::headers fmt::fmt Threads::Threads)
