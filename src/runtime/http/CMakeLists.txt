find_library(PROMETHEUS_CORE prometheus-cpp-core REQUIRED)
heliostat_library(http heliostat_dry_run heliostat_runtime)
target_link_libraries(heliostat_http PRIVATE ${PROMETHEUS_CORE})

include(${PROJECT_SOURCE_DIR}/cmake/embed_page.cmake)
heliostat_embed_page(heliostat_http kLivePage live)
heliostat_embed_page(heliostat_http kLauncherPage launcher)
