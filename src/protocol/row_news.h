// Whether a ToR's row differs from an earlier one by enough to be worth sending on.
#pragma once

#include "fabric/demand.h"
#include "fabric/fabric.h"

namespace heliostat {

// Every row is passed on this often, news or not, which mends whatever a reordering between collectors broke.
inline constexpr Duration kRefreshEvery = 1s;
// A minor change waits this long after the row was last passed on, as a major one will often take it along.
inline constexpr int kPeriodsPerMinorChange = 8;

enum class RowChange : std::uint8_t {
  kNone,
  kMinor,  // Light pairs or spread traffic have changed. That matters only where the rotors are nearly full.
  kMajor,  // A plan could change on any fabric.
};

RowChange compare_rows(const Fabric& fabric, const RowView& before, const RowView& after);
// Whether the state of the ToR's buffer alone makes the change a major one.
bool queues_differ(const Fabric& fabric, const RowView& before, const RowView& after);
// By enough to matter to a drain, which fills the other spines for good.
bool rates_differ(const Fabric& fabric, const RowView& before, const RowView& after);

}  // namespace heliostat
