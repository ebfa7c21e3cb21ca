#include "control/controller/removal_guard.h"

#include <algorithm>

namespace heliostat {

RemovalGuard::RemovalGuard(const CommittedState& state, const SwitchLinks& switches)
    : state_(state), switches_(switches) {
  joined_target(kLongAgo, state.target());
}

// A step has a while to take effect, as the planner's own moves darken circuits too.
void RemovalGuard::joined_target(Time now, std::span<const Change> changes) {
  if (changes.empty()) return;
  const Fabric& fabric = state_.fabric();
  overdue_at_.resize(fabric.spine_count() * fabric.tors, kLongAgo);
  for (const Change& change : changes) {
    const bool waited = unstaged_.was_waiting(change.spine, change.src);
    if (unstaged_.add(change) && !waited)
      overdue_at_[index_of(change)] = now + fabric.control.heartbeat() + fabric.control.stuck_after;
  }
}

bool RemovalGuard::withholds_target(Time now) {
  if (!state_.has_target() || state_.footings().empty()) {
    waits_for_.reset();
  } else if (now >= due_ || (waits_for_ && !is_dark(*waits_for_))) {
    due_ = now + state_.fabric().control.stuck_after;
    waits_for_ = judge(now);
  }
  return waits_for_.has_value();
}

bool RemovalGuard::is_dark(const Circuit& circuit) const {
  return state_.wiring().has(circuit) && !switches_.lit(circuit) && !state_.target_displaces(circuit);
}

std::optional<Circuit> RemovalGuard::judge(Time now) const {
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
    if (const std::optional<Circuit> found = find_obstacle(now, ended.changes, dark_among(has))) return found;
  }
  const std::optional<Wiring>& running = state_.footings().running();
  const std::vector<Circuit> own =
      dark_among([&](const Circuit& circuit) { return running && running->has(circuit); });
  return own.empty() ? std::nullopt : find_obstacle(now, state_.target(), own);
}

// As in MadeCircuits, the circuits of a switch that is down hold up no removal on that switch.
std::optional<Circuit> RemovalGuard::find_obstacle(Time now, std::span<const Change> changes,
                                                   std::span<const Circuit> dark) const {
  if (dark.empty()) return std::nullopt;
  std::optional<SpineId> judged;
  for (const Change& change : changes) {
    if (change.spine == judged || now < overdue_at_[index_of(change)] ||
        !unstaged_.would_remove(change.spine, change.src))
      continue;
    judged = change.spine;
    const auto found = std::ranges::find_if(dark, [&](const Circuit& circuit) {
      return circuit.spine != change.spine || !switches_.down(now, circuit.spine);
    });
    if (found != dark.end()) return *found;
  }
  return std::nullopt;
}

}  // namespace heliostat
