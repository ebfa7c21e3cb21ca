#pragma once

#include <optional>

#include "fabric/demand.h"

namespace heliostat {

// Follows a pair that stops and starts again. Moving a circuit to such a pair and back costs two flight
// times, so phases shorter than that are not worth following: the pair asks for its rate, for a share of the
// time, whether it is sending or not. A pair with longer phases asks in full while it sends, and in a pause
// for what it would lose if its circuits were taken. But where moving the ports for each burst would serve
// more than sharing them out, a pair asks for nothing in a pause. See journal/short-steps.md.
class DutyCycle {
 public:
  // After that, a pair counts as a new one.
  static Duration longest_pause(Duration flight) { return 8 * flight; }

  // `sample` is the pair's rate from `start` to `end`. Samples leave no gaps.
  void add(Rate sample, Time start, Time end, Duration flight);

  // Empty if the rate of the moment is the better guide. `all_ports` is what the ToR can send on circuits.
  [[nodiscard]] std::optional<Demand> demand(Duration flight, Rate all_ports) const;
  // Whether a new one would behave the same.
  [[nodiscard]] bool forgotten() const { return level_ == Rate(); }

 private:
  [[nodiscard]] bool following_serves_more(Duration flight, Rate all_ports) const;

  Rate level_;  // The mean while it sends.
  Rate sample_;
  Duration level_known_for_{};
  bool sending_ = false;
  Duration phase_{};  // So far.
  // Moving averages.
  Duration usual_burst_{};
  Duration usual_pause_{};
  int returns_ = 0;  // Up to the number that makes a pattern.
};

}  // namespace heliostat
