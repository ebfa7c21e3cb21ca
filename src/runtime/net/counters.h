#pragma once

#include "base/enum_names.h"
#include "runtime/system/tcp.h"

namespace heliostat {

enum class Refusal : std::uint8_t {
  kHandshake,  // A connection that did not prove, in time, to be of this cluster and wire version.
  kOversized,
  kMalformed,
  kForbidden,  // Not something that its sender's role or credential may send.
};
constexpr auto enum_names(Refusal) {
  return std::to_array<std::string_view>({"handshake", "oversized", "malformed", "forbidden"});
}

// What one runtime has done on the network since it started.
struct NetCounters {
  std::uint64_t frames_in = 0;
  std::uint64_t frames_out = 0;
  std::uint64_t reads = 0;   // System calls.
  std::uint64_t writes = 0;  // To sockets or rings.
  std::uint64_t bytes_in = 0;
  std::uint64_t bytes_out = 0;
  PacketCounts packets;
  std::uint64_t key_updates = 0;
  std::uint64_t connections = 0;  // Open now.
  std::uint64_t unreached = 0;    // Peers that should be connected now, and are not.
  std::uint64_t broken = 0;       // Connections that ended, for any cause.
  std::uint64_t overflowed = 0;   // Those that were ended because the peer did not keep up.
  EnumArray<Refusal, std::uint64_t> refused;

  NetCounters& operator+=(const NetCounters& other) {
    for (const auto count :
         {&NetCounters::frames_in, &NetCounters::frames_out, &NetCounters::reads, &NetCounters::writes,
          &NetCounters::bytes_in, &NetCounters::bytes_out, &NetCounters::key_updates,
          &NetCounters::connections, &NetCounters::unreached, &NetCounters::broken, &NetCounters::overflowed})
      this->*count += other.*count;
    packets += other.packets;
    for (const Refusal cause : all_values<Refusal>()) refused[cause] += other.refused[cause];
    return *this;
  }
};

}  // namespace heliostat
