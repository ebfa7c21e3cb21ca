#pragma once

#include <deque>

#include "protocol/node.h"

namespace heliostat {

// Places the new needs of one collector's hosts on ports that are free at both ends, and has their mirrors
// turned at once. Its view of the wiring comes from the leader and is a few milliseconds old. Its choices are
// hints: the leader commits the same circuit if it still can, and plans the pair afresh if not.
class PlannerShard {
 public:
  // `fabric` outlives this.
  PlannerShard(const Fabric& fabric, std::uint32_t collector);

  void take(Time now, const WiringNews& news);
  // Whether it has the whole wiring, and has missed no news since.
  [[nodiscard]] bool informed() const { return informed_; }
  // Call when the leader changes.
  void forget() {
    informed_ = false;
    token_ = {};
  }

  // Chooses circuits for the pairs that want more of them in `after` than in `before`.
  void place(Time now, const RowView& before, const RowView& after);
  // Sends the switches what has been chosen since the last call, and appends it to `chosen`.
  void flush(Outbox& out, std::vector<Circuit>& chosen);

  void measure(std::vector<Metric>& metrics) const;

 private:
  using SpineSet = std::uint64_t;  // Counted from the first demand-aware spine.

  // The transmit or the receive ports of every ToR.
  struct Side {
    IdVector<TorId, SpineSet> taken;
    std::vector<TorId> peers;
  };
  struct Choice {
    Time at;
    Circuit circuit;
  };

  [[nodiscard]] std::size_t offset(SpineId spine) const { return spine.value - first_spine_; }
  [[nodiscard]] SpineSet bit(SpineId spine) const { return SpineSet{1} << offset(spine); }
  TorId& peer(Side& side, TorId tor, SpineId spine) {
    return side.peers[(tor.value * spines_) + offset(spine)];
  }
  [[nodiscard]] std::int64_t circuits(TorId src, TorId dst) const;
  [[nodiscard]] SpineId preferred(SpineSet free) const;
  void connect(const Change& change);
  void vacate(Side& near, Side& far, TorId tor, SpineId spine);
  void expire(Time now);

  const Fabric& fabric_;
  std::size_t first_spine_;
  std::size_t spines_;
  std::uint32_t collector_;
  bool informed_ = false;
  Token token_;
  std::uint64_t sequence_ = 0;
  SpineSet open_ = 0;
  Side senders_;
  Side receivers_;
  IdVector<TorId, SpineSet> unconfirmed_;  // Transmit ports that hold a choice which no news has named.
  std::deque<Choice> choices_;
  std::vector<Circuit> unsent_;
  std::uint64_t placed_ = 0;
  std::uint64_t left_ = 0;
};

}  // namespace heliostat
