#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "base/units.h"

namespace heliostat {

// Begins the payload of each frame of a stream. Gateways do not read it. Little-endian, as in memory.
struct StreamHeader {
  // Of the message that follows or, if none does, of the next that will be sent. Each boot counts from a
  // random place, so a number that is far from the last is another boot's.
  std::uint64_t number = 0;
  std::uint64_t expected = 0;        // The sender has taken the other direction up to this number.
  std::uint32_t kept_before = 0;     // How many earlier messages the sender can still repeat.
  std::uint16_t attempt = 0;         // Rises each time that the sender starts again from the oldest. Never 0.
  std::uint16_t failed_attempt = 0;  // The last of the other direction that showed a gap, or 0.
};
static_assert(sizeof(StreamHeader) == 24);

// One end of the messages between a host and a switch, which may come by any route, twice, out of order or
// not at all. It hands them over once and in order, as a connection would, so no session or emulated byte
// depends on one gateway. It has no I/O or clock, and spec/routes.pml checks it.
//
// The sender keeps each message until it is acknowledged, which the messages of the other direction do. The
// receiver takes only the next number, and decodes nothing else. Each attempt sends all that is kept, in
// order, so a route that works needs no buffer at the receiver.
//
// A new attempt needs a cause: another route, or the receiver's word of a gap. Nothing is repeated on a
// timer, since a route that is only slow would get slower. The loss of a last message shows with the next,
// and both ends keep sending for as long as they wait for anything.
class Stream {
 public:
  // With no message, the frame only carries its header.
  using Emit = std::function<void(const StreamHeader& header, std::string_view message, bool urgent)>;

  struct Arrival {
    bool is_next = false;    // Its message is to be handed over.
    bool is_latest = false;  // No frame of a later attempt has come, so the peer now uses this one's route.
  };

  // A peer that is further behind loses the oldest.
  static constexpr std::size_t kMostKeptBytes = 4 << 20;

  // `first_number` is random. Messages are given up once they are `lifetime` old.
  Stream(std::uint64_t first_number, Duration lifetime) : lifetime_(lifetime), first_(first_number) {}

  // The message is not empty.
  void send(Time now, std::string message, bool urgent);
  Arrival take(const StreamHeader& header, bool has_message);
  // Begins a new attempt, as when the route has changed.
  void repeat();
  // The peer has died, so nothing that is kept will be wanted.
  void give_up();
  // Emits the frames that the calls above have made due.
  void flush(Time now, const Emit& emit);

  [[nodiscard]] std::size_t kept() const { return kept_.size(); }

 private:
  struct Kept {
    Time sent_at;
    std::string message;
    bool urgent = false;
  };

  void forget_oldest();
  void forget_old(Time now);
  [[nodiscard]] StreamHeader header_for(std::size_t place) const;

  Duration lifetime_;
  std::deque<Kept> kept_;
  std::size_t kept_bytes_ = 0;
  std::uint64_t first_;      // The number of the oldest that is kept.
  std::size_t emitted_ = 0;  // How many of those this attempt has sent.
  std::uint16_t attempt_ = 1;
  bool owes_frame_ = false;  // The peer waits for a header.

  std::optional<std::uint64_t> expected_;
  std::uint16_t peers_attempt_ = 0;
  std::uint16_t failed_attempt_ = 0;
};

}  // namespace heliostat
