#pragma once

#include <set>

#include "experiment/sim/conditions.h"

namespace heliostat {

// The control network of a rehearsal, with the costs, pacing and jitter of the settings. It loses only what a
// faults file or the settings ask it to. Servers and the runner are outside it, and pay only the hop.
// Change it only while no node but the conductor runs.
class RehearsedNetwork : public Conditions {
 public:
  // `site` outlives this.
  RehearsedNetwork(const Site& site, std::uint64_t seed)
      : Conditions(site.fabric.rehearsal), site_(site), seed_(seed) {}

  // An isolated node loses all that it exchanges with the cluster. Its servers and the runner still reach
  // it.
  void isolate(NodeId node) { isolated_.insert(node); }
  void heal(NodeId node) { isolated_.erase(node); }
  // No report is lost before then.
  void begin_trace(Time start) { start_ = start; }

  Delays carry(Time now, NodeId from, NodeId to, const Message* message) override;
  [[nodiscard]] Handling handling(NodeId from, NodeId to, const Message& message) const override;
  [[nodiscard]] Duration transfer(NodeId from, NodeId to, Bytes size) const override;
  [[nodiscard]] bool packs_reports() const override;
  [[nodiscard]] Pace pace(NodeId from, NodeId to) const override;
  [[nodiscard]] Duration jitter(Time now, NodeId from, NodeId to) const override;
  Duration sync_time(Time now, NodeId node) override;

 private:
  [[nodiscard]] bool unheard(Time now, NodeId host, NodeId by) const;
  [[nodiscard]] Duration draw_delay(Duration mean, NodeId from, NodeId to, std::int64_t moment) const;

  const Site& site_;
  std::uint64_t seed_;
  Time start_ = kNever;
  std::set<NodeId> isolated_;
};

}  // namespace heliostat
