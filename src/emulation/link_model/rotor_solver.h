#pragma once

#include "emulation/link_model/relay_queues.h"
#include "fabric/topology.h"

namespace heliostat {

// The rates on every rotor link of a fabric, where a link is all the slots from one ToR to another. A link
// takes transit first, then what is for its own end, and last first hops. A relay drops what it cannot pass
// on.
class RotorSolver {
 public:
  // The arguments outlive the solver.
  RotorSolver(const Fabric& fabric, const Topology& topology);

  void set_outages(const Outages& outages);

  // Fills in what the demands get during `span`, and leaves the rest in `left`. Returns a measure of the
  // work.
  std::size_t solve(Demands& demands, Duration span, Excesses& left);
  RelayQueues& queues() { return queues_; }

  // On the link from one ToR to each.
  void transit(TorId from, std::span<ShortRate> rates) const;
  // How much more any one ToR could send, or be sent, before some link might be full.
  [[nodiscard]] float headroom() const { return headroom_; }

 private:
  // The links into a ToR lie together.
  [[nodiscard]] std::size_t at(TorId from, TorId to) const { return to.value * tors_ + from.value; }
  std::span<float> into(std::vector<float>& links, TorId to) const {
    return std::span(links).subspan(to.value * tors_, tors_);
  }

  void send_all(Demands& demands, Excesses& left);
  void find_room();
  void send_direct(TorId src, std::span<PairRates> demands, std::vector<Excess>& left);
  void spray(std::span<Excess> queues);
  void spray_where_links_lead(std::span<Excess> queues);
  [[nodiscard]] float taken_by_statics(TorId src, const Excess& queue) const;
  // How much of a rate finds a relay's slot at hand when it comes.
  [[nodiscard]] float without_waiting(TorId src, TorId dst, float rate) const;
  // Returns whether any link loses bytes.
  bool find_losses(Duration span);

  const Fabric& fabric_;
  const Topology& topology_;
  std::size_t tors_;
  bool all_linked_ = true;

  // For each link.
  std::vector<float> capacity_;
  std::vector<float> transit_;   // The guess.
  std::vector<float> arriving_;  // The transit that follows from it.
  std::vector<float> elastic_;   // The part of that which would wait at its source.
  std::vector<float> errors_;
  std::vector<float> room_;  // What transit leaves. Here the links out of a ToR lie together.
  std::vector<float> loss_;  // A share of the rest.
  RelayQueues queues_;

  IdVector<TorId, bool> lossy_;       // By destination.
  IdVector<TorId, bool> queued_for_;  // Whether a relay may have a queue for it.
  std::span<float> free_;             // Of the links from one ToR.
  std::vector<float> for_statics_;    // Of its queues.
  UplinkTurns turns_;
  float headroom_ = 0;
  std::size_t work_ = 0;
};

}  // namespace heliostat
