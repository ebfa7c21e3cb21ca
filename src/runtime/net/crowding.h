#pragma once

#include "base/units.h"
#include "runtime/system/tcp.h"

namespace heliostat {

// Slows one connection while the network, rather than any process, is short of packets.
//
// A cluster at rest sends mostly small writes and bare acknowledgements. If the network cannot carry them,
// its queues grow until every timeout has run out. So while packets queue, the two ends take turns: the
// dialler writes once in each cycle, and the other end half a cycle later, so that each write acknowledges
// the one before. The cycle follows the queue up at once, and comes down over seconds, or the queue would be
// back within a round trip.
//
// Only the kernel's round trips can start this, and those do not grow when a process waits for a processor.
class Crowding {
 public:
  struct Limits {
    Duration cycle{};  // The longest that the messages on this connection bear. Zero means that none waits.
    Duration turn{};   // The longest wait for the other end to take its turn.
  };

  // What all the connections of a process share. One that was opened in a crowd has never seen the queues
  // empty, and learns from the others that its long trips are not due to distance.
  struct Network {
    Time queued_at = kLongAgo;
    Time calm_at = kLongAgo;  // Until then, some connection takes turns.
  };

  // `network` outlives this.
  Crowding(Network& network, Limits limits, bool dials)
      : network_(&network), limits_(limits), dials_(dials) {}

  // A handshake cannot tell a queue from distance, so a connection whose first trips are long starts slowly.
  void opened(Time now, const TcpState& state) { note_queue(now, trip_ = state.trip); }
  // Whether a trip between the two processes is long enough to be worth the next call.
  [[nodiscard]] bool wants_look(Time now, Duration trip) const { return trip > kHarmless || active(now); }
  void note_trip(Time now, Duration trip, const TcpState& state);
  // Whether writes have been going unanswered, so that only the kernel can time them, and it should be asked.
  [[nodiscard]] bool wants_look_unanswered(Time now) const {
    return limits_.cycle > 0s && now > known_at_ + 100ms;
  }
  void note_unanswered(Time now, const TcpState& state);
  // `echo` is when we made the newest write that the other end had read. Only an answer to its last gives the
  // dialler the turn, or writes that once crossed would go on crossing.
  void heard(Time now, Time echo) {
    known_at_ = now;
    if (!dials_ || echo >= wrote_at_) heard_at_ = std::min(heard_at_, now);
  }
  void wrote(Time now) {
    wrote_at_ = now;
    heard_at_ = kNever;
  }

  [[nodiscard]] bool active(Time now) const { return now < calm_at_; }
  [[nodiscard]] Duration cycle(Time now) const;
  // When the next write may be made.
  [[nodiscard]] Time due(Time now) const;

 private:
  // The kernel's round trips include its wait for a write that an acknowledgement could ride on.
  static constexpr Duration kHarmless = 20ms;

  void note_queue(Time now, Duration queue);
  [[nodiscard]] Duration answer_after(Time now) const;

  Network* network_;
  Limits limits_;
  bool dials_;
  Duration trip_{};  // In the network, as last seen.
  Time calm_at_ = kLongAgo;
  Time known_at_ = kLongAgo;  // When there last was an answer, or a look for want of one.
  Time wrote_at_ = kLongAgo;
  Time heard_at_ = kNever;  // For the first time since that write.
};

}  // namespace heliostat
