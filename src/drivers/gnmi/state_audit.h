#pragma once

#include <array>

#include "base/result.h"
#include "base/units.h"
#include "drivers/gnmi/ocs_terms.h"

namespace heliostat {

// Checks what a subscription has said against readings of the whole state. A subscription need not tell of a
// port that goes or comes back, and one that has stalled looks like a device with nothing to say.
//
// Either may be ahead of the other, so a port is judged only if the subscription has not spoken of it since
// the reading began. It has no I/O or clock, and is not thread-safe.
class StateAudit {
 public:
  // `patience` is the longest that a subscription may trail.
  StateAudit(std::size_t tors, Duration patience, PortNumbering numbering = {})
      : patience_(patience), numbering_(numbering), ports_(tors) {}

  // For a subscription that speaks only so often.
  void set_sample_period(Duration period) { sample_period_ = period; }
  void hear(const StateChanges& changes);
  // Call it about once a second. Returns whether to read the state now, or fails if the subscription has
  // stalled.
  Result<bool> begin_round();
  // Returns the ports that have gone. Fails if the subscription has missed any other change.
  Result<StateChanges> take_reading(Time now, const DeviceState& known, const DeviceState& read);
  // The last reading agreed with the subscription, which has said nothing since that began.
  [[nodiscard]] bool confirmed() const { return !heard_ && !differed_; }

 private:
  struct Watch {
    std::uint64_t heard_in = 0;  // The round.
    Time differs_since = kNever;
  };

  Watch& watch(SwitchPort port) { return ports_[port.tor].at(port.receives ? 1 : 0); }

  Duration patience_;
  Duration sample_period_{};
  PortNumbering numbering_;
  IdVector<TorId, std::array<Watch, 2>> ports_;
  std::uint64_t round_ = 0;
  int quiet_rounds_ = 0;
  bool heard_ = false;  // In this round.
  bool differed_ = false;
};

}  // namespace heliostat
