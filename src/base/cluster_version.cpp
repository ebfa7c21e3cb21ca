#include "base/cluster_version.h"

namespace heliostat {

ClusterVersion newest_version() { return kSourceVersion + HELIOSTAT_VERSIONS_AHEAD; }

std::string_view release_name() { return HELIOSTAT_RELEASE; }

}  // namespace heliostat
