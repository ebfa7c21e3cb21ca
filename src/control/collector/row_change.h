#pragma once

#include "fabric/demand.h"
#include "fabric/fabric.h"

namespace heliostat {

enum class RowChange : std::uint8_t {
  kNone,
  kMinor,  // Light pairs have changed. That matters only where the rotors are nearly full.
  kMajor,  // A plan could change on any fabric.
};

RowChange compare_rows(const Fabric& fabric, const RowView& before, const RowView& after);

}  // namespace heliostat
