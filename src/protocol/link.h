// The session between a ToR agent and the agent of a demand-aware switch: leases, confirmations and
// releases. It carries no traffic.
#pragma once

#include <algorithm>
#include <vector>

#include "base/units.h"
#include "fabric/circuit.h"
#include "fabric/settings/control.h"
#include "protocol/grant.h"
#include "protocol/intake.h"

namespace heliostat {

// The longest between two renewals of a host's lease, which the switch answers at once. One may come over a
// period late before its sender counts as quiet.
inline Duration renewal_period(Duration lease, const ControlSettings& control) {
  return std::min(lease / 4, control.quiet_after * 2 / 5);
}

struct LinkHeader {
  Incarnation sender;
  Incarnation receiver;        // 0 in the message that opens a session.
  std::uint64_t session = 0;   // Chosen by the host; rises within its incarnation.
  std::uint64_t sequence = 0;  // From 0 in each direction of a session. A gap closes the session.
  // Going up, when the host sent this. Going down, the newest such time that the switch has heard: the
  // host's lease runs from it.
  Time host_time;

  [[nodiscard]] bool well_formed() const { return sender != Incarnation() && is_plausible(host_time); }
};

struct PortGrant {
  TorId src;
  GrantId grant;

  [[nodiscard]] bool well_formed() const { return is_tor(src); }
};

// How a move spent its time at the switch. It counts from the first prepare if `prepared`, or else from
// the command.
struct MoveTimes {
  Duration release_wait{};  // From then to the start of the move.
  Duration dark{};          // From that start until the confirmation was sent.
  Time asked_at;            // "Then", by the switch's clock.
  bool prepared = false;    // The leader prepared it, and the mirror turned before the command came.
};

struct Confirmation {
  TorId src;
  TorId dst;
  Epoch epoch;
  GrantId grant;
  MoveTimes times;
  Intake intake;  // Of `dst`. The switch asks for the circuit back when that changes.

  [[nodiscard]] bool well_formed() const { return is_tor(src) && is_tor(dst) && src != dst; }
};

// The port's present circuit is to carry nothing, or to carry traffic again. See SwitchRest.
struct PortRest {
  TorId src;
  bool rests = false;

  [[nodiscard]] bool well_formed() const { return is_tor(src); }
};

// A ToR has just had too many bad packets from a spine.
struct Loss {
  TorId tor;
  Time since = kLongAgo;  // They came no earlier than this, by the switch's clock.

  [[nodiscard]] bool well_formed() const { return is_tor(tor) && is_plausible(since); }
};

// Host to switch. Nothing is sent under a released grant after `header.host_time`.
struct Uplink {
  LinkHeader header;
  std::vector<PortGrant> releases;
  Intake intake;  // What the host's ToRs can take from this spine now.
  std::vector<Loss> lossy;

  // The packets that put a ToR among those came no longer than this before the message.
  static constexpr Duration kOldestBadPacket = 200ms;
};

// Switch to host. The confirmations come first, then the rests, and then the release requests.
struct Downlink {
  LinkHeader header;
  bool closed = false;  // The switch does not have this session open, and never will.
  Duration lease{};     // The host may use its circuits for this long after `header.host_time`.
  std::vector<Confirmation> confirmations;
  std::vector<PortGrant> release_requests;
  bool leaderless =
      false;  // The switch may have missed a drain, as no leader has lately vouched for its wiring.
  std::vector<PortRest> rests;
  Time sent_at = kLongAgo;  // By the switch's clock.

  [[nodiscard]] bool well_formed() const { return lease >= 0s && lease <= 1h && is_plausible(sent_at); }
};

}  // namespace heliostat
