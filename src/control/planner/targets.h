// An operator's targets and pins, on their way into the draft.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <span>
#include <vector>

#include "control/planner/effort.h"
#include "control/planner/staging.h"

namespace heliostat::planning {

// However staging orders them, targets end in the wiring that applying them in turn would give, except
// that a target never displaces a pin.
class Targets {
 public:
  Targets(Board& board, Staging& staging) : board_(board), staging_(staging) {}

  void add(Time now, Wire wire);
  void set_pins(Time now, std::vector<Wire> pins);
  // Drafts what staging admits.
  void advance(Effort& effort);
  void flushed(LaneSet lanes);

  // Changes that no stage has carried yet.
  [[nodiscard]] std::size_t left() const;
  [[nodiscard]] bool awaits(TorPair pair) const;

 private:
  template <class T>
  using PortMap = boost::unordered_flat_map<Port, T>;

  struct Pending {
    TorId dst;
    Time since;
  };

  [[nodiscard]] bool is_pin(Wire wire) const;
  [[nodiscard]] bool crosses_pin(Wire wire) const;
  [[nodiscard]] bool touches_stale(Wire wire) const;
  void enqueue(Time now, Wire wire);
  bool try_draft(Time now, Wire wire, Time since);

  Board& board_;
  Staging& staging_;
  std::vector<Wire> pins_;
  PortMap<TorId> pinned_peer_;  // For both ports of each pin.
  PortMap<Pending> pending_;    // By transmit port.
  PortMap<TorId> claimed_by_;   // The sender of the pending change that wants a receive port.
  std::deque<Port> queue_;      // The keys of `pending_`, in the order of their next turn.
  std::size_t turns_left_ = 0;  // In this pass over the queue.
  Time next_pass_ = Time::min();
  std::array<std::size_t, kMaxDemandAwareSpines> drafted_{};
};

}  // namespace heliostat::planning
