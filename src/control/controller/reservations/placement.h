#pragma once

#include <set>

#include "base/random.h"
#include "control/controller/live/demand_table.h"
#include "control/controller/live/switch_links.h"
#include "control/controller/requests/fibre_count.h"

namespace heliostat {

// What a leader knows of the fabric. The references outlive all that is given this.
struct LeaderView {
  const Site& site;
  const CommittedState& state;
  const DemandTable& demand;
  const SwitchLinks& switches;
};

// Chooses spines for circuits that must all be had at once.
//
// Each takes the free spine on which it displaces the least. One that finds none free takes a spine from an
// earlier one, which then looks for another, and may not go straight back. On ideal one-way switches that
// walk is the alternating path of edge colouring. Its random choices also get it round odd cycles and full
// bundles.
class Placement {
 public:
  // On a duplex fabric, it stands for both directions.
  using Link = std::pair<TorId, TorId>;

  // Nothing in `fixed` is displaced. Any reservation that it lacks may be, but other than `own` only as a
  // last resort.
  Placement(const LeaderView& view, DrainSet drains, FibreCount fixed, const Reservation* own = nullptr);

  // Sorted, and with both halves of each link. They are fixed from then on. A failure changes nothing.
  Checked<std::vector<Circuit>> place(std::span<const Link> links);

 private:
  [[nodiscard]] bool is_open(const Circuit& circuit) const;
  [[nodiscard]] Checked<> check_ports(std::span<const Link> links) const;
  [[nodiscard]] std::int64_t cost(const Circuit& circuit) const;
  [[nodiscard]] std::optional<Circuit> cheapest_free(Link link) const;
  Circuit choose_taken(const Circuit& from, std::size_t links);
  void put(const Circuit& circuit, std::vector<Circuit>& evicted);

  LeaderView view_;
  bool duplex_;
  DrainSet drains_;
  FibreCount fixed_;
  FibreCount all_;                       // With those placed so far.
  std::set<const Reservation*> ending_;  // Those that have lost a port already.
  Random random_{1};
  std::size_t steps_ = 0;
};

}  // namespace heliostat
