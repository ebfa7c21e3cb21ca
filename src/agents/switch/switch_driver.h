// What a switch agent needs of an optical circuit switch. Each device of a spine has its own driver, for
// which a TorId is the number of an input or an output, from 0. On a spine of one device, that is the ToR on
// it.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "fabric/circuit.h"

namespace heliostat {

// What the port that `src` transmits to should do. A `dst` of kNoTor disconnects it. Changing only `blocked`
// leaves the mirror where it is. Repeating a port's setting makes the move again.
struct PortSetting {
  TorId src;
  TorId dst;
  bool blocked = false;  // The mirror turns, but no light passes.

  friend bool operator==(const PortSetting&, const PortSetting&) = default;
};

// Who is speaking to the device. An admission in a later generation outranks every earlier one, even
// if the log has begun anew. Within a generation, a later boot outranks an earlier one, whatever their
// tokens.
struct Authority {
  Epoch admitted;  // The first epoch that this boot applied in that generation,
  Token token;     // and the token of its command.
  Incarnation boot;
  Incarnation earlier_boot;  // The one that the log admitted just before. 0 if that is not known.

  friend bool operator==(const Authority&, const Authority&) = default;
};

// The device's word on the last setting of a port that is not blocked.
struct PortReport {
  TorId src;
  bool tuned = false;  // Light passes. If not, the move failed or the circuit has been lost.

  friend bool operator==(const PortReport&, const PortReport&) = default;
};

// What has happened since the last poll, to be read from top to bottom.
struct DeviceNews {
  bool lost = false;  // Contact is lost, and with it any setting that was on its way.
  std::optional<std::vector<SwitchPort>> failed;  // All of them, sorted, when that changes.
  // Contact is made. These are all the circuits that the device holds; any that is not tuned counts as
  // blocked.
  std::optional<std::vector<PortSetting>> contents;
  std::vector<PortReport> ports;
  // Sorted senders whose light may still pass as an earlier setting had it. It stands until it is set again.
  std::vector<TorId> clearing;
  // Since when the device has owed an answer, if that is longer than it should take. It stands until it is
  // set again.
  Time silent_since = kNever;
  // Likewise, if it has given no sign of life at all. A device that is only slow with a move still gives
  // some.
  Time unheard_since = kNever;
  // The driver holds settings back until the device has made its last moves, so the caller need not. It
  // stands likewise.
  bool gathers = false;
  std::string trouble;             // Why there is no contact, as a clause. It stands likewise.
  std::vector<std::string> notes;  // For the log.
};

// Neither call waits for the device. One thread at a time.
class SwitchDriver {
 public:
  virtual ~SwitchDriver() = default;

  // Starts the settings, in order. Each may fail by itself. None takes a receive port that another port has.
  // From now on, no poll reports on an earlier setting of these ports.
  //
  // The first call, whose batch is empty, claims the device: the driver shuts earlier agents out, and only
  // then reads the contents. Settings are dropped while there is no contact.
  virtual void apply(Time now, Authority authority, std::span<const PortSetting> batch) = 0;
  // Adds to `news`, and returns when to poll again. A driver that cannot know wakes its caller instead.
  virtual Time poll(Time now, DeviceNews& news) = 0;

  // As DeviceIdentity::hash. Empty if the device gives none.
  [[nodiscard]] virtual std::optional<std::uint64_t> identity() const { return std::nullopt; }
  // While the device has a twin, the driver has no contact with it, and only follows its identity.
  virtual void set_twin(std::optional<DeviceId> /*twin*/) {}
};

}  // namespace heliostat
