// Whether the processes that run could work beside ones that start from their folders as those are now.
#pragma once

#include <map>

#include "runtime/cluster/cluster.h"

namespace heliostat {

struct SettingClash {
  std::vector<NodeId> nodes;  // Those that could not.
  std::string_view keys;      // The cause, at one of them.
  bool idle = false;          // The fabric is known to have carried nothing of late.
  JointSettings next;         // By the fabric file that a controller would start with.
  bool rewires = false;       // That file gives a controller other wiring, or changes `duplex`.
  std::string disagreement;   // Names a process whose file clashes with a controller's. Empty if none does.
  std::map<NodeId, std::string> cannot_return;  // Why each of these could not rejoin after a restart.
};

Result<SettingClash> find_setting_clash(const Cluster& cluster, const std::vector<NodeId>& nodes);

}  // namespace heliostat
