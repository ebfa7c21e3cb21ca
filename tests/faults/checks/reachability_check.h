#pragma once

#include "emulation/feeders/pinger.h"
#include "faults/cluster.h"

namespace heliostat::faults {

// Promise 3: ToRs reach each other over static, rotor and packet paths. A client that sends one probe after
// another.
//
// A probe must arrive if a path of its kind exists, and the hosts and the switches of those paths have had
// time to notice the last fault among them. No fault elsewhere, and no reconfiguration, is any excuse.
class ReachabilityCheck : public Node {
 public:
  ReachabilityCheck(const Cluster& cluster, Random& random, Coverage& coverage)
      : cluster_(cluster), site_(cluster.site()), random_(random), coverage_(coverage) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  Time tick(Time now, Outbox& out) override;

 private:
  ProbeVia draw_via();
  void judge(const Result<PingReply>& outcome);
  [[nodiscard]] bool works(TorId tor) const {
    return cluster_.is_present(node_of(site_.layout.host_of(tor)));
  }
  [[nodiscard]] Duration time_to_notice() const;
  [[nodiscard]] bool joins(SpineId spine, TorId from, TorId to) const;
  [[nodiscard]] bool has_path() const;
  [[nodiscard]] bool has_static_path() const;
  [[nodiscard]] bool has_rotor_hop(TorId src, TorId dst) const;
  [[nodiscard]] bool has_rotor_path() const;

  const Cluster& cluster_;
  const Site& site_;
  Random& random_;
  Coverage& coverage_;
  PingRequest request_;
  Time started_at_;
  std::optional<Pinger> pinger_;
};

}  // namespace heliostat::faults
