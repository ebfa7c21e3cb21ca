#include "control/controller/live/port_epochs.h"

#include <algorithm>

namespace heliostat {

void PortEpochs::committed(std::size_t tors, const SpineState& spine, std::span<const Change> changes,
                           bool blackout, Epoch applied) {
  if (senders_.size() == 0) senders_ = receivers_ = IdVector<TorId, Epoch>(tors, Epoch());
  if (std::exchange(last_, spine.last.epoch) != spine.previous) all_ = spine.previous;
  if (blackout) all_ = last_;
  for (; !listed_.empty() && listed_.front().epoch <= applied; listed_.pop_front()) {
    all_ = std::max(all_, listed_.front().epoch);
    listed_changes_ -= listed_.front().changes.size();
  }
  if (listed_changes_ > tors) enter_listed();  // The switch is far behind, or silent.
  listed_.push_back({last_, {changes.begin(), changes.end()}});
  listed_changes_ += changes.size();
}

Epoch PortEpochs::of(const SpineState& spine, const Circuit& circuit) const {
  if (!has_seen_last(spine)) return spine.last.epoch;
  if (!listed_.empty()) enter_listed();
  return std::max({all_, senders_[circuit.src], receivers_[circuit.dst]});
}

void PortEpochs::enter_listed() const {
  for (const auto& [epoch, changes] : listed_) {
    for (const Change& change : changes) {
      senders_[change.src] = epoch;
      if (change.dst != kNoTor) receivers_[change.dst] = epoch;
    }
  }
  listed_.clear();
  listed_changes_ = 0;
}

}  // namespace heliostat
