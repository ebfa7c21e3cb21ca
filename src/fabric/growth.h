// What a running fabric may grow into: more ToRs, more demand-aware spines and more fibres. Everything that
// it has keeps its number, so every stored circuit, pin and drain keeps its meaning.
#pragma once

#include "base/result.h"
#include "fabric/fabric.h"
#include "fabric/layout.h"

namespace heliostat {

inline bool is_larger(const Fabric& next, const Fabric& present) {
  return next.tors > present.tors || next.demand_aware.spines > present.demand_aware.spines;
}

// Whether `next` is a growth of `present`. Fails if it is larger, but moves a fibre or changes a rack's
// speed. False for any other edit, such as one that takes something away.
Result<bool> check_growth(const Fabric& present, const Fabric& next);

// The same static, rotor and packet paths, beside so many demand-aware spines of one device each.
Fabric without_cabling(Fabric fabric, std::size_t demand_aware_spines);

// A real ToR runs its own agent, so it comes with a new host. Any other ToRs are dealt out anew.
inline Layout grown_layout(Layout layout, bool real_tors, std::size_t tors) {
  if (real_tors && layout.hosts == layout.tors) layout.hosts = tors;
  layout.tors = tors;
  return layout;
}

}  // namespace heliostat
