#pragma once

#include <vector>

#include "emulation/link_model/group_loads.h"
#include "emulation/link_model/link_classes.h"
#include "emulation/link_model/rotor_solver.h"
#include "emulation/link_model/wide_links.h"

namespace heliostat {

// Solves rotors that join nearly every pair, from a few sums for each ToR. With so many relays, a link's
// transit is the product of what is relayed to its end, and of how much its start is used as a relay. Only
// the pairs of a ToR that is short of room are looked at one by one.
class MeanRotors final : public RotorSolver {
 public:
  MeanRotors(const Fabric& fabric, const Topology& topology);

  [[nodiscard]] bool exact() const override { return false; }
  void set_outages(const Outages& outages) override;
  [[nodiscard]] bool far_from_full() const override;
  [[nodiscard]] bool has_drifted() const override;
  std::size_t solve(Demands& demands, Duration span, Detailed& detailed, Excesses& left) override;

 private:
  // Of the streams that are offered. They are doubles, so that what is added can be taken away again.
  struct Sending {
    double spread = 0;
    double direct = 0;  // Of named pairs, each up to `pair_room`.
    double relayed = 0;
    float pair_room = 0;
    float pairs = 0;
    float full_links = 0;  // The pairs that need relays.
  };
  struct Receiving {
    double direct = 0;
    double relayed = 0;
  };
  // The most that any ToR has, and that one has risen to since the last solution.
  struct Peaks {
    float own = 0;
    float from = 0;
    float to = 0;
  };

  struct Solved {
    float mean = 0;  // Transit.
    float own = 0;
    float least_spare = 0;
    bool any_relayed = false;
    bool any_queued = false;
  };

  void note_offer(TorId src, TorId dst, bool elastic, float from, float to) override;
  [[nodiscard]] float own_link(TorId src, TorId dst) const {
    return working_.joins(src, dst) ? sending_[src].pair_room : 0;
  }
  // Turns a share of all relays into a multiple of the share that is usual.
  [[nodiscard]] float against_usual(float share) const;
  void count(TorId src, TorId dst, float rate, float sign);
  void set_pair_room(TorId src, float room, std::span<const PairRates> demands);
  void recount(const Demands& demands, Detailed& detailed);

  void gather(const Demands& demands, const Detailed& detailed);
  void read_sums(std::size_t place);
  // Returns whether the ToRs' sums have changed, so that the links must be shared anew.
  bool follow_pair_rooms(const Demands& demands, Detailed& detailed);
  void send_all(Demands& demands, Detailed& detailed, Excesses& left);
  void forget_corrections();
  void send_each(TorId src, std::span<PairRates> demands, std::vector<Excess>& left);
  void find_groups(const Demands& demands, Detailed& detailed);
  void find_losses(Duration span);
  void sum_up();

  const Fabric& fabric_;
  const Topology& topology_;
  WorkingRotors working_;
  bool must_recount_ = false;  // The sums are of other outages.
  float buffer_allows_;
  LinkClasses classes_;
  WideLinks wide_links_;
  GroupLoads groups_{topology_};

  IdVector<TorId, Sending> sending_;
  IdVector<TorId, Receiving> receiving_;
  double all_relayed_ = 0;
  float most_pairs_ = 0;  // That any ToR has had.
  Peaks peaks_;
  Solved solved_;
  IdVector<TorId, float> solved_to_;  // The streams to each ToR in the last solution.
  float most_moved_to_ = 0;           // The furthest that any of those has been from that since.
  bool spread_moved_ = false;
  IdVector<TorId, std::uint8_t> loaded_;
  IdVector<TorId, float> last_weight_;
  IdVector<TorId, float> last_displaced_;  // What was relayed to it, beyond its sum.

  // During a solution. The first two places stand for all relays, and all drained ToRs, that have no load.
  IdVector<TorId, std::uint32_t> place_;
  std::vector<TorId> tors_;
  LinkClasses::Tors loads_;
  std::vector<float> wants_relayed_;
  std::vector<float> offered_to_;         // Straight or not.
  std::vector<double> withheld_;          // From relays, by sources that are short of room.
  std::vector<std::uint32_t> corrected_;  // The places that have any of that, or flows.
  std::vector<TorId> members_;            // Those that may crowd their relays.
  std::vector<float> flows_to_;
  std::vector<float> leading_on_;  // For each demand of one source, the share of its relays.
  std::vector<float> outcome_;
  std::vector<float> errors_;
  LinkClasses::Inflow inflow_;
  std::size_t work_ = 0;
};

}  // namespace heliostat
