#pragma once

#include "experiment/results/experiment_runner.h"
#include "experiment/runner/feeders.h"
#include "experiment/runner/notice_feed.h"
#include "experiment/runner/usage_survey.h"

namespace heliostat {

// Serves a runner on a running cluster: feeds the trace, shows progress and measures what each role costs.
class LiveBackend : public Backend {
 public:
  // Feeds the given hosts, which are all or none. The cluster outlives this.
  LiveBackend(const Cluster& cluster, Experiment experiment, std::vector<HostId> fed_hosts);

  // Runs the experiment, writes its results and returns the summary. Call it once.
  Result<Json> perform();

 protected:
  void begin_trace(Time start) override;
  // Only an owner of the processes can, so an experiment on a standing cluster has no faults.
  void inject(FaultAction action, NodeId target) override;

  // Before the runner starts, and after it has finished. The latter may add to the summary.
  virtual Result<> set_up(Runtime& /*runtime*/) { return {}; }
  virtual void tear_down(Json& /*extras*/) {}
  // Ends the experiment, without results, if `outcome` is an error.
  void require(Result<> outcome);
  [[nodiscard]] const Cluster& cluster() const { return cluster_; }
  [[nodiscard]] const Experiment& experiment() const { return experiment_; }

 private:
  std::vector<FeederTotals> feeder_totals() override { return feeders_->totals(); }
  void show_progress(Duration done, Duration total) override;
  Result<> direct(ExperimentRunner& runner);

  const Cluster& cluster_;
  Experiment experiment_;
  std::vector<HostId> fed_hosts_;
  std::optional<Feeders> feeders_;
  std::unique_ptr<NoticeFeed> notices_;
  std::optional<UsageSurvey> survey_;
  Result<> health_;
  Duration shown_{};
};

}  // namespace heliostat
