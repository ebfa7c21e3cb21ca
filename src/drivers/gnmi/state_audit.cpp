#include "drivers/gnmi/state_audit.h"

#include <algorithm>
#include <utility>

namespace heliostat {

void StateAudit::hear(const StateChanges& changes) {
  heard_ = true;
  for (const auto& [src, peer] : changes.peers) at(heard_of_, {src, false}) = Heard::kInThisRound;
  for (const auto& [port, status] : changes.statuses) at(heard_of_, port) = Heard::kInThisRound;
}

Result<bool> StateAudit::begin_round() {
  quiet_rounds_ = std::exchange(heard_, false) ? 0 : quiet_rounds_ + 1;
  if (std::exchange(differed_, false) && quiet_rounds_ > 1 + (sample_period_ + 999ms) / 1s)
    return failed("its subscription has stalled");
  for (auto& sides : heard_of_) {
    for (Heard& heard : sides) heard = std::min(heard, Heard::kSinceLastReading);
  }
  return ++round_ % 2 == 1;
}

Result<StateChanges> StateAudit::take_reading(Time now, const DeviceState& known, const DeviceState& read) {
  StateChanges gone;
  for (const TorId tor : known.ids()) {
    for (const bool receives : {false, true}) {
      const SwitchPort port{tor, receives};
      Heard& heard = at(heard_of_, port);
      Time& differs_since = at(differs_since_, port);
      if (heard == Heard::kSinceLastReading) {
        heard = Heard::kBeforeLastReading;
        differs_since = kNever;
      }
      const auto status = receives ? &PortState::receive_status : &PortState::status;
      const bool same_status = known[tor].*status == read[tor].*status;
      if (heard == Heard::kInThisRound || (same_status && (receives || known[tor].peer == read[tor].peer))) {
        differs_since = kNever;
      } else if (!same_status && read[tor].*status == PortStatus::kAbsent) {
        differs_since = kNever;
        gone.statuses.emplace_back(port, PortStatus::kAbsent);
        if (!receives) gone.peers.emplace_back(tor, Peer());
      } else {
        differed_ = true;
        differs_since = std::min(differs_since, now);
        if (now - differs_since >= patience_ + sample_period_)
          return failed("its subscription has missed a change to {}", numbering_.describe(port));
      }
    }
  }
  return gone;
}

}  // namespace heliostat
