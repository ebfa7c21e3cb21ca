// What a fabric costs to buy and to run, by the prices in its file.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "fabric/fabric.h"

namespace heliostat {

// The uplinks of one class's racks, to spines of every kind and to the packet network.
struct ClassCost {
  std::int64_t uplinks = 0;
  std::optional<double> price;
  std::optional<double> watts;
};

struct FabricCost {
  EnumArray<PortKind, std::int64_t> ports;
  // Each is empty if the file gives no such figure for any port that the fabric has.
  std::optional<double> price;
  std::optional<double> watts;
  // A warning for each kind of port that counts as free although others have a price.
  std::vector<std::string> warnings;
};

FabricCost cost_of(const Fabric& fabric);
ClassCost cost_of(const Fabric& fabric, const RackClass& racks);

}  // namespace heliostat
