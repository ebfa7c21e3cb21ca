// The locks and steps of a table of claims that have yet to enter the draft.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "control/planner/board/board.h"
#include "control/planner/claims.h"
#include "control/planner/held.h"

namespace heliostat::planning {

// Those of the circuits or changes that are on demand-aware spines.
std::vector<CrossConnect> cross_connects(const Board& board, const auto& circuits) {
  std::vector<CrossConnect> all;
  all.reserve(circuits.size());
  for (const auto& [id, src, dst] : circuits) {
    if (const Spine spine = board.draft().index_of(id); spine < board.spines())
      all.push_back({spine, src, dst});
  }
  return all;
}

// It follows the table, and has no rule of its own for one step that replaces another. No two changes want
// the same port, and a step that crosses a pin is left out. Each half of a duplex link is a change.
class PendingChanges {
 public:
  struct Obstacle {
    CrossConnect circuit;
    Time missed_until;  // By then the policy has had its turn to put it back.
    int of_pair = 0;    // How many circuits its pair had.
  };
  struct Pending {
    TorId dst;
    Time since;
    Time asked_at = since;  // kLongAgo if nobody knows when.
    Wait wait = Wait::kTurn;
    bool is_step = false;             // A step has asked for it, and not only a pin.
    bool was_seen = false;            // It has had a turn.
    bool was_held = false;            // By its traffic or a fault, for longer than a step may be late.
    bool is_inherited = false;        // An earlier planner had it, and knew its obstacles.
    std::vector<Obstacle> obstacles;  // Those that held its ports or fibres when it last found no room.
  };
  using ByPort = boost::unordered_flat_map<Port, Pending>;

  // `board` outlives this.
  explicit PendingChanges(const Board& board) : board_(board) {}

  // For a new judge.
  void take_over(const PendingChanges& planners);
  // These wait no more, if they did.
  void remove(std::span<const CrossConnect> circuits);

  // Each pin that the draft lacks becomes pending. Call it before the next, if both have news.
  void take_pins(const Claims& claims, std::span<const CrossConnect> pins);
  // Returns whether the steps differ. The work is in proportion to the blocks that are not shared.
  bool take_steps(const Claims& before, const Claims& claims);

  // Gives the next change its turn. If `drafts(circuit, pending)` is false, it goes to the back.
  void give_turn(const auto& drafts) {
    const Port port = queue_.front();
    queue_.pop_front();
    Pending& pending = pending_.at(port);
    drafts(circuit_at(port, pending), pending) ? erase(port) : queue_.push_back(port);
  }

  // By transmit port.
  [[nodiscard]] const ByPort& all() const { return pending_; }
  [[nodiscard]] std::size_t size() const { return pending_.size(); }
  [[nodiscard]] std::size_t steps() const { return steps_; }
  // Null if none waits at that transmit port.
  [[nodiscard]] const Pending* at(TorId src, Spine spine) const;
  [[nodiscard]] bool has(CrossConnect circuit) const;
  [[nodiscard]] bool wants_receiver(TorId dst, Spine spine) const {
    return claimed_by_.contains(Port{receiver(dst), spine});
  }
  // Whether one takes a port of the circuit for another.
  [[nodiscard]] bool displaces(CrossConnect old) const;
  [[nodiscard]] bool is_pin(CrossConnect circuit) const;

  // No later than when the oldest was asked for, or kNever.
  [[nodiscard]] Time oldest_wait() const { return pending_.empty() ? kNever : oldest_wait_; }
  // Makes that exact.
  void find_oldest_wait();

 private:
  [[nodiscard]] static CrossConnect circuit_at(Port port, const Pending& pending) {
    return {port.spine, tor_of(port.side), pending.dst};
  }
  [[nodiscard]] bool crosses_pin(CrossConnect circuit) const;
  Pending& add(CrossConnect circuit, Time since, bool inherited);
  void add_step(CrossConnect circuit, Time since, bool inherited);
  void drop_step(Port port);
  void erase(Port port);
  void free_receiver(Port port, TorId dst);
  void drop_erased_from_queue();

  const Board& board_;
  ByPort pending_;
  std::size_t steps_ = 0;
  std::deque<Port> queue_;                              // Their ports, in the order of their next turn.
  boost::unordered_flat_map<Port, TorId> claimed_by_;   // The sender of the change that wants a receive port.
  boost::unordered_flat_map<Port, TorId> pinned_peer_;  // For both ports of each pin.
  // Transmit ports whose step was carried out, and has since lost its receiver to a later one.
  boost::unordered_flat_set<Port> overtaken_;
  Time oldest_wait_ = kNever;
};

}  // namespace heliostat::planning
