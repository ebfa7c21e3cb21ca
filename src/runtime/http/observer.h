#pragma once

#include <mutex>

#include "control/operator/traffic_view.h"
#include "runtime/runtime.h"

namespace heliostat {

// Surveys the cluster when asked to, and shares each survey among all who ask. Any thread may call it.
class Observer {
 public:
  enum class Scope {
    kStatus,   // As `heliostat status` shows it, from a survey that began after the question.
    kTraffic,  // That and the figures of TrafficView, up to a second old.
  };

  // The cluster outlives this.
  Observer(const Cluster& cluster, Scope scope) : cluster_(cluster), scope_(scope), traffic_(*cluster.site) {}

  // JSON text.
  Result<std::string> look();

 private:
  Result<> refresh();

  const Cluster& cluster_;
  const Scope scope_;
  std::mutex mutex_;
  std::unique_ptr<Runtime> runtime_;  // Kept, as every handshake takes time from a node's loop.
  TrafficView traffic_;
  Time surveyed_at_ = kLongAgo;
  Time fresh_until_ = kLongAgo;
  std::string latest_;
};

}  // namespace heliostat
