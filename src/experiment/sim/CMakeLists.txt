find_package(TBB REQUIRED GLOBAL)
find_package(Threads REQUIRED)
heliostat_library(sim heliostat_fast heliostat_results heliostat_roles TBB::tbb Threads::Threads)
