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

enum class EvidenceMode : std::uint8_t { kAdaptive, kFixed };
constexpr auto enum_names(EvidenceMode) { return std::to_array<std::string_view>({"adaptive", "fixed"}); }

enum class Learning : std::uint8_t { kSequence, kPeriod, kBoth, kNone };
constexpr auto enum_names(Learning) {
  return std::to_array<std::string_view>({"sequence", "period", "both", "none"});
}
inline constexpr std::size_t kMaxPlannerThreads = 16;

struct PlannerSettings {
  Policy policy = Policy::kAdaptive;
  std::int64_t threshold_percent = 50;
  std::int64_t gain_percent = 40;
  std::int64_t chain_length = 3;
  std::int64_t chain_charge_percent = 20;
  EvidenceMode evidence = EvidenceMode::kAdaptive;
  Duration evidence_time = 400us;
  std::int64_t burst_fill_percent = 50;
  std::size_t threads = 8;
  Duration idle_sweep = 2ms;
  Duration idle_release = 0us;
  Learning learning = Learning::kBoth;
  std::int64_t work_per_stage = 15'000;
  RolloutMode rollout = RolloutMode::kLoadAware;
  std::int64_t dark_ports_per_tor = 4;
  std::int64_t dark_ports_percent = 25;
  Duration stage_deadline = 30ms;
  Duration blackout_period = 60ms;
  Duration round_offset = 500us;

  static void keys(auto& self, auto& key) {
    key("policy", self.policy, "How circuits are chosen");
    key("threshold_percent", self.threshold_percent, 1, 100,
        "Share of a link that earns a circuit on an idle fabric; less does as the other spines fill");
    key("gain_percent", self.gain_percent, 0, 1000, "How much more a move must carry than what it costs");
    key("chain_length", self.chain_length, 0, 8, "Most circuits that are shifted to make room for one");
    key("chain_charge_percent", self.chain_charge_percent, 1, 100,
        "Cost of shifting a lit circuit, as a share of what it carries");
    key("evidence", self.evidence, "Whether the wait before a move follows its cost and recent bursts");
    key("evidence_us", self.evidence_time, 0us, 10s,
        "Wait before every move if fixed; least wait before breaking a busy circuit if adaptive");
    key("burst_fill_percent", self.burst_fill_percent, 0, 100,
        "Most ports that ToRs may want for a burst of their needs to be staged early; 0 for never");
    key("threads", self.threads, 1, kMaxPlannerThreads,
        "Parts into which a burst of work is split; as many run at once as the leader has cores for");
    key("idle_sweep_us", self.idle_sweep, 0us, 3600s,
        "How often idle circuits are disconnected, unless their pairs tend to come back; 0 for never");
    key("idle_release_us", self.idle_release, 0us, 3600s,
        "Idle time after which any circuit is disconnected ahead of need; 0 for no limit");
    key("learning", self.learning, "How traffic that recurs is predicted, to light its circuits ahead of it");
    key("work_per_stage", self.work_per_stage, 100, 1'000'000'000,
        "Units of planning work, about 20 ns each, after which a stage is closed");
    key("rollout", self.rollout, "How changes are split into stages");
    key("dark_ports_per_tor", self.dark_ports_per_tor, 1, 64,
        "Most loaded ports of one ToR, each way, that are dark at once");
    key("dark_ports_percent", self.dark_ports_percent, 1, 100,
        "Most loaded circuits that are dark at once, as a share of all; the size of a fixed wave");
    key("stage_deadline_ms", self.stage_deadline, 0ms, 3600s,
        "Wait after which one loaded port per ToR moves even without spare capacity");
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
};

}  // namespace heliostat
