#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "base/prefetch.h"
#include "emulation/link_model/rotor_solver.h"

namespace heliostat {

// The link model's picture of one ToR's queues. Each stretch that may change them goes through review(),
// perhaps a solution, plan_service() and pass().
//
// Most ToRs of a large fabric have room, and rates that change hundreds of times a second. Such a ToR is
// folded: it has no queues or demands, and only passes its changes on to the solver's sums.
class alignas(kCacheLineBytes) SourceQueues {
 public:
  // The fabric and `demands` outlive this, which keeps one demand there for each of its queues.
  SourceQueues(const Fabric& fabric, TorId tor, std::vector<PairRates>& demands, bool folded)
      : folded_(folded), tor_(tor), demands_(demands), fabric_(fabric) {}

  enum class Effect : std::uint8_t {
    kNone,
    kChanged,
    kAveraged,  // And it must be told when the stretch is over.
    kToReview,
  };
  // Of the stretch from `start`, over which it is averaged. A destination of kNoTor ends all rates, backlogs
  // and circuits.
  Effect take(const LoadChange& change, Time start, Duration span, RotorSolver& rotors);
  Effect end_averaging(RotorSolver& rotors);
  void unfold();
  // Unless it has more than rates to keep.
  void fold();

  // Works out the demands, and returns whether a solution might differ for them. If it
  // `lends_circuits`, that also depends on what its backlogs take of those.
  bool review(Duration span, RotorSolver& rotors, bool lends_circuits);
  // It has flows, a backlog, or less than it offers.
  [[nodiscard]] bool crowded() const { return crowded_; }

  // These two are of a ToR that is not folded. Its queues are its first demands.
  [[nodiscard]] std::size_t queue_count() const { return queues_.size(); }
  [[nodiscard]] float arriving(std::size_t queue) const { return queues_[queue].arriving; }
  [[nodiscard]] bool sends_to_any(auto&& is_one) const {
    return std::ranges::any_of(pairs_, is_one, &FoldedPair::dst) ||
           std::ranges::any_of(demands_, is_one, &PairRates::dst);
  }
  // Calls `visit(dst, spare, taken)` with what each pair's arrivals leave of its circuits, and what its
  // backlog takes of that.
  void for_each_circuit(auto&& visit) const {
    for (const Circuits& lit : circuits_)
      visit(lit.dst, spare_on(lit), crowded_ ? backlog_on_circuits(lit.dst) : 0);
  }

  // Sets what its flows want, for a solver. Returns whether it has any.
  bool offer_flows();
  // After a solution, cuts the fastest flows to what the servers can bring. Returns whether it has cut any.
  bool fit_flows_to_servers();
  // After a solution. A long flow that its receiver holds back may send more only by `unused`, which is what
  // the solution leaves of each receiver's room.
  void hold_back_flows(const IdVector<TorId, float>& unused);
  // After an exact solution for the time when relays' queues are full, with all that circuits can relay.
  void note_losses_ahead();
  // The demands have been solved. Returns whether each got what it offered, on the rotors alone.
  bool solved(bool exactly);
  // Without `all`, only those that its sender would not find by taking turns.
  void shares(bool all, std::vector<PairShare>& shares) const;

  // Returns until when its demands stay as they are. With `in_full`, each is taken to be met, whatever it got
  // when it was last solved.
  Time plan_service(Time start, bool in_full);
  // Returns whether the next stretch must review it.
  bool pass(Duration span, float transit_queued);

 private:
  // In bits, and megabits a second.
  struct Queue {
    double backlog = 0;
    float rate = 0;      // At the end of the stretch.
    float late = 0;      // What its mean over the stretch falls short of that.
    float arriving = 0;  // That mean.
    float speed = 0;     // At which a backlog can come out.
    float on_circuits = 0;
    float offered = 0;
    float solved_for = 0;
    float got = 0;  // Then.
    float growth = 0;
    // Where its flows have come from since it was last empty.
    bool whole_rack = false;
    float server_link = 0;
    std::uint64_t servers = 0;

    [[nodiscard]] bool empty() const { return rate == 0 && arriving == 0 && backlog == 0; }
  };

  struct FoldedPair {
    TorId dst;
    float rate = 0;
    float offered = 0;
  };

  struct Circuits {
    TorId dst;
    std::uint16_t count = 0;
    std::uint16_t spare = 0;  // As in a LoadChange.
  };

  [[nodiscard]] float spare_on(const Circuits& lit) const {
    return in_mbps(fabric_.circuit_rate(tor_, lit.dst)) / LoadChange::kPartsOfLink *
           static_cast<float>(lit.spare);
  }
  // What streams leave of the links from the servers.
  [[nodiscard]] float room_for_flows() const;
  void set_circuits(const LoadChange& change);
  [[nodiscard]] float backlog_on_circuits(TorId dst) const;
  bool take_flow(const LoadChange& flow, Time start);
  // Returns whether the stretch has another mean.
  bool set_rate(TorId dst, float rate, float before, RotorSolver& rotors);
  Queue& queue_for(TorId dst, bool elastic);
  void part_spread(const InstalledTors& installed);
  void share_servers();
  [[nodiscard]] float find_offer(std::size_t index, Duration span);
  void drop_empty_queues();

  bool folded_;
  bool crowded_ = false;
  bool averaged_ = false;          // A change fell inside this stretch, so the next will differ.
  bool spread_parted_ = false;     // It has backed up, and so is kept with each destination's own bytes.
  bool spread_overflows_ = false;  // Rotor relays would lose some, or circuits take it.
  TorId tor_;
  boost::container::small_vector<Circuits, 16> circuits_;
  boost::container::small_vector<FoldedPair, 16> pairs_;  // In order of destination.
  std::vector<PairRates>& demands_;                       // Likewise, a stream before flows.
  std::vector<Queue> queues_;
  const Fabric& fabric_;
};

}  // namespace heliostat
