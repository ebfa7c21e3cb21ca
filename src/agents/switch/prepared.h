#pragma once

#include <deque>

#include "base/work_list.h"
#include "fabric/matching.h"
#include "protocol/node.h"

namespace heliostat {

// The circuits that a switch has been told to expect, and that have not committed. They form a matching, and
// none of them is in the committed one. See SwitchPrepare for the rules, and spec/prepare.pml for the model.
class PreparedCircuits {
 public:
  // Whenever a circuit comes or goes, the ports that it concerns are added to `to_step`. The arguments
  // outlive this.
  PreparedCircuits(const Fabric& fabric, const Matching& committed, WorkList<TorId>& to_step);

  void add(Time now, TorId src, TorId dst);
  // Call just before the circuit enters the committed matching. Returns when the prepare for it
  // came, or kNever.
  Time commit(TorId src, TorId dst);
  void undo_all();
  // Undoes those whose commit is overdue, and returns when the next will be.
  Time expire(Time now);

  [[nodiscard]] const Matching& matching() const { return matching_; }
  // Whether the leader expects to evict this committed circuit. That outlasts a prepare which another
  // replaces, since both of their stages will commit.
  [[nodiscard]] bool evicts(TorId src, TorId dst) const { return evictions_[src].dst == dst; }
  void measure(std::vector<Metric>& metrics) const;

 private:
  struct Eviction {
    Time at;
    TorId dst = kNoTor;
  };
  // When a port was given a prepare or an eviction.
  struct Timer {
    Time at;
    TorId src;
  };

  void evict(Time now, TorId src);
  void undo(TorId src);
  void undo(const Timer& timer);
  [[nodiscard]] bool prepare_runs(const Timer& timer) const {
    return matching_.dst_of(timer.src) != kNoTor && prepared_at_[timer.src] == timer.at;
  }
  [[nodiscard]] bool eviction_runs(const Timer& timer) const {
    const Eviction& eviction = evictions_[timer.src];
    return eviction.dst != kNoTor && eviction.dst == committed_.dst_of(timer.src) && eviction.at == timer.at;
  }

  Duration timeout_;
  const Matching& committed_;
  WorkList<TorId>& to_step_;
  Matching matching_;
  IdVector<TorId, Time> prepared_at_;
  IdVector<TorId, Eviction> evictions_;
  std::deque<Timer> timers_;  // Includes those that no longer run, until they reach the front.
  std::uint64_t kept_ = 0;
  std::uint64_t undone_ = 0;
};

}  // namespace heliostat
