#pragma once

#include "runtime/net/ring.h"
#include "runtime/system/event_loop.h"

namespace heliostat {

// Carries the bytes of a Unix socket through two rings, with no system call unless the peer sleeps. The
// socket stays open, to tell of the peer's end. Belongs to its loop's thread.
//
// The first byte that each end sends is its offer: a ring for the other to write to, and its loop's doorbell.
// An end that is short of resources offers nothing, and then both keep to the socket. Nobody waits for an
// offer. An end writes to the socket until it has the other's, and from then on only to the ring.
class RingPair {
 public:
  // Sends the offer, or else leaves its byte at the end of `unsent`, which holds what waits for the socket.
  RingPair(EventLoop& loop, int socket, std::string& unsent);

  // Call before each read of the socket. False while the peer's offer has yet to come.
  Result<bool> take_offer();
  // Whether both ends have offered rings. All that follows needs this.
  [[nodiscard]] bool joined() const { return doorbell_.has_value(); }

  std::size_t write(std::string_view bytes);
  std::size_t read(std::span<char> into);
  [[nodiscard]] bool has_room() const { return outward_->has_room(); }
  [[nodiscard]] bool has_bytes() const { return inward_->has_bytes(); }

 private:
  Result<> offer(EventLoop& loop);

  int socket_;
  bool offer_taken_ = false;
  std::optional<Ring> inward_;
  std::optional<Ring> outward_;
  std::optional<Doorbell> doorbell_;  // The peer's.
};

}  // namespace heliostat
