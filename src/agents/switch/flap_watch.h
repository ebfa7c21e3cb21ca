#pragma once

#include <map>
#include <span>
#include <vector>

#include "fabric/circuit.h"

namespace heliostat {

// Sets aside a port that keeps failing, since each failure under a circuit loses traffic. From its third
// failure, a port is used again only once it has worked for a while. That wait doubles whenever the port is
// trusted again and fails again. journal/flapping-ports.md has the alternatives.
class FlapWatch {
 public:
  static constexpr int kFailuresToFlap = 3;
  static constexpr int kMostDoublings = 9;

  explicit FlapWatch(Duration first_wait) : first_wait_(first_wait) {}

  // Takes all the ports that the device reports as failed, sorted.
  void take(Time now, std::span<const SwitchPort> failed);
  // Trusts the ports that have worked for long enough.
  void review(Time now);
  [[nodiscard]] Time next_review() const { return next_review_; }

  // Those that are failed or set aside, sorted.
  [[nodiscard]] std::vector<SwitchPort> unusable() const;
  // Those that are set aside, each with how often it has failed.
  [[nodiscard]] std::vector<std::pair<SwitchPort, std::uint32_t>> flapping() const;

 private:
  struct History {
    std::uint32_t failures = 0;
    int failures_in_use = 0;
    Time works_since = kLongAgo;  // kNever while it is failed.
    bool set_aside = false;
  };

  [[nodiscard]] Duration wait_after(int doublings) const {
    return first_wait_ * (std::int64_t{1} << std::min(doublings, kMostDoublings));
  }

  Duration first_wait_;
  std::map<SwitchPort, History> ports_;
  Time next_review_ = kNever;
};

}  // namespace heliostat
