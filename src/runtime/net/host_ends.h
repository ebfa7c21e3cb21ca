// A host whose emulator has a thread of its own has two sets of connections, so that control never waits
// behind frames. Within the transport, the emulator goes by a number of its own, as if it were another host.
// Nodes never see that number.
#pragma once

#include "base/id_limits.h"
#include "fabric/layout.h"

namespace heliostat {

inline constexpr std::uint32_t kEmulatorBit = 0x8000;
static_assert(kMaxTors <= kEmulatorBit, "both kinds of number must fit FrameHeader::far_end");

constexpr NodeId emulator_of(NodeId host) { return {Role::kTor, host.index | kEmulatorBit}; }
constexpr bool is_emulator(NodeId end) { return end.role == Role::kTor && (end.index & kEmulatorBit) != 0; }
constexpr NodeId process_of(NodeId end) {
  return is_emulator(end) ? NodeId{Role::kTor, end.index & ~kEmulatorBit} : end;
}

// Which of its process's connections a transport has. A host's agent dials, and listens to nobody.
enum class Connections : std::uint8_t { kAll, kOnlyControl, kWithoutControl };

}  // namespace heliostat
