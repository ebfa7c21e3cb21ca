#pragma once

#include "fabric/drain.h"
#include "fabric/fabric.h"

namespace heliostat {

// A ToR that is not installed yet is one that has been drained from the start. So it gets no circuit, relays
// nothing and may be off, and an undrain brings it in.
inline DrainSet absent_tors_of(const Fabric& fabric) {
  DrainSet drains;
  for (const TorRange& range : fabric.absent) {
    for (const TorId tor : range.tors()) drains.parts.push_back({.tor = tor});
  }
  return drains;
}

}  // namespace heliostat
