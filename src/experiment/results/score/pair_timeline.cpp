#include "experiment/results/score/pair_timeline.h"

#include <algorithm>

#include "fabric/need.h"
#include "fabric/settings/spines.h"

namespace heliostat {
namespace {

constexpr std::int64_t kShortestNeedUs = kShortestNeed / 1us;
constexpr std::int64_t kShortestHoldUs = 5'000;

std::int64_t highest_level(const std::vector<ScoredNeed>& needs) {
  return needs.empty() ? 0 : needs.back().k + needs.back().levels - 1;
}

// Gives the levels from `k` upward an entry of their own.
void split_last(std::vector<ScoredNeed>& needs, std::int64_t k) {
  if (needs.empty() || k <= needs.back().k || k > highest_level(needs)) return;
  ScoredNeed upper = needs.back();
  needs.back().levels = k - upper.k;
  upper.levels -= k - upper.k;
  upper.k = k;
  needs.push_back(upper);
}

}  // namespace

void PairTimeline::advance(std::int64_t until_us, const ScoredTimes& times, std::vector<ScoredNeed>& ended) {
  if (until_us == now_us) return;
  const std::int64_t now_due = due();
  end_needs_above(now_due, ended);
  open_needs_up_to(now_due);
  for (ScoredNeed& need : needs) accrue(need, until_us, times);

  const Microbits span = until_us - now_us;
  const Microbits counted =
      std::max<Microbits>(std::min(until_us, times.to_us) - std::max(now_us, times.from_us), 0);
  offered += rate * counted;
  direct += std::min<Microbits>(rate, Microbits{lit} * circuit_rate) * counted;
  if (lit > 0) carried_each += std::min<Microbits>(rate / lit, circuit_rate) * span;
  now_us = until_us;
}

void PairTimeline::end_needs_above(std::int64_t due, std::vector<ScoredNeed>& ended) {
  while (highest_level(needs) > due) {
    split_last(needs, due + 1);
    if (now_us - needs.back().onset_us >= kShortestNeedUs) ended.push_back(needs.back());
    needs.pop_back();
  }
}

void PairTimeline::open_needs_up_to(std::int64_t due) {
  for (std::int64_t k = highest_level(needs) + 1; k <= due; k = highest_level(needs) + 1) {
    const bool can_be_met = k <= static_cast<std::int64_t>(kMaxDemandAwareSpines);
    needs.push_back({.k = k, .levels = can_be_met ? 1 : due - k + 1, .onset_us = now_us, .cold = lit < k});
  }
  split_last(needs, due);  // Only the highest level can want less than a whole link.
}

void PairTimeline::accrue(ScoredNeed& need, std::int64_t until_us, const ScoredTimes& times) const {
  const bool served = lit >= need.k;
  const bool waiting = need.met_us == Distribution::kInfinite;
  if (need.served && !served) ++need.breaks;
  if (!need.served && served && waiting) {
    need.served_since_us = now_us;
    need.noticed_us = last_needed_us;
  }
  if (served && waiting && until_us - need.served_since_us >= kShortestHoldUs)
    need.met_us = need.served_since_us;
  need.served = served;

  const Microbits worth = std::min<Microbits>(circuit_rate, rate - Microbits{need.k - 1} * circuit_rate);
  need.wanted += worth * (until_us - now_us);
  if (!served) need.missed += worth * (until_us - now_us);
  const std::int64_t soonest_us = std::min(until_us, need.onset_us + times.dark_us);
  if (soonest_us > now_us) need.while_dark += worth * (soonest_us - now_us);
}

}  // namespace heliostat
