#pragma once

#include <boost/container/flat_set.hpp>
#include <map>

#include "base/random.h"
#include "experiment/sim/conditions.h"
#include "faults/coverage.h"
#include "faults/witness.h"

namespace heliostat::faults {

using NodeSet = boost::container::flat_set<NodeId>;

// What happens, for a while, to messages from one set of nodes to another.
struct Trouble {
  NodeSet from;
  NodeSet to;
  Time until;
  double loss = 0;
  double repeat = 0;
  double overtake = 0;  // The chance that a message is so late that others pass it.
  Duration delay{};     // The most that a message is late by.
  bool hold = false;    // Messages wait until the trouble ends, as they do behind a stalled connection.
  Duration distance{};  // Every message is this late.
};

struct DiskTrouble {
  Time until;
  std::string error;  // If empty, the disk is only slow.
  Duration slowest_sync{};
};

// A network and disks that misbehave on request. Even in fine weather delays vary, and a stop tears writes.
class Weather : public Conditions {
 public:
  Weather(const RehearsalSettings& settings, Random& random, const Witnesses& witnesses, Coverage& coverage)
      : Conditions(settings), random_(random), witnesses_(witnesses), coverage_(coverage) {}

  void add(Trouble trouble) { troubles_.push_back(std::move(trouble)); }
  void add(NodeId node, DiskTrouble trouble) { disks_[node] = std::move(trouble); }
  // Ends the troubles whose time is up.
  void clear_before(Time time);

  Delays carry(Time now, NodeId from, NodeId to, const Message* message) override;
  Duration sync_time(Time now, NodeId node) override;
  std::string finish(NodeId node, const DiskOp& op, DiskImage& image) override;
  void interrupt(NodeId node, const DiskOp& op, DiskImage& image) override;

 private:
  Random& random_;
  const Witnesses& witnesses_;
  Coverage& coverage_;
  std::vector<Trouble> troubles_;
  std::map<NodeId, DiskTrouble> disks_;
  std::map<std::pair<NodeId, NodeId>, Time> last_in_order_;
};

}  // namespace heliostat::faults
