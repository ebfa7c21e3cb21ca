#pragma once

#include "fabric/fabric.h"
#include "fabric/matching.h"

namespace heliostat {

// The mirrors of a demand-aware spine. They know nothing of epochs, leases or what anyone has been told,
// so they can referee what the agent and the ToRs do. Real hardware would replace this class.
class Optics {
 public:
  explicit Optics(const Fabric& fabric);

  // Without overlapping moves, a move may start only together with the others of its batch.
  [[nodiscard]] bool can_move(Time now) const {
    return overlapping_ || now == last_start_ || now >= last_start_ + dark_;
  }
  [[nodiscard]] bool moves_overlap() const { return overlapping_; }
  // When can_move() next holds.
  [[nodiscard]] Time idle_at() const { return last_start_ + dark_; }
  // Breaks whatever held either port at once. The new circuit is blocked, and its mirror is still turning
  // until turned_at(src).
  void connect(Time now, TorId src, TorId dst);
  void disconnect(TorId src) { matching_.connect(src, kNoTor); }
  // A blocked circuit passes no light. Neither call moves the mirror.
  void block(TorId src) { ports_[src].unblocked_at = kNever; }
  void unblock(Time now, TorId src) { ports_[src].unblocked_at = std::min(ports_[src].unblocked_at, now); }

  [[nodiscard]] const Matching& matching() const { return matching_; }
  [[nodiscard]] bool blocked(TorId src) const {
    return matching_.dst_of(src) != kNoTor && ports_[src].unblocked_at == kNever;
  }
  [[nodiscard]] Time turned_at(TorId src) const { return ports_[src].turned_at; }
  [[nodiscard]] Time lit_at(TorId src) const {
    return std::max(ports_[src].turned_at, ports_[src].unblocked_at);
  }
  // Whether light from `src` has reached `dst` all the time from `since` until now.
  [[nodiscard]] bool carried(TorId src, TorId dst, Time since) const {
    return matching_.dst_of(src) == dst && lit_at(src) <= since;
  }

 private:
  struct Port {
    Time turned_at = kNever;
    Time unblocked_at = kNever;
  };

  Duration dark_;
  bool overlapping_;
  Time last_start_ = kLongAgo;
  Matching matching_;
  IdVector<TorId, Port> ports_;
};

}  // namespace heliostat
