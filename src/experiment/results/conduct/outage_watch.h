#pragma once

#include <set>
#include <vector>

#include "protocol/node.h"

namespace heliostat {

// Keeps each combination of switches and hosts that was down at one time, to judge promise 3 afterwards.
class OutageWatch {
 public:
  // The site outlives the watch.
  explicit OutageWatch(const Site& site);

  void take(HostId host, const HostRecord& record) { unusable_[host] = record.unusable_spines; }
  // Whether most hosts last said that they could not use this switch.
  [[nodiscard]] bool shunned(NodeId node) const;

  void note(std::vector<NodeId> down) { seen_.insert(std::move(down)); }
  // May take a while.
  [[nodiscard]] std::uint64_t most_unreachable_pairs() const;

 private:
  const Site& site_;
  IdVector<HostId, std::vector<SpineId>> unusable_;
  std::set<std::vector<NodeId>> seen_;
};

}  // namespace heliostat
