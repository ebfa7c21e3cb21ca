#pragma once

#include <span>
#include <vector>

#include "emulation/link_model/rotor_links.h"
#include "emulation/link_model/rotor_solver.h"

namespace heliostat {

// Solves every rotor link by itself, so its work grows with their number.
class ExactRotors final : public RotorSolver {
 public:
  ExactRotors(const Fabric& fabric, const Topology& topology)
      : ExactRotors(fabric, topology, RotorLinks(topology)) {}

  [[nodiscard]] bool exact() const override { return true; }
  void set_outages(const Outages& outages) override;
  [[nodiscard]] bool far_from_full() const override { return 3 * most_rise_ < headroom_; }
  std::size_t solve(Demands& demands, Duration span, Detailed& detailed, Excesses& left) override;

 private:
  ExactRotors(const Fabric& fabric, const Topology& topology, RotorLinks links);

  void note_offer(TorId src, TorId dst, bool elastic, float from, float to) override;
  [[nodiscard]] float capacity(TorId from, TorId to) const { return capacity_[links_.link(from, to)]; }
  [[nodiscard]] bool cut_off(TorId src, TorId dst) const {
    return outages_.down(src) || (dst != kAllTors && outages_.down(dst));
  }
  std::span<float> into(std::vector<float>& links, TorId to) const {
    return std::span(links).subspan(to.value * tors_, tors_);
  }

  void send_all(Demands& demands, Excesses& left);
  void send_direct(TorId src, std::span<PairRates> demands, std::vector<Excess>& left);
  void send_spread(TorId src, PairRates& demand, std::vector<Excess>& left);
  // Returns what is left of the uplinks.
  float spray(TorId src, std::span<Excess> queues);
  void add_transit(const Excess& queue, std::span<const float> rates, float part);
  [[nodiscard]] float taken_by_statics(TorId src, const Excess& queue) const;
  [[nodiscard]] bool takes_statics_at_once(TorId src, const Excess& queue) const {
    return !all_linked_ && statics_ > 0 && queue.dst != kAllTors && capacity(src, queue.dst) == 0;
  }
  // Returns whether any link loses bytes.
  bool find_losses(Duration span);
  void sum_up();

  // rotor_flows.cpp.
  void fit_flows_to_relays();
  // Returns whether any link is offered more than that.
  bool find_room_for_flows();
  void cut_flows_to_room();
  void offer_flows_again();

  // rotor_phases.cpp.
  // What a queue sends to relays in the mean.
  struct Relaying {
    TorId src;
    TorId dst;
    bool elastic = false;
    float sent = 0;
    float kept = 0;  // What its own slots take besides, unless it has a backlog even just after those.
  };
  void find_phases();
  // Returns whether there are any.
  bool find_receivers_at_risk();
  // Returns what each queue sends to relays, by slot and then queue, if the slots have so much room for that.
  [[nodiscard]] std::vector<float> send_by_slot(TorId src, std::span<const Relaying> queues,
                                                std::span<const float> rooms) const;
  [[nodiscard]] bool phases_surely_lose(TorId dst) const;
  void add_phases(TorId src, std::span<const Relaying> queues);

  // sparse_rotors.cpp.
  // Returns what any pair could send besides.
  float spray_where_links_lead(TorId src, std::span<Excess> queues);
  // For each uplink, 1 if its peer leads on to that queue's destination.
  std::span<const float> relays_for(TorId src, std::span<const Excess> queues, std::size_t index);
  // A rotor of one ToR during one slot. It has no room if it leads nowhere.
  struct SlotLink {
    TorId peer = kNoTor;
    std::size_t uplink = 0;  // Among the ToR's.
    float part = 0;          // Of that link.
    float room = 0;
  };
  // By slot, and then rotor.
  [[nodiscard]] std::vector<SlotLink> slot_links(TorId src) const;
  // For each uplink, the share of so many first hops that it takes, if every relay leads on.
  [[nodiscard]] std::vector<float> shares_over_time(TorId src, float rate);
  void follow_slots(TorId src, std::span<Excess> queues);
  // The share of the time, and of one slot.
  [[nodiscard]] float time_with_relay(TorId src, TorId dst) const;
  [[nodiscard]] float time_with_relay(std::span<const float> free, std::span<const float> relays) const;
  void overflow_to_statics(TorId src, std::span<Excess> waiting) const;
  void send_by(TorId src, const Excess& queue, std::span<const float> rates);
  [[nodiscard]] float share_in_two_hops(TorId src) const;

  const Fabric& fabric_;
  const Topology& topology_;
  std::size_t tors_;
  float statics_;
  float rotors_;
  RotorLinks links_;
  Outages outages_;
  std::vector<TorId> drained_;
  bool all_linked_ = true;  // Each pair of ToRs that are up has a link.
  bool by_slot_ = false;

  // For each link.
  std::vector<float> capacity_;  // And then none, for pairs that have no link.
  std::vector<float> linked_;    // 1 if it has any, and its start relays.
  std::vector<float> transit_;   // The guess.
  std::vector<float> arriving_;  // The transit that follows from it.
  std::vector<float> elastic_;   // The part of that which would wait at its source.
  std::vector<float> phased_;    // What streams' pauses add to it, or take from it.
  std::vector<float> errors_;
  std::vector<float> loss_;       // A share of the rest.
  std::vector<float> for_flows_;  // What they may have of it.
  std::vector<float> room_;       // For each uplink, what transit leaves. And then none.

  IdVector<TorId, bool> lossy_;       // By destination.
  IdVector<TorId, bool> queued_for_;  // Whether a relay may have a queue for it.
  IdVector<TorId, float> in_two_hops_;
  std::span<float> free_;           // Of the uplinks of one ToR.
  float own_links_ = 0;             // The capacity of those.
  float pool_ = 0;                  // Their sum, before first hops.
  std::vector<float> for_statics_;  // Of its queues.
  std::vector<float> relays_;       // Of its queues too, in a large fabric.
  UplinkTurns turns_;
  // Flows that take this part of what `room_` has for each uplink of their source.
  struct Sprayed {
    TorId src;
    Excess* queue = nullptr;
    float part = 0;
    float refused = 0;
  };
  // The ToRs to which relays carry flows.
  std::vector<TorId> flow_receivers_;
  std::vector<Sprayed> sprayed_;    // In order of source.
  std::vector<float> unused_;       // Of each uplink of their sources, once relays have refused flows.
  std::vector<float> asked_;        // Of each link, by those flows.
  std::vector<Relaying> relaying_;  // In order of source.
  IdVector<TorId, bool> at_risk_ = IdVector<TorId, bool>(tors_);  // Phases could overfill a link into it.
  bool any_phased_ = false;
  std::size_t work_ = 0;

  // How much more any one ToR could send, or be sent, before some link might be full.
  float headroom_ = 0;
  // How much more one has, at most, since the last solution.
  float most_rise_ = 0;
  IdVector<TorId, float> rise_from_;
  IdVector<TorId, float> rise_to_;
};

}  // namespace heliostat
