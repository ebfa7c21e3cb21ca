// Reads and writes a cabling as CSV, with a row for each fibre in the direction of its light:
//
//   spine,from,from_port,to,to_port
//   48,tor:17,,device:3,1
#pragma once

#include <span>
#include <string>

#include "fabric/fabric.h"
#include "formats/text/line_reader.h"

namespace heliostat {

inline constexpr std::size_t kMaxFibres = 2'000'000;
inline constexpr std::string_view kCablingHeader = "spine,from,from_port,to,to_port\n";

// The fibres, sorted. Refuses, by line, whatever the fabric's spines could not be built from. `fabric` gives
// the ToRs, the spines and the ports of a device.
Result<std::vector<Fibre>> read_fibres(LineReader lines, const Fabric& fabric);

// The rows that go under kCablingHeader.
std::string fibre_rows(std::span<const Fibre> fibres);

}  // namespace heliostat
