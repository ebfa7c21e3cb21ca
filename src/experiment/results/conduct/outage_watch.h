#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "protocol/node.h"

namespace heliostat {

// Keeps each combination of switches, hosts and links that was down at one time, to judge promise 3
// afterwards.
//
// A host that reaches no spine is itself away, as when its gateway fails. It loses its links one by one, and
// regains them likewise, as each switch may take up to `quiet_after` to speak without having failed. So that
// long before and after an absence is part of it.
class OutageWatch {
 public:
  // The site outlives the watch.
  explicit OutageWatch(const Site& site);

  void take(HostId host, Time as_of, const HostRecord& record);
  // A host's events also tell what it lost between two records. `ahead` is how far its clock is.
  void take_events(HostId host, const Record& record, Duration ahead);
  // Whether most hosts last said that they could not use this switch, and have said so for `least` or more.
  // Those that `is_down` have no say.
  [[nodiscard]] bool shunned(NodeId node, Duration least, const std::function<bool(NodeId)>& is_down) const;

  // To these it adds the links that a host has been unable to use for more than a moment.
  void note(const std::set<NodeId>& down);
  // May take a while.
  [[nodiscard]] std::uint64_t most_unreachable_pairs() const;

 private:
  struct Host {
    Time as_of;
    Time back_at = kLongAgo;  // From its last absence. kNever during one.
    boost::container::flat_map<SpineId, Time> unusable_since;
  };

  struct Link {
    HostId host;
    SpineId spine;
    Time broken_since;  // By the host's clock.

    friend auto operator<=>(const Link&, const Link&) = default;
  };

  // A span, by the observer's clock, in which one host could not use a spine.
  struct Loss {
    SpineId spine;
    Time from;
    Time until;
  };

  [[nodiscard]] bool began_absence(const Link& link) const;
  [[nodiscard]] std::set<std::vector<NodeId>> switches_lost_together() const;

  const Site& site_;
  IdVector<HostId, Host> hosts_;
  IdVector<HostId, std::set<Time>> left_at_;  // When each absence was first seen.
  IdVector<HostId, std::pair<Incarnation, std::map<SpineId, Time>>> lost_since_;
  std::vector<Loss> losses_;  // Those that have ended. Records show the others.
  std::set<std::pair<std::vector<NodeId>, std::vector<Link>>> seen_;
};

}  // namespace heliostat
