// What crosses a connection, inside TLS: frames, each an 8-byte header and a payload.
#pragma once

#include <cstdint>
#include <string_view>

#include "protocol/message.h"

namespace heliostat {

enum class FrameKind : std::uint8_t {
  kMessage,       // An encoded Message.
  kRelayed,       // Between a host and a switch by way of a gateway: see stream.h.
  kPeerGone,      // From a gateway: its connection to `far_end` broke.
  kHeartbeat,     // To or from a gateway: see routing.h.
  kBeats,         // To or from a gateway: see beat_bundles.h.
  kUsageRequest,  // From a client: the time by its clock.
  kUsage,         // An encoded ProcessUsage.
  kRestart,       // From a client: exit, for the supervisor to start the process again.
  kStamp,         // Between the two ends of a paced connection: see mesh.cpp.
  kKeyring,       // Between processes: an encoded HeldKeyring, or nothing to ask for one.
  kWelcome,       // To a client: its credential is accepted, and there is room for it. `far_end` is its kind.
  kPackedReports,  // From a host: see report_stream.h. To a host it is empty, and asks it to start afresh.
  kVersion,        // From a process: the cluster's version has risen to `far_end`.
  kWitness,        // To a gateway: whether it is connected to `far_end`. From one: that it is.
};

// The cluster version in which the forms of frames last changed. A message inside one names its own.
inline constexpr ClusterVersion kFrameVersion = kFirstClusterVersion;

// Little-endian on the wire, as in memory.
struct FrameHeader {
  std::uint32_t payload_bytes = 0;
  FrameKind kind = FrameKind::kMessage;
  std::uint8_t urgent : 1 = 1;  // If 0, it may wait to share a packet.
  // A gateway passes it on unread, so it may differ from the connection's.
  std::uint8_t version : 7 = kFrameVersion;
  std::uint16_t far_end = 0;  // The host or switch on the other side of the gateway.
};
static_assert(sizeof(FrameHeader) == 8);

struct Frame {
  FrameHeader header;
  std::string_view payload;
};

}  // namespace heliostat
