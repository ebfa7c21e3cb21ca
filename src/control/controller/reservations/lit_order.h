// Looks for a way to rearrange a job in which every new circuit is lit before its old one goes.
#pragma once

#include "control/controller/requests/fibre_count.h"

namespace heliostat {

// What is left of one turn's share of a search. A unit is one look at a spine, or about 10 ns.
using SearchWork = std::int64_t;

// Its circuits name each duplex link once.
struct LitOrderTask {
  std::vector<Circuit> movable;  // Each moves at most once.
  std::vector<Circuit> leaving;  // Those of them that must.
  // What a new circuit would cost others. Empty if the job cannot have it.
  std::function<std::optional<Rate>(const Circuit&)> price;
};

// Returns what `movable` becomes. `taken` holds those and all fixed circuits, and is left as it was. The
// search gives up after a few milliseconds, so for a large job it can miss an order that exists.
std::optional<std::vector<Circuit>> find_lit_order(const Site& site, FibreCount& taken,
                                                   const LitOrderTask& task, SearchWork& work);

}  // namespace heliostat
