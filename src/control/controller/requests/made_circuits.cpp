#include "control/controller/requests/made_circuits.h"

#include <algorithm>

namespace heliostat {

void MadeCircuits::add(const Stage& step) {
  if (!made_) made_.emplace(state_.fabric());
  for (const Change& change : step.changes) {
    const Circuit circuit{change.spine, change.src, change.dst};
    if (change.dst != kNoTor && !(made_->has(circuit) && state_.wiring().has(circuit)))
      recent_.push_back(circuit);
    made_->apply(change);
  }
}

void MadeCircuits::clear() {
  made_.reset();
  age();
}

void MadeCircuits::age() {
  recent_ = {};
  cursor_ = 0;
}

bool MadeCircuits::weigh(const Stage& step) {
  doomed_.clear();
  removes_on_.clear();
  const auto for_each_removed = [&](const Wiring& wiring, const auto& take) {
    for (const auto& [spine, src, dst] : step.changes) {
      const TorId held = wiring[spine].dst_of(src);
      if (held == dst) continue;
      if (held != kNoTor) take(Circuit{spine, src, held});
      if (dst != kNoTor && wiring[spine].src_of(dst) != kNoTor)
        take(Circuit{spine, wiring[spine].src_of(dst), dst});
    }
  };
  for_each_removed(state_.wiring(), [&](const Circuit& circuit) {
    if (std::ranges::count(removes_on_, circuit.spine) == 0) removes_on_.push_back(circuit.spine);
  });
  if (made_) for_each_removed(*made_, [&](const Circuit& circuit) { doomed_.push_back(circuit); });
  std::ranges::sort(doomed_);
  return !removes_on_.empty();
}

MadeCircuits::Verdict MadeCircuits::judge(Time now, bool target_open) {
  Verdict verdict;
  for (std::size_t left = recent_.size(); left > 0; --left, cursor_ = (cursor_ + 1) % recent_.size()) {
    const Circuit& circuit = recent_[cursor_];
    if (settled(now, circuit, target_open)) continue;
    verdict.all_settled = false;
    if (only_empties(now, circuit.spine)) continue;
    verdict.waits_for = circuit;
    return verdict;
  }
  verdict.waits_for = find_gone_dark(now);
  return verdict;
}

std::optional<Circuit> MadeCircuits::find_gone_dark(Time now) const {
  if (!made_) return std::nullopt;
  for (const SpineId spine : made_->spines()) {
    if (only_empties(now, spine)) continue;
    for (const TorId src : switches_.doubtful_senders(spine)) {
      const Circuit circuit{spine, src, (*made_)[spine].dst_of(src)};
      if (circuit.dst != kNoTor && !settled(now, circuit, false)) return circuit;
    }
  }
  return std::nullopt;
}

// A switch that is down gets the removals together with its own new circuits, so those hold up no step that
// removes nothing elsewhere.
bool MadeCircuits::only_empties(Time now, SpineId spine) const {
  return removes_on_.size() == 1 && removes_on_.front() == spine && switches_.down(now, spine);
}

bool MadeCircuits::settled(Time now, const Circuit& circuit, bool target_open) const {
  if (!made_ || !made_->has(circuit) || switches_.lit(circuit)) return true;
  if (!target_open && !state_.wiring().has(circuit)) return true;  // The planner has moved it since.
  return (switches_.down(now, circuit.spine) || switches_.failed(circuit)) &&
         std::ranges::binary_search(doomed_, circuit);
}

}  // namespace heliostat
