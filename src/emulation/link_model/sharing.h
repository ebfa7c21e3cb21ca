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
  // `leads(queue)` has a 1 for each uplink that the queue can use, and a 0 for the others. Lowers `free` and
  // each `wanted`, and calls `send(queue, rates)`, perhaps several times for each. Returns a measure of the
  // work.
  std::size_t share(std::span<float> free, std::span<Excess> queues, auto&& leads, auto&& send) {
    constexpr int kMostRounds = 8;
    const std::size_t links = free.size();
    std::size_t turns_taken = 0;
    rates_.resize(links);
    for (int round = 0; round < kMostRounds; ++round) {
      turns_.assign(links, 0);
      for (const Excess& queue : queues) {
        if (queue.wanted <= 0) continue;
        const std::span<const float> usable = leads(queue);
        for (std::size_t link = 0; link < links; ++link) turns_[link] += usable[link];
        ++turns_taken;
      }
      for (std::size_t link = 0; link < links; ++link)
        turns_[link] = free[link] / std::max(turns_[link], 1.0F);
      bool any_done = false;
      bool any_left = false;
      for (Excess& queue : queues) {
        if (queue.wanted <= 0 || !take_turns(free, queue, leads(queue))) continue;
        send(queue, std::span<const float>(rates_));
        (queue.wanted == 0 ? any_done : any_left) = true;
      }
      if (!any_done || !any_left) break;
    }
    return (turns_taken + 1) * (32 + (2 * links));
  }

 private:
  // Returns whether the queue got anything.
  bool take_turns(std::span<float> free, Excess& queue, std::span<const float> usable) {
    const float offered = sum_of(free.size(), [&](std::size_t link) { return turns_[link] * usable[link]; });
    if (offered == 0) return false;
    const float part = std::min(queue.wanted / offered, 1.0F);
    for (std::size_t link = 0; link < free.size(); ++link) rates_[link] = turns_[link] * usable[link] * part;
    for (std::size_t link = 0; link < free.size(); ++link)
      free[link] = std::max(free[link] - rates_[link], 0.0F);
    queue.wanted = std::max(queue.wanted - offered, 0.0F);
    return true;
  }

  std::vector<float> turns_;  // What each queue is offered of each uplink.
  std::vector<float> rates_;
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
