#include "control/controller/requests/removal_guard.h"

#include <algorithm>

namespace heliostat {

RemovalGuard::RemovalGuard(const CommittedState& state, const SwitchLinks& switches)
    : state_(state), switches_(switches) {
  joined_target(kLongAgo, state.target());
}

void RemovalGuard::joined_target(Time now, std::span<const Change> changes) {
  if (changes.empty()) return;
  const Fabric& fabric = state_.fabric();
  overdue_at_.resize(fabric.spine_count() * fabric.tors, kLongAgo);
  wanted_.resize(overdue_at_.size(), kNoTor);
  if (waits_for_) due_ = kLongAgo;
  for (const Change& change : changes) {
    // A waiting change that is overridden leaves the removal of the circuit at its receiver in the target.
    const TorId given_up = std::exchange(wanted_[index_of(change)], change.dst);
    if (given_up != kNoTor && unstaged_.was_waiting(change.spine, change.src)) {
      const TorId holder = state_.wiring()[change.spine].src_of(given_up);
      if (holder != kNoTor) track(overdue_at_[index_of(change)], {change.spine, holder, kNoTor});
    }
    // A step has a while to take effect, as the planner's own moves darken circuits too.
    track(now + fabric.control.heartbeat() + fabric.control.stuck_after, change);
  }
}

void RemovalGuard::track(Time overdue_at, const Change& change) {
  const bool waited = unstaged_.was_waiting(change.spine, change.src);
  if (unstaged_.add(change) && !waited) overdue_at_[index_of(change)] = overdue_at;
}

const RemovalGuard::Senders& RemovalGuard::withheld(Time now) {
  if (!state_.has_target() || state_.footings().empty()) {
    waits_for_.reset();
    withheld_.clear();
  } else if (now >= due_ || (waits_for_ && !is_dark(*waits_for_))) {
    due_ = now + state_.fabric().control.stuck_after;
    judge(now);
  }
  return withheld_;
}

bool RemovalGuard::is_dark(const Circuit& circuit) const {
  return state_.wiring().has(circuit) && !switches_.lit(circuit) && !state_.target_displaces(circuit);
}

void RemovalGuard::judge(Time now) {
  waits_for_.reset();
  withheld_.clear();
  std::vector<Circuit> dark;
  for (const SpineId spine : state_.wiring().spines()) {
    for (const TorId src : switches_.doubtful_senders(spine)) {
      const Circuit circuit{spine, src, state_.wiring()[spine].dst_of(src)};
      if (circuit.dst != kNoTor && is_dark(circuit)) dark.push_back(circuit);
    }
  }
  const auto dark_among = [&](const auto& has) {
    std::vector<Circuit> some;
    std::ranges::copy_if(dark, std::back_inserter(some), has);
    return some;
  };
  for (const Footing& ended : state_.footings().ended()) {
    const auto has = [&](const Circuit& circuit) {
      return std::ranges::binary_search(ended.circuits, circuit);
    };
    withhold(now, ended.changes, dark_among(has));
  }
  const std::optional<Wiring>& running = state_.footings().running();
  const std::vector<Circuit> own =
      dark_among([&](const Circuit& circuit) { return running && running->has(circuit); });
  if (!own.empty()) {
    std::vector<Change> changes = state_.target();
    std::erase_if(changes,
                  [&](const Change& change) { return !state_.footings().is_own(state_.wiring(), change); });
    withhold(now, changes, own);
  }
  std::ranges::sort(withheld_);
  withheld_.erase(std::ranges::unique(withheld_).begin(), withheld_.end());
}

// As in MadeCircuits, the circuits of a switch that is down hold up no removal on that switch.
void RemovalGuard::withhold(Time now, std::span<const Change> changes, std::span<const Circuit> dark) {
  if (dark.empty()) return;
  std::optional<SpineId> judged;
  auto obstacle = dark.end();
  for (const Change& change : changes) {
    if (now < overdue_at_[index_of(change)] || !unstaged_.would_remove(change.spine, change.src)) continue;
    if (std::exchange(judged, change.spine) != change.spine) {
      obstacle = std::ranges::find_if(dark, [&](const Circuit& circuit) {
        return circuit.spine != change.spine || !switches_.down(now, circuit.spine);
      });
    }
    if (obstacle == dark.end()) continue;
    withheld_.emplace_back(change.spine, change.src);
    if (!waits_for_) waits_for_ = *obstacle;
  }
}

}  // namespace heliostat
