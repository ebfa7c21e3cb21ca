#include "control/controller/state/ports_used.h"

namespace heliostat {

void PortsUsed::add(const ScheduleStep& step) {
  const auto note = [](std::optional<TorId>& only, TorId peer) {
    only = only.value_or(peer) == peer ? peer : kAllTors;
  };
  ports_.resize(spines_ * tors_);
  for (const auto& [spine, src, dst] : step.stage.changes) {
    if (step.stage.blackout) blacked_out_.set(spine.value);
    note(ports_[index_of(spine, src)].sends_to, dst);
    if (dst != kNoTor) note(ports_[index_of(spine, dst)].receives_from, src);
  }
  if (!step.stage.blackout) return;
  for (const SpineId spine : step.only_named) blacked_out_.set(spine.value);
}

bool PortsUsed::displaces(const Circuit& circuit) const {
  const auto [spine, src, dst] = circuit;
  return !ports_.empty() && (ports_[index_of(spine, src)].sends_to.value_or(dst) != dst ||
                             ports_[index_of(spine, dst)].receives_from.value_or(src) != src);
}

bool PortsUsed::uses(const Drain& part) const {
  if (ports_.empty()) return false;
  for (const SpineId spine : id_range<SpineId>(first_spine_, first_spine_ + spines_)) {
    if (part.spine.value_or(spine) != spine) continue;
    const auto connected = [&](TorId tor) {
      const Peers& peers = ports_[index_of(spine, tor)];
      return peers.sends_to.value_or(kNoTor) != kNoTor || peers.receives_from;
    };
    if (part.tor ? connected(*part.tor) : std::ranges::any_of(id_range<TorId>(0, tors_), connected))
      return true;
  }
  return false;
}

}  // namespace heliostat
