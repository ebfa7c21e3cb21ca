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
      : patience_(patience), numbering_(numbering), heard_of_(tors), differs_since_(tors, {kNever, kNever}) {}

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
  // When the subscription last spoke of a port. It is one byte, since every notification writes it.
  enum class Heard : std::uint8_t { kBeforeLastReading, kSinceLastReading, kInThisRound };
  template <class T>
  using ByPort = IdVector<TorId, std::array<T, 2>>;

  static auto& at(auto& table, SwitchPort port) { return table[port.tor].at(port.receives ? 1 : 0); }

  Duration patience_;
  Duration sample_period_{};
  PortNumbering numbering_;
  ByPort<Heard> heard_of_;
  ByPort<Time> differs_since_;
  std::uint64_t round_ = 0;
  int quiet_rounds_ = 0;
  bool heard_ = false;  // In this round.
  bool differed_ = false;
};

}  // namespace heliostat
