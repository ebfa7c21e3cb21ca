#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "control/operator/traffic_view.h"
#include "runtime/runtime.h"

namespace heliostat {

// Surveys the cluster on a thread of its own, only when asked to, and shares each survey among all who ask.
// Any thread may call it.
class Observer {
 public:
  // The cluster outlives this.
  explicit Observer(const Cluster& cluster) : cluster_(cluster), traffic_(*cluster.site) {}

  // As `heliostat status --json` shows it, from a survey that began after the question.
  Result<std::string> status();
  // That and the figures of TrafficView, up to a second old.
  Result<std::string> live();
  // Up to a second old.
  bool healthy();
  // The verdict. A survey waits a second for a silent node, which may be longer than a scrape does. So a slow
  // survey counts as good if it has no need of the nodes that it waits for, as when they are drained. Else
  // the last one stands in for it, if that found trouble. A survey that fails counts as bad.
  std::vector<Metric> metrics();

 private:
  struct Findings {
    Time began = kLongAgo;
    Result<nlohmann::ordered_json> status;
    std::string live;
  };

  // Those of a survey that began after `since`; or at `until`, the last.
  std::shared_ptr<const Findings> await(Time since, Time until = kNever);
  Result<nlohmann::ordered_json> troubles_for_scrape();
  void serve(const std::stop_token& stop);
  Result<> survey(Findings& findings);
  Result<> judge_meanwhile(Survey& survey);

  const Cluster& cluster_;
  std::unique_ptr<Runtime> runtime_;  // Kept, as every handshake takes time from a node's loop.
  TrafficView traffic_;

  std::mutex mutex_;  // Guards the rest.
  std::condition_variable_any changed_;
  Time wanted_since_ = kLongAgo;
  std::shared_ptr<const Findings> latest_ = std::make_shared<Findings>();
  bool healthy_so_far_ = false;  // By the survey that is under way.
  std::jthread thread_;          // Started by the first question.
};

}  // namespace heliostat
