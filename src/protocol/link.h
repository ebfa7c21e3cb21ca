// The session between a ToR host and a switch. One ordered channel each way carries frames and the
// handshake together, which is what puts a release behind the last frame of its circuit.
#pragma once

#include <optional>
#include <vector>

#include "fabric/circuit.h"
#include "protocol/traffic.h"

namespace heliostat {

struct LinkHeader {
  Incarnation sender;
  Incarnation receiver;        // 0 in the message that opens a session.
  std::uint64_t session = 0;   // Chosen by the host; rises within its incarnation.
  std::uint64_t sequence = 0;  // From 0 in each direction of a session. A gap closes the session.
  // Going up, when the host sent this. Going down, the newest such time that the switch has heard: the
  // host's lease runs from it.
  Time host_time;
  ByteCounter bytes_before;  // All traffic that `sender` sent to `receiver` before, in any session.

  [[nodiscard]] bool well_formed() const { return sender != Incarnation() && is_plausible(host_time); }
};

// One transmit port's circuit, in the epoch that the switch confirmed it.
struct PortEpoch {
  TorId src;
  Epoch epoch;

  [[nodiscard]] bool well_formed() const { return is_tor(src); }
};

// How a move spent its time at the switch. It counts from the leader's prepare if `prepared`, or else from
// the command.
struct MoveTimes {
  Duration release_wait{};  // From then to the start of the move.
  Duration dark{};          // From that start until the confirmation was sent.
  Time asked_at;            // "Then", by the switch's clock.
  bool prepared = false;    // The leader prepared it, and the mirror turned before the command came.
  bool hinted = false;  // The mirror was turning already, on an earlier prepare. The times count from that.
};

struct Confirmation {
  TorId src;
  TorId dst;
  Epoch epoch;
  MoveTimes times;

  [[nodiscard]] bool well_formed() const { return is_tor(src) && is_tor(dst) && src != dst; }
};

// Host to switch. The traffic comes before the releases.
struct Uplink {
  LinkHeader header;
  Traffic traffic;
  std::vector<PortEpoch> releases;
};

// Switch to host. The confirmations come before the release requests.
struct Downlink {
  LinkHeader header;
  bool closed = false;  // The switch does not have this session open, and never will.
  Traffic traffic;
  std::vector<Confirmation> confirmations;
  std::vector<PortEpoch> release_requests;
  std::optional<std::vector<HostId>>
      quiet_hosts;  // The hosts that this spine cannot reach, when that changes.
};

}  // namespace heliostat
