#pragma once

#include "agents/switch/port_timers.h"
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
  void undo_all() { expire(kNever); }
  // Undoes those whose commit is overdue.
  void expire(Time now);
  Time next_overdue();
  void prefetch(TorId src) const { prefetch_port(ports_, src); }

  [[nodiscard]] const Matching& matching() const { return matching_; }
  // Whether the leader expects to evict this committed circuit. That outlasts a prepare which another
  // replaces, since both of their stages will commit.
  [[nodiscard]] bool evicts(TorId src, TorId dst) const { return ports_[src].evicted_dst == dst; }
  void measure(std::vector<Metric>& metrics) const;

 private:
  struct alignas(32) Port {
    Time prepared_at;
    Time evicted_at;
    TorId evicted_dst = kNoTor;
  };

  void evict(Time now, TorId src);
  void undo(TorId src);
  [[nodiscard]] bool prepare_runs(Time due, TorId src) const {
    return matching_.dst_of(src) != kNoTor && ports_[src].prepared_at + timeout_ == due;
  }
  [[nodiscard]] bool eviction_runs(Time due, TorId src) const {
    const Port& port = ports_[src];
    return port.evicted_dst != kNoTor && port.evicted_dst == committed_.dst_of(src) &&
           port.evicted_at + timeout_ == due;
  }

  Duration timeout_;
  const Matching& committed_;
  WorkList<TorId>& to_step_;
  Matching matching_;
  IdVector<TorId, Port> ports_;
  PortTimers timers_;
  std::uint64_t kept_ = 0;
  std::uint64_t undone_ = 0;
};

}  // namespace heliostat
