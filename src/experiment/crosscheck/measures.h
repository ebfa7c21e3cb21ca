// What the two engines are compared on, taken from a results folder or from the packet engine.
#pragma once

#include <filesystem>
#include <vector>

#include "emulation/packet/engine.h"

namespace heliostat::packet {

struct Measures {
  EnumArray<Path, Bytes> delivered;
  Bytes dropped;
  Bytes peak_buffer;
  double mean_queueing_us = 0;
  std::vector<std::int64_t> large_flows_us;  // Completion times of the finished flows over 1 MB.

  [[nodiscard]] Bytes on_rotors() const {
    return delivered[Path::kRotorDirect] + delivered[Path::kRotorRelayed];
  }
  [[nodiscard]] Bytes all_delivered() const { return total(delivered); }
};

Measures measures_of(const Outcome& outcome);

// Refuses the results of another trace, and of a run with faults, which the packet engine does not model.
Result<Measures> read_measures(const std::filesystem::path& results, const Trace& trace);
Result<std::vector<LitCircuit>> read_circuits(const std::filesystem::path& results, const Fabric& fabric);

}  // namespace heliostat::packet
