// The arithmetic that the rotor and static solvers have in common.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include "emulation/link_model/pair_rates.h"

namespace heliostat {

// A link that is over its capacity by less than this share is only rounding.
inline constexpr float kRounding = 1e-3F;

// Folds `term(index)` over the indices below `count`, in a fixed order that vector instructions can follow.
float fold(std::size_t count, float none, auto&& join, auto&& term) {
  std::array<float, 8> lanes{};
  lanes.fill(none);
  std::size_t index = 0;
  for (; index + lanes.size() <= count; index += lanes.size()) {
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < lanes.size(); ++lane)
      lanes[lane] = join(lanes[lane], term(index + lane));
  }
  for (; index < count; ++index) none = join(none, term(index));
  return std::accumulate(lanes.begin(), lanes.end(), none, join);
}
float sum_of(std::size_t count, auto&& term) { return fold(count, 0, std::plus(), term); }
float least_of(std::size_t count, auto&& term) {
  return fold(count, std::numeric_limits<float>::max(), [](float a, float b) { return b < a ? b : a; }, term);
}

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
  // Returns false once `guess` is good enough, will get no better, or has taken too much `work`.
  bool improve(std::span<float> guess, std::span<const float> outcome, std::span<float> last_errors,
               float tolerance, std::size_t work) {
    const auto error = [&](std::size_t link) { return outcome[link] - guess[link]; };
    const float worst = -least_of(guess.size(), [&](std::size_t link) { return -std::abs(error(link)); });
    const bool last = rounds_ == kMostRounds || (rounds_ >= kLeastRounds && work > kMostWork);
    settled_ = worst <= tolerance * (last ? kSlack : 1);
    if (settled_ || last) return false;
    if (rounds_++ > 0) {
      const bool overshot =
          sum_of(guess.size(), [&](std::size_t link) { return error(link) * last_errors[link]; }) < 0;
      step_ = overshot ? step_ / 2 : std::min(step_ * 1.25F, 1.0F);
    }
    const float step = step_;
    for (std::size_t link = 0; link < guess.size(); ++link) {
      last_errors[link] = error(link);
      guess[link] += last_errors[link] * step;
    }
    return true;
  }

  [[nodiscard]] bool settled() const { return settled_; }

 private:
  static constexpr int kMostRounds = 48;
  static constexpr int kLeastRounds = 6;
  static constexpr std::size_t kMostWork = 40'000'000;
  static constexpr float kSlack = 5;  // In the last round.

  float step_ = 1;
  int rounds_ = 0;
  bool settled_ = false;
};

}  // namespace heliostat
