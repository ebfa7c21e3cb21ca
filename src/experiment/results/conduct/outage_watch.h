#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "fabric/broken_links.h"
#include "protocol/node.h"

namespace heliostat {

// Keeps each combination of switches, hosts and links that was down at one time, to judge promise 3
// afterwards.
class OutageWatch {
 public:
  // The site outlives the watch.
  explicit OutageWatch(const Site& site);

  void take(Time now, HostId host, Time as_of, const HostRecord& record);
  // A host's events also tell what it lost between two records. `ahead` is how far its clock is.
  void take_events(HostId host, const Record& record, Duration ahead);
  // Whether most hosts last said that they could not use this switch, and have said so for `least` or more.
  // Those that `is_down` have no say.
  [[nodiscard]] bool shunned(NodeId node, Duration least, const std::function<bool(NodeId)>& is_down) const;

  // A host that has been away takes each link back once its switch has answered. These switches have yet to.
  [[nodiscard]] std::set<SpineId> awaited_spines() const;
  // The switch is slow to answer the observer too, so a host that awaits it is not to blame.
  void note_slow(Time now, SpineId spine) { slow_at_[spine] = now; }

  // To these it adds the links that a host has been unable to use for more than a moment.
  void note(const std::set<NodeId>& down);
  // May take a while.
  [[nodiscard]] std::uint64_t most_unreachable_pairs() const;

 private:
  struct Host {
    Time as_of;
    Time seen_at;  // By the observer's clock.
    Time reaches_some_since = kNever;
    boost::container::flat_map<SpineId, Time> unusable_since;
  };

  // A span, by the observer's clock, in which one host could not use a spine.
  struct Loss {
    SpineId spine;
    Time from;
    Time until;
  };

  [[nodiscard]] bool awaits(const Host& host, Time unusable_since) const;
  [[nodiscard]] std::set<std::vector<NodeId>> switches_lost_together() const;

  const Site& site_;
  IdVector<HostId, Host> hosts_;
  IdVector<HostId, std::pair<Incarnation, std::map<SpineId, Time>>> lost_since_;
  std::map<SpineId, Time> slow_at_;
  std::vector<Loss> losses_;  // Those that have ended. Records show the others.
  std::set<std::pair<std::vector<NodeId>, std::vector<BrokenLinks::Run>>> seen_;
};

}  // namespace heliostat
