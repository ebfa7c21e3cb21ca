heliostat_library(link_model heliostat_links)
# At -O2, g++ 12 leaves the solvers' loops over links scalar. Sums keep their order either way.
target_compile_options(heliostat_link_model PRIVATE -ftree-vectorize -fno-trapping-math)
