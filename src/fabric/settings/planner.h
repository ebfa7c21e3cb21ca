// The [planner] section of a fabric file.
#pragma once

#include <algorithm>

#include "base/enum_names.h"
#include "base/units.h"

namespace heliostat {

enum class Policy : std::uint8_t { kAdaptive, kGreedy, kHelios, kNone };
constexpr auto enum_names(Policy) {
  return std::to_array<std::string_view>({"adaptive", "greedy", "helios", "none"});
}

enum class RolloutMode : std::uint8_t { kLoadAware, kFixedWaves, kAllAtOnce, kSpineBySpine };
constexpr auto enum_names(RolloutMode) {
  return std::to_array<std::string_view>({"load_aware", "fixed_waves", "all_at_once", "spine_by_spine"});
}

enum class Learning : std::uint8_t { kSequence, kPeriod, kBoth, kNone };
constexpr auto enum_names(Learning) {
  return std::to_array<std::string_view>({"sequence", "period", "both", "none"});
}

// Idle circuits are disconnected together this often. A pair that stays away for so many flight times is
// forgotten.
inline constexpr Duration kIdleSweepPeriod = 2ms;
inline constexpr int kIdleMemoryFlights = 64;

struct PlannerSettings {
  Policy policy = Policy::kAdaptive;
  std::int64_t threshold_percent = 50;
  // At 0, free ports are always lit, so a load that comes all at once is relayed without waiting for a dark
  // time. That is not the default, since every new circuit then waits for a commit and a release, and costs
  // more moves. Set it where sudden overload matters more than retarget time. See journal/fillers.md.
  std::int64_t fill_from_percent = 70;
  Learning learning = Learning::kBoth;
  RolloutMode rollout = RolloutMode::kLoadAware;
  std::int64_t dark_ports_per_tor = 4;
  std::int64_t dark_ports_percent = 25;
  Duration stage_deadline = 30ms;
  Duration blackout_period = 60ms;
  Duration round_offset = 1500us;
  // Units of about 20 ns after which a stage is closed. It has no key: only tests and benchmarks change it.
  std::int64_t work_per_stage = 15'000;

  static void keys(auto& self, auto& key) {
    key("policy", self.policy, "How circuits are chosen");
    key("threshold_percent", self.threshold_percent, 1, 100,
        "Share of a link that earns a circuit on an idle fabric; less does as the other spines fill");
    key("fill_from_percent", self.fill_from_percent, 0, 85,
        "Load on a ToR's other paths from which its free ports are lit, to relay over; 0 for always");
    key("learning", self.learning, "How traffic that recurs is predicted, to light its circuits ahead of it");
    key("rollout", self.rollout, "How changes are split into stages");
    key("dark_ports_per_tor", self.dark_ports_per_tor, 1, 64,
        "Most loaded ports of one ToR, each way, that are dark at once");
    key("dark_ports_percent", self.dark_ports_percent, 1, 100,
        "Most loaded circuits that are dark at once, as a share of all; the size of a fixed wave");
    key("stage_deadline_ms", self.stage_deadline, 0ms, 3600s,
        "Wait after which a move may take 90% of the spare capacity, not 75%");
    key("blackout_period_ms", self.blackout_period, 1ms, 3600s,
        "Time between reconfigurations under helios and all_at_once");
    key("round_offset_us", self.round_offset, 0us, 10s,
        "How long after each round of reports greedy and helios plan");
  }

  [[nodiscard]] Rate threshold(Rate link) const { return link * threshold_percent / 100; }
  // No less than this ever earns a circuit, so reports leave smaller pairs out.
  [[nodiscard]] Rate lowest_bar(Rate link) const { return std::min(link / 64, threshold(link)); }
  [[nodiscard]] bool by_whole_spines() const {
    return rollout == RolloutMode::kAllAtOnce || rollout == RolloutMode::kSpineBySpine;
  }
  // The baselines plan on rounds of periodic reports, which all ToRs send at multiples of the report period.
  [[nodiscard]] bool plans_in_rounds() const {
    return policy == Policy::kGreedy || policy == Policy::kHelios;
  }
  friend bool operator==(const PlannerSettings&, const PlannerSettings&) = default;
};

}  // namespace heliostat
