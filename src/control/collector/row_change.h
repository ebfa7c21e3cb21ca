#pragma once

#include "fabric/demand.h"
#include "fabric/fabric.h"

namespace heliostat {

enum class RowChange : std::uint8_t {
  kNone,
  kMinor,  // Light pairs or spread traffic have changed. That matters only where the rotors are nearly full.
  kMajor,  // A plan could change on any fabric.
};

RowChange compare_rows(const Fabric& fabric, const RowView& before, const RowView& after);
// By enough to matter to a drain, which fills the other spines for good.
bool rates_differ(const Fabric& fabric, const RowView& before, const RowView& after);

}  // namespace heliostat
