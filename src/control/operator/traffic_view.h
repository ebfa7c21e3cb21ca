#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "control/operator/survey.h"

namespace heliostat {

// Turns a series of surveys into totals, rates and recent retarget times.
// docs/monitoring.md describes the fields.
class TrafficView {
 public:
  // How far back retarget times go. An earlier survey than this is also too old to give rates.
  static constexpr Duration kWindow = 10s;

  // The site outlives this.
  explicit TrafficView(const Site& site) : site_(site) {}

  // Each is a status_survey().
  nlohmann::ordered_json take(Time now, const Survey& survey);

 private:
  struct Interval {
    Time start;
    RetargetHistogram retargets;
    RetargetStepTotals steps;
  };

  [[nodiscard]] nlohmann::ordered_json retargets_json(Time now) const;

  const Site& site_;
  Time taken_at_ = kLongAgo;
  std::map<NodeId, Record> last_;  // From the hosts and switches that answered the last survey.
  std::deque<Interval> intervals_;
};

}  // namespace heliostat
