#pragma once

#include <map>
#include <span>
#include <vector>

#include "fabric/circuit.h"

namespace heliostat {

// Sets aside a port that keeps failing, since each failure under a circuit loses traffic. From its third
// failure, a port is used again only once it has worked for a while. That wait doubles whenever the port is
// trusted again and fails again.
//
// Lost packets count as a failure of every port on their circuit. The sound ones then serve other circuits
// well, so only the wait of the bad one goes on growing. journal/flapping-ports.md has the alternatives.
class FlapWatch {
 public:
  static constexpr int kFailuresToFlap = 3;
  static constexpr int kMostDoublings = 9;

  explicit FlapWatch(Duration first_wait) : first_wait_(first_wait) {}

  // Takes all the ports that the device reports as failed, sorted.
  void take(Time now, std::span<const SwitchPort> failed);
  // The port is on a lit circuit that loses packets. A review is then due.
  void take_loss(Time now, SwitchPort port);
  // Trusts the ports that have worked for long enough.
  void review(Time now);
  [[nodiscard]] Time next_review() const { return next_review_; }

  // Those that are failed or set aside, sorted.
  [[nodiscard]] std::vector<SwitchPort> unusable() const;
  struct Suspect {
    SwitchPort port;
    std::uint32_t failures = 0;
    std::uint32_t losses = 0;
    bool set_aside = false;
  };
  // Those that are set aside. Lying idle does not show that a port has stopped losing packets, so one that
  // was set aside for that is listed until its record is cleared.
  [[nodiscard]] std::vector<Suspect> suspects() const;

 private:
  struct History {
    void strike() {
      if (!set_aside) set_aside = ++failures_in_use >= kFailuresToFlap;
    }

    std::uint32_t failures = 0;
    std::uint32_t losses = 0;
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
