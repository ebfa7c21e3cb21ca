#pragma once

#include "faults/checks/log_check.h"
#include "faults/cluster.h"

namespace heliostat::faults {

// Kills a majority of the voters, forces the rest to resume, and then brings the majority back, with their
// disks and memos. They stay off until each switch has stored the new generation, and then run
// through any restarts of the switches.
//
// The other checks go on for the replicas that were kept. So that none of those has a loss to excuse, the
// moment is one at which each holds all that has committed.
class Forcer : public Witness {
 public:
  static constexpr NodeId kNode{Role::kClient, 200};

  // The cluster's members must not change, nor any disk be lost.
  Forcer(Cluster& cluster, const LogCheck& log, const History& history, Random& random, Coverage& coverage,
         Time heal_at);

  void sent(Time now, Life from, NodeId to, const Message& message) override;
  void received(Time now, Life to, NodeId from, const Message& message) override;

  // Does what is due, and returns when more is.
  Time act();

 private:
  // All that sees the replicas which were given up. They may lead, but must take no write.
  class Warden : public Witness {
   public:
    Warden(const History& history, Coverage& coverage) : history_(history), coverage_(coverage) {}
    void sent(Time now, Life from, NodeId to, const Message& message) override;
    void received(Time now, Life to, NodeId from, const Message& message) override;

    std::set<RequestId> asked_before;  // The forced resume, so their logs may hold these.

   private:
    const History& history_;
    Coverage& coverage_;
    std::set<RequestId> writes_;
  };

  void strike();
  void let_run(bool run);

  Cluster& cluster_;
  const LogCheck& log_;
  Random& random_;
  Coverage& coverage_;
  Warden warden_;
  Witnesses wardens_;
  Time heal_at_;
  Time strike_at_;
  NodeSet kept_;
  NodeSet gone_;
  NodeSet unfenced_;  // Demand-aware switches that have not shown a later generation to be on their disks.
  bool running_ = false;
};

}  // namespace heliostat::faults
