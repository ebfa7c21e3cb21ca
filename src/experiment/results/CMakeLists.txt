find_package(nlohmann_json REQUIRED GLOBAL)
find_package(Threads REQUIRED GLOBAL)
heliostat_library(results heliostat_controller heliostat_feeders heliostat_operator heliostat_trace nlohmann_json::nlohmann_json Threads::Threads)

include(${PROJECT_SOURCE_DIR}/cmake/embed_page.cmake)
heliostat_embed_page(heliostat_results kReportTemplate report)
heliostat_embed_page(heliostat_results kCapacityTemplate capacity)
