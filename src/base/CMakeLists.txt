find_package(Boost 1.81 REQUIRED GLOBAL)
find_package(fmt REQUIRED GLOBAL)
find_package(Threads REQUIRED GLOBAL)
heliostat_library(base Boost::headers fmt::fmt Threads::Threads)

# It has an object file to itself, so heliostat-next can link another in its place.
set_source_files_properties(cluster_version.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON COMPILE_DEFINITIONS
  "HELIOSTAT_VERSIONS_AHEAD=0;HELIOSTAT_RELEASE=\"${PROJECT_VERSION}\"")
