#pragma once

#include "experiment/sim/simulator.h"
#include "faults/devices.h"
#include "faults/watched_node.h"
#include "faults/weather.h"

namespace heliostat::faults {

// The real state machines in the simulator, each watched and on a clock of its own, and the means to harm
// them. Every call takes effect at once.
class Cluster {
 public:
  // `site` and the others outlive it.
  Cluster(const Site& site, std::size_t controllers, Random& random, const Witnesses& witnesses,
          Devices& devices, Coverage& coverage);

  // Boots every node, the controllers that are not members too.
  void boot();
  // Adds a client that is watched and has a skewed clock, like the nodes.
  void add_watched(NodeId id, NodeFactory factory);

  void kill(NodeId id);
  // Its machine's memory goes too.
  void cut_power(NodeId id);
  // Only for a controller, which stops by itself once it has handed over.
  void retire(NodeId id) { simulator_.retire(id); }
  // Does nothing to a node that runs.
  void revive(NodeId id);
  // Kills it, and lets nothing revive it; or ends that, and revives it.
  void keep_off(NodeId id, bool off);
  // From their next boots, only `witnesses` see these replicas' messages.
  void give_up(const NodeSet& replicas, const Witnesses& witnesses);
  [[nodiscard]] bool is_given_up(NodeId id) const { return given_up_.contains(id); }
  void pause(NodeId id);
  void resume(NodeId id);
  void jump_clock(NodeId id, Duration forward);
  void afflict(Trouble trouble);
  void afflict(NodeId id, DiskTrouble trouble) { weather_.add(id, std::move(trouble)); }
  // Unlike a trouble, it excuses probes only until it has been noticed.
  void cut_link(NodeId from, NodeId to, Time until);
  void step(Time limit);

  [[nodiscard]] Simulator& simulator() { return simulator_; }
  [[nodiscard]] const Devices& devices() const { return devices_; }
  [[nodiscard]] const Site& site() const { return site_; }
  [[nodiscard]] std::size_t controllers() const { return controllers_; }
  [[nodiscard]] const std::vector<NodeId>& nodes() const { return nodes_; }
  // Neither dead nor paused.
  [[nodiscard]] bool is_present(NodeId id) const {
    return simulator_.node(id) != nullptr && !paused_.contains(id);
  }
  // Whether that link has been cut, either way, at some time after `since`.
  [[nodiscard]] bool was_cut(NodeId one, NodeId other, Time since) const;
  // When a host, a static or rotor spine, or a link between them was last upset. May be in the future.
  [[nodiscard]] Time paths_calm_since() const { return paths_calm_since_; }

 private:
  [[nodiscard]] WatchedNode* watched(NodeId id) const {
    return dynamic_cast<WatchedNode*>(simulator_.node(id));
  }
  [[nodiscard]] bool is_path_spine(NodeId id) const;
  void upset(NodeId id);

  const Site& site_;
  std::size_t controllers_;
  Random& random_;
  const Witnesses& witnesses_;
  Devices& devices_;
  Weather weather_;
  Simulator simulator_;
  std::vector<NodeId> nodes_;
  std::map<std::pair<NodeId, NodeId>, Time> cut_until_;
  NodeSet paused_;
  NodeSet kept_off_;
  std::map<NodeId, const Witnesses*> given_up_;
  Time paths_calm_since_ = Simulator::kStart;
};

}  // namespace heliostat::faults
