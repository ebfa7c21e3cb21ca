// The arithmetic that the rotor and static solvers have in common.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <span>
#include <utility>
#include <vector>

#include "emulation/link_model/pair_rates.h"

namespace heliostat {

// A link that is over its capacity by less than this share is only rounding.
inline constexpr float kRounding = 1e-3F;

// The highest level at which the amounts, each cut to it, fit into `pool`.
float water_level(const auto& items, auto&& amount_of, float pool) {
  float level = 0;
  for (std::size_t before = 0;;) {
    float below = 0;
    std::size_t above = 0;
    for (const auto& item : items) {
      const float amount = std::invoke(amount_of, item);
      if (amount > level) {
        ++above;
      } else {
        below += amount;
      }
    }
    if (above == 0) return std::numeric_limits<float>::infinity();
    if (above == std::exchange(before, above)) return level;
    level = std::max(level, (pool - below) / static_cast<float>(above));
  }
}

// Shares out one ToR's uplinks where not all of them lead to every destination. Each uplink serves in turn
// the queues that it can, and a queue that needs less takes from its uplinks in proportion.
class UplinkTurns {
 public:
  // Lowers `free` and each `wanted`, and calls `send(excess, uplink, rate)`, perhaps several times for each.
  void share(std::span<float> free, std::span<Excess> queues, auto&& leads, auto&& send) {
    constexpr int kMostRounds = 8;
    for (int round = 0; round < kMostRounds; ++round) {
      turns_.assign(free.size(), 0);
      for (const Excess& queue : queues) {
        for (std::size_t link = 0; queue.wanted > 0 && link < free.size(); ++link)
          turns_[link] += free[link] > 0 && leads(queue, link) ? 1 : 0;
      }
      for (std::size_t link = 0; link < free.size(); ++link)
        turns_[link] = turns_[link] > 0 ? free[link] / turns_[link] : 0;
      bool any_done = false;
      for (Excess& queue : queues) any_done |= queue.wanted > 0 && take_turns(free, queue, leads, send);
      if (!any_done) return;
    }
  }

 private:
  // Returns whether that was all that the queue wanted.
  bool take_turns(std::span<float> free, Excess& queue, auto&& leads, auto&& send) {
    float offered = 0;
    for (std::size_t link = 0; link < free.size(); ++link)
      offered += turns_[link] > 0 && leads(queue, link) ? turns_[link] : 0;
    if (offered == 0) return false;
    const float part = std::min(queue.wanted / offered, 1.0F);
    for (std::size_t link = 0; link < free.size(); ++link) {
      if (turns_[link] == 0 || !leads(queue, link)) continue;
      free[link] = std::max(free[link] - turns_[link] * part, 0.0F);
      send(queue, link, turns_[link] * part);
    }
    queue.wanted = std::max(queue.wanted - offered, 0.0F);
    return queue.wanted == 0;
  }

  std::vector<float> turns_;  // What each queue is offered of each uplink.
};

// What sources send depends on the transit that they cause. This moves a guess of the transit toward what it
// led to, in steps that shrink whenever they overshoot.
class FixedPoint {
 public:
  explicit FixedPoint(float tolerance) : tolerance_(tolerance) {}

  // Returns false once `guess` is good enough, or will get no better.
  bool improve(std::span<float> guess, std::span<const float> outcome, std::span<float> last_errors) {
    float worst = 0;
    float agreement = 0;
    for (std::size_t link = 0; link < guess.size(); ++link) {
      const float error = outcome[link] - guess[link];
      worst = std::max(worst, std::abs(error));
      agreement += error * std::exchange(last_errors[link], error);
    }
    settled_ = worst <= tolerance_ * (rounds_ == kMostRounds ? kSlack : 1);
    if (settled_ || rounds_ == kMostRounds) return false;
    if (rounds_++ > 0) step_ = agreement < 0 ? step_ / 2 : std::min(step_ * 1.25F, 1.0F);
    for (std::size_t link = 0; link < guess.size(); ++link) guess[link] += last_errors[link] * step_;
    return true;
  }

  [[nodiscard]] bool settled() const { return settled_; }

 private:
  static constexpr int kMostRounds = 48;
  static constexpr float kSlack = 5;  // In the last round.

  float tolerance_;
  float step_ = 1;
  int rounds_ = 0;
  bool settled_ = false;
};

}  // namespace heliostat
