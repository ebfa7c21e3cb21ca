#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "control/operator/survey.h"

namespace heliostat {

// Turns a series of surveys into rates, recent retarget times and the counters behind the promises.
// docs/monitoring.md describes the fields.
class TrafficView {
 public:
  // How far back retarget times and drops go. An earlier survey than this is also too old to give rates.
  static constexpr Duration kWindow = 10s;

  // The site outlives this.
  explicit TrafficView(const Site& site) : site_(site) {}

  // Adds the questions that take() needs beyond those of ask_for_status().
  void ask(Survey& survey) const;
  nlohmann::ordered_json take(Time now, const Survey& survey);

 private:
  struct Interval {
    Time start;
    RetargetHistogram retargets;
    double accepted = 0;
    EnumArray<DropCause, double> dropped;
  };

  [[nodiscard]] nlohmann::ordered_json retargets_json(Time now) const;
  [[nodiscard]] nlohmann::ordered_json drops_json() const;
  std::uint64_t unreachable_pairs(const Survey& survey);

  const Site& site_;
  Time taken_at_ = kLongAgo;
  std::map<NodeId, Record> last_;  // From the hosts and switches that answered the last survey.
  std::deque<Interval> intervals_;
  std::vector<NodeId> silent_;
  std::uint64_t unreachable_ = 0;  // While just those are silent.
};

}  // namespace heliostat
