// Moves the lead away from a replica that is cut off from switches or collectors which another can reach.
#pragma once

#include <map>

#include "control/consensus/raft.h"
#include "protocol/node.h"

namespace heliostat {

// A leader cannot tell a dead node from a broken link. So while any is silent, it has each voter try them
// all, as it does itself. It hands over to one that keeps reaching more. Nodes that are really down move
// nothing.
class Succession {
 public:
  explicit Succession(const Site& site);

  // The answer to a leader. Tries the nodes again for the next.
  Reach report_reach(Time now, Outbox& out);
  void take(Time now, NodeId from, const Record& record);
  // Whether a voter that could take over reaches more, so that a hand-over is likely.
  [[nodiscard]] bool has_better_rival(Time now, const Raft& raft) const;
  [[nodiscard]] bool due(Time now) const { return now >= look_at_; }
  // For a leader, when due(). `misses_some` is whether any switch or collector has gone silent.
  void look(Time now, bool misses_some, Raft& raft, Outbox& out);

 private:
  struct Rival {
    Time better_since = kNever;
    Time heard_at = kLongAgo;
  };

  [[nodiscard]] Reach reach(Time now) const;
  [[nodiscard]] bool is_better(Reach one, Reach other) const;

  std::size_t switches_;
  std::map<NodeId, Time> answered_at_;
  std::map<ReplicaId, Rival> rivals_;
  Time look_at_;
};

}  // namespace heliostat
