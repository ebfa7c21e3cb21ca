#pragma once

#include "control/planner/demand_book.h"

namespace heliostat::planning {

// A move pays if its gain outlasts its dark time. So the longer demand holds, the smaller the gain that is
// worth a move. This estimates how long it holds by Little's law, which is not misled by short needs ending
// first.
class Steadiness {
 public:
  static constexpr int kUsual = 100;
  static constexpr int kSteadiest = 25;

  explicit Steadiness(Duration flight_time) : flight_(flight_time) {}

  void update(Time now, const DemandBook::Churn& churn);
  // The percentage of their settings at which the gain and the charges of a move should stand.
  [[nodiscard]] int margin_percent() const;

 private:
  Duration flight_;
  Time counted_until_ = kLongAgo;
  DemandBook::Churn counted_;
  Duration remembered_{};
  // Over about that time, in fixed point.
  std::int64_t held_ = 0;  // Circuits times flight times.
  std::int64_t falls_ = 0;
};

}  // namespace heliostat::planning
