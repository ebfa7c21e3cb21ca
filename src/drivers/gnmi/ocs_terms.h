// What a device is told and what it says, whatever its model. As for any SwitchDriver, a TorId stands for an
// input and an output of the device. They are that ToR's only if the device is a whole spine.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>
#include <vector>

#include "drivers/gnmi/rare_text.h"
#include "fabric/circuit.h"

namespace heliostat {

// How an operator knows a device's ports.
struct PortNumbering {
  bool by_tor = true;
  std::size_t first = 1;  // Otherwise, the cabling's number for TorId(0).

  [[nodiscard]] std::string describe(SwitchPort port) const {
    if (by_tor) return fmt::format("the port of ToR {}", port.tor);
    return fmt::format("{} {}", port.receives ? "output" : "input", port.tor.value + first);
  }
};

// The port that light leaves by. With neither field, there is none.
struct Peer {
  TorId tor = kNoTor;
  RareText uncabled;  // Its name, if no ToR receives from it.

  [[nodiscard]] bool none() const { return tor == kNoTor && uncabled.empty(); }
  friend bool operator==(const Peer&, const Peer&) = default;
};

enum class PortStatus : std::uint8_t { kAbsent, kDark, kTuning, kTuned, kFailed };

// A port that the device does not list, as when its card has been pulled, is of no more use than a failed
// one.
inline bool is_broken(PortStatus status) {
  return status == PortStatus::kFailed || status == PortStatus::kAbsent;
}

// What one notification says.
struct StateChanges {
  std::vector<std::pair<TorId, Peer>> peers;
  std::vector<std::pair<SwitchPort, PortStatus>> statuses;
  std::vector<std::pair<TorId, TorId>> sources;        // Each is an output and its `source`.
  std::vector<std::pair<TorId, std::string>> feeders;  // Each is a ToR and its `fed_by`.
  bool all_gone = false;  // The state of every port has been deleted, and none has taken its place.
};

// What a device has said of one ToR's two ports.
struct PortState {
  Peer peer;
  PortStatus status = PortStatus::kAbsent;
  PortStatus receive_status = PortStatus::kAbsent;
  TorId source = kNoTor;  // The input that the output names as its peer. Not every device says.

  friend bool operator==(const PortState&, const PortState&) = default;
};
using DeviceState = IdVector<TorId, PortState>;

inline void update_state(DeviceState& state, const StateChanges& changes) {
  for (const auto& [src, peer] : changes.peers) state[src].peer = peer;
  for (const auto& [dst, source] : changes.sources) state[dst].source = source;
  for (const auto& [port, status] : changes.statuses)
    (port.receives ? state[port.tor].receive_status : state[port.tor].status) = status;
}

// What a device's configuration asks of the port that a ToR transmits to.
struct PortConfig {
  Peer peer;
  std::optional<bool> blocked;
  RareText path;  // Of the cross-connect to `peer`, if whoever made it has named it otherwise than we do.
  // The path of a cross-connect from a port that is not cabled, to the one that the ToR receives from.
  RareText fed_by;
  bool output_blocked = false;  // The port that the ToR receives from. Only someone else blocks that.

  friend bool operator==(const PortConfig&, const PortConfig&) = default;
};
using DeviceConfig = IdVector<TorId, PortConfig>;

// What the device has been found to hold.
struct ConfigReading {
  DeviceConfig ports;
  Time began;  // When the reading did.
  Time as_of;  // It shows every Set that had landed by then. That is earlier if it rests on the state.
};

// One transaction, from top to bottom.
struct ConfigChanges {
  std::vector<std::pair<TorId, Peer>> disconnect;
  std::vector<std::pair<TorId, bool>> block;
  std::vector<std::pair<TorId, TorId>> connect;
  std::vector<std::string> evict;   // Comes first. Each is a `path` or a `fed_by`.
  std::vector<TorId> open_outputs;  // Each goes with an entry of `connect`.

  [[nodiscard]] bool empty() const {
    return disconnect.empty() && block.empty() && connect.empty() && evict.empty();
  }
};

}  // namespace heliostat
