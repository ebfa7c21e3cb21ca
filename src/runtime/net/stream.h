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
  std::uint16_t attempt = 0;         // Rises when the sender changes routes, or starts again. Never 0.
  std::uint16_t failed_attempt = 0;  // The last of the other direction that showed a gap, or 0.
};
static_assert(sizeof(StreamHeader) == 24);

// One end of the messages between a host and a switch, which may come by any route, twice, out of order or
// not at all. It hands them over once and in order, as a connection would, so no session or emulated byte
// depends on one gateway. It has no I/O or clock, and spec/routes.pml checks it.
//
// The sender keeps each message until it is acknowledged, which the messages of the other direction do. The
// receiver takes only the next number, and decodes nothing else. Each route carries an unbroken run from the
// oldest that is kept, so the receiver needs no buffer, and takes each message from whichever is first.
//
// A repeat needs a cause: another route, or the receiver's word of a gap. Nothing is repeated on a
// timer, since a route that is only slow would get slower. The loss of a last message shows with the next,
// and both ends keep sending for as long as they wait for anything.
//
// Boots have no order, so the receiver turns to whichever speaks. But one that takes a message which was sent
// after another was first heard has outlived that one. The late frames of the other are then ignored.
class Stream {
 public:
  // With no message, the frame only carries its header.
  using Emit = std::function<void(const StreamHeader& header, std::string_view message, bool urgent)>;

  enum class Haste : std::uint8_t { kNone, kUrgent, kByEveryRoute };

  // How far one route has been given the messages. A new one begins with the oldest that is kept.
  struct Cursor {
    std::uint64_t next = 0;
    std::uint64_t start = 0;  // It is void once the stream has started again.
  };

  struct Arrival {
    bool is_next = false;    // Its message is to be handed over.
    bool is_latest = false;  // No frame of a later attempt has come, so the peer now uses this one's routes.
    bool is_outlived = false;  // It says nothing of the peer that runs now.
  };

  // A peer that is further behind loses the oldest.
  static constexpr std::size_t kMostKeptBytes = 4 << 20;

  // `first_number` is random. Messages are given up once they are `lifetime` old.
  Stream(std::uint64_t first_number, Duration lifetime)
      : lifetime_(lifetime), first_(first_number), copied_until_(first_number) {}

  // The message is not empty.
  void send(Time now, std::string message, Haste haste);
  Arrival take(const StreamHeader& header, bool has_message);
  // The routes have changed, so frames that are under way are not the latest. If `at_once`, the next flush
  // emits a frame even with no message to send.
  void supersede(bool at_once);
  // The peer has died, so nothing that is kept will be wanted.
  void give_up();
  // Emits the frames that the calls above have made due on the main route.
  void flush(Time now, Cursor& cursor, const Emit& emit);
  // The same for any other, which carries messages only as far as the last of Haste::kByEveryRoute.
  void flush_copies(Cursor& cursor, const Emit& emit) const;

  [[nodiscard]] std::size_t kept() const { return kept_.size(); }

 private:
  struct Kept {
    Time sent_at;
    std::string message;
    bool urgent = false;
  };

  // The peer's boot before the one that was last heard.
  struct FormerBoot {
    std::uint64_t number = 0;      // Any of its own.
    std::uint64_t heard_from = 0;  // As `heard_from_`.
    bool is_outlived = false;
  };

  void start_again();
  [[nodiscard]] std::size_t place_of(const Cursor& cursor) const;
  void emit_until(std::size_t end, Cursor& cursor, bool urgent, const Emit& emit) const;
  void forget_oldest();
  void forget_old(Time now);
  [[nodiscard]] StreamHeader header_for(std::size_t place) const;

  Duration lifetime_;
  std::deque<Kept> kept_;
  std::size_t kept_bytes_ = 0;
  std::uint64_t first_;         // The number of the oldest that is kept.
  std::uint64_t copied_until_;  // Every route carries the messages before this number.
  std::uint64_t start_ = 1;
  std::uint16_t attempt_ = 1;
  bool owes_frame_ = false;  // The peer waits for a header.
  bool mends_gap_ = false;   // Messages wait for it too.

  std::optional<std::uint64_t> expected_;
  std::uint64_t heard_from_ = 0;  // The number of our next message, when the peer's boot was first heard.
  std::optional<FormerBoot> former_;
  std::uint16_t peers_attempt_ = 0;
  std::uint16_t failed_attempt_ = 0;
};

}  // namespace heliostat
