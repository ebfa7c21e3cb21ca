// Whether the processes that run could work beside ones that start from the folder as it is now.
#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

struct SettingClash {
  std::vector<NodeId> nodes;  // Those that could not.
  std::string_view keys;      // The cause, at one of them.
  bool idle = false;          // The fabric is known to have carried nothing of late.
};

Result<SettingClash> find_setting_clash(const Cluster& cluster, const std::vector<NodeId>& nodes);

}  // namespace heliostat
