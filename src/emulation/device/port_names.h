#pragma once

#include <optional>
#include <string>

#include "fabric/circuit.h"
#include "fabric/fabric.h"

namespace heliostat {

// The ports of an emulated device. Input n is "nA" and output n is "nB". TorId(0) stands for the first of
// each.
struct PortNames {
  std::size_t count = 0;
  std::size_t first = 1;

  // Enough for any device of the fabric.
  static PortNames for_fabric(const Fabric& fabric);

  [[nodiscard]] std::size_t number(TorId port) const { return port.value + first; }
  [[nodiscard]] std::size_t last() const { return first + count - 1; }
  [[nodiscard]] std::string name(SwitchPort port) const {
    return std::to_string(number(port.tor)) + (port.receives ? 'B' : 'A');
  }
  [[nodiscard]] std::optional<SwitchPort> parse(std::string_view text) const;
};

}  // namespace heliostat
