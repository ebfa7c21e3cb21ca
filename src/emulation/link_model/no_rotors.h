#pragma once

#include "emulation/link_model/rotor_solver.h"

namespace heliostat {

// Stands in the rotors' place in a fabric whose only always-on path is its packet network. It carries nothing
// itself. It keeps running sums of the streams from each ToR, to each ToR and through the core, and from
// those it picks the few sources that the packet solver must look at one by one.
//
// A source is left out if it is sure to get all that it offers, and circuits have no reason to take any of
// it. While the core has room for one more ToR's whole link, that holds up to the source's own link.
// Otherwise it holds up to an even share of the core, since the core is shared max-min fairly.
class NoRotors final : public RotorSolver {
 public:
  // The fabric outlives the solver.
  explicit NoRotors(const Fabric& fabric);

  [[nodiscard]] bool exact() const override { return false; }
  void set_outages(const Outages& outages) override;
  [[nodiscard]] bool far_from_full() const override;
  [[nodiscard]] bool has_drifted() const override { return false; }
  std::size_t solve(Demands& demands, Duration span, Detailed& detailed, Excesses& left) override;

 private:
  // The ToRs whose links have one speed.
  struct Group {
    float link = 0;
    // The most that any of them had in the last solution, or has risen to since.
    float most_from = 0;
    float most_to = 0;
  };

  void note_offer(TorId src, TorId dst, bool elastic, float from, float to) override;
  [[nodiscard]] Group& group_of(TorId tor) { return groups_[group_numbers_[tor]]; }
  [[nodiscard]] bool core_has_room() const;
  // The most that a source may offer and be left out, and whether some source offers more.
  [[nodiscard]] float sure_rate(const Group& group) const;
  [[nodiscard]] bool any_source_unsure() const;
  // The most that a receiver may be sent by name before circuits should relieve it, and whether one is.
  [[nodiscard]] float room_at_receiver(const Group& group) const;
  [[nodiscard]] bool any_receiver_full() const;

  const Fabric& fabric_;
  double core_;
  float sure_share_;
  float fastest_link_;
  bool any_down_ = false;  // The sums then count streams that are not sent, so no source is left out.
  // They are doubles, so that what is added can be taken away again.
  IdVector<TorId, double> streams_from_;
  double all_streams_ = 0;
  std::vector<Group> groups_;
  IdVector<TorId, std::uint8_t> group_numbers_;
  bool flows_changed_ = false;  // Since the last solution.
};

}  // namespace heliostat
