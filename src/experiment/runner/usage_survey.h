#pragma once

#include "experiment/runner/machine_load.h"
#include "experiment/runner/usage_tally.h"
#include "runtime/clients/client_thread.h"

namespace heliostat {

// Samples every process of a cluster about once a second while a trace plays. It has a thread and connections
// of its own, so that a busy runner does not spoil its round trips. Its own process counts as the "client".
class UsageSurvey : private Node {
 public:
  // The cluster outlives the survey.
  UsageSurvey(const Cluster& cluster, std::unique_ptr<Runtime> runtime);

  void cover(Time start, Duration length);
  // Stops it, and returns UsageTally::summarise(). If the whole cluster is on this machine, that has
  // `machine` too.
  Json finish();

 private:
  void receive(Time /*now*/, NodeId /*from*/, Message /*message*/, Outbox& /*out*/) override {}
  Time tick(Time now, Outbox& out) override;
  void plan_next_round(Time now);

  std::vector<NodeId> nodes_;
  Transport& transport_;
  UsageTally tally_;
  std::optional<MachineLoad> machine_;
  Time start_ = kNever;
  Time end_ = kNever;
  Time round_at_ = clock_now();
  std::size_t asked_ = 0;  // In this round.
  ClientThread thread_;
};

}  // namespace heliostat
