// Options and counters of a connected socket.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace heliostat {

// Sends without delay, and breaks after 2.5 s without an answer from the peer's kernel.
void tune_tcp(int socket);

// After tune_tcp(), for a connection that may stand idle and whose loss is no emergency. A thousand of them
// would otherwise cost a machine a thousand packets a second.
void probe_seldom(int socket);

// Whether the peer has closed its end, and last sent anything a while ago. One that closes its end straight
// after a request may still be waiting for the answer.
bool has_given_up(int socket);

// Shortens the wait before a lost packet is sent again. Call it before connecting or listening, or the kernel
// starts from its own 200 ms and takes many round trips to come down. The wait also bounds the delay of
// acknowledgements: under the default, they could not ride on 10 ms traffic.
inline constexpr Duration kUsualResendWait = 20ms;
void resend_soon(int socket, Duration least_wait = kUsualResendWait);
// For a network whose queues hold packets for longer than that wait, where copies would only add to them.
void resend_patiently(int socket);
// Whether it is TCP, on a path with an ordinary MTU.
bool has_small_packets(int socket);
// The most that one packet carries. Huge for a Unix socket.
std::size_t bytes_per_packet(int socket);

// What the kernel has measured of a connection. All zero for a Unix socket.
struct TcpState {
  Duration trip{};  // The smoothed round trip, with the time for which the peer held its acknowledgements.
  Duration quickest_trip{};
  std::uint32_t packets = 0;  // Sent with data,
  std::uint32_t resent = 0;   // and of those, the copies.
};
TcpState tcp_state(int socket);

// Such as AF_UNIX.
int domain_of(int socket);

// Whether it is a Unix socket whose other end belongs to our own user. Nobody can read or alter such a stream
// who could not also read our keys.
bool is_private(int socket);

// TCP segments so far, bare acknowledgements included.
struct PacketCounts {
  std::uint64_t in = 0;
  std::uint64_t out = 0;

  PacketCounts& operator+=(PacketCounts other) {
    in += other.in;
    out += other.out;
    return *this;
  }
};
// Adds what the socket has counted since the last call to `counts`, whose low 32 bits follow the kernel's.
void update_packet_counts(int socket, PacketCounts& counts);

}  // namespace heliostat
