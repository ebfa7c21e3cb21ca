#include "agents/switch/flap_watch.h"

#include <algorithm>
#include <utility>

namespace heliostat {

void FlapWatch::take(Time now, std::span<const SwitchPort> failed) {
  review(now);
  for (auto& [port, history] : ports_) {
    if (!std::ranges::binary_search(failed, port)) history.works_since = std::min(history.works_since, now);
  }
  for (const SwitchPort port : failed) {
    History& history = ports_[port];
    if (std::exchange(history.works_since, kNever) == kNever) continue;
    ++history.failures;
    history.strike();
  }
  review(now);
}

void FlapWatch::take_loss(Time now, SwitchPort port) {
  History& history = ports_[port];
  history.works_since = std::max(history.works_since, now);
  ++history.losses;
  history.strike();
  next_review_ = now;
}

void FlapWatch::review(Time now) {
  // A port that has worked for twice the longest wait starts afresh.
  const Duration memory = 2 * wait_after(kMostDoublings);
  std::erase_if(ports_, [&](const auto& entry) { return entry.second.works_since <= now - memory; });
  next_review_ = kNever;
  for (History& history : ports_ | std::views::values) {
    if (history.works_since == kNever) continue;
    next_review_ = std::min(next_review_, history.works_since + memory);
    if (!history.set_aside) continue;
    // A port that loses packets still has its light, and its mirror turns again when it is trusted. So its
    // first wait is twice as long, which outlasts the lease of a ToR that has missed the recall.
    const int doublings = history.failures_in_use - kFailuresToFlap + (history.losses > 0 ? 1 : 0);
    const Time trusted_at = history.works_since + wait_after(doublings);
    history.set_aside = now < trusted_at;
    if (history.set_aside) next_review_ = std::min(next_review_, trusted_at);
  }
}

std::vector<SwitchPort> FlapWatch::unusable() const {
  std::vector<SwitchPort> all;
  for (const auto& [port, history] : ports_) {
    if (history.set_aside || history.works_since == kNever) all.push_back(port);
  }
  return all;
}

std::vector<FlapWatch::Suspect> FlapWatch::suspects() const {
  std::vector<Suspect> all;
  for (const auto& [port, history] : ports_) {
    if (history.set_aside || (history.losses > 0 && history.failures_in_use >= kFailuresToFlap))
      all.push_back({port, history.failures, history.losses, history.set_aside});
  }
  return all;
}

}  // namespace heliostat
