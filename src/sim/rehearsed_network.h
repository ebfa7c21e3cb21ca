#pragma once

#include <set>

#include "sim/conditions.h"

namespace heliostat {

// The control network of a rehearsal, which loses only what a faults file or the settings ask it to.
// Change it only while no node but the conductor runs.
class RehearsedNetwork : public Conditions {
 public:
  RehearsedNetwork(const RehearsalSettings& settings, std::uint64_t seed)
      : Conditions(settings), seed_(seed) {}

  // An isolated node loses all that it exchanges with the cluster. Its servers and the director still reach
  // it.
  void isolate(NodeId node) { isolated_.insert(node); }
  void heal(NodeId node) { isolated_.erase(node); }
  // No report is lost before then.
  void begin_trace(Time start) { start_ = start; }

  Delays carry(Time now, NodeId from, NodeId to, const Message* message) override;

 private:
  [[nodiscard]] bool unheard(Time now, NodeId host, NodeId by) const;

  std::uint64_t seed_;
  Time start_ = kNever;
  std::set<NodeId> isolated_;
};

}  // namespace heliostat
