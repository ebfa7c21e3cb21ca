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
    if (!history.set_aside) history.set_aside = ++history.failures_in_use >= kFailuresToFlap;
  }
  review(now);
}

void FlapWatch::review(Time now) {
  // A port that has worked for twice the longest wait starts afresh.
  const Time forgotten_before = now - (2 * wait_after(kMostDoublings));
  std::erase_if(ports_, [&](const auto& entry) { return entry.second.works_since <= forgotten_before; });
  next_review_ = kNever;
  for (History& history : ports_ | std::views::values) {
    if (!history.set_aside || history.works_since == kNever) continue;
    const Time trusted_at = history.works_since + wait_after(history.failures_in_use - kFailuresToFlap);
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

std::vector<std::pair<SwitchPort, std::uint32_t>> FlapWatch::flapping() const {
  std::vector<std::pair<SwitchPort, std::uint32_t>> all;
  for (const auto& [port, history] : ports_) {
    if (history.set_aside) all.emplace_back(port, history.failures);
  }
  return all;
}

}  // namespace heliostat
