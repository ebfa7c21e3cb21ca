// Lists of ranges in a fabric file, such as [[0, 31], [64, 64]]. Each has its first and its last number.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "fabric/toml_file.h"
#include "fabric/tor_range.h"

namespace heliostat {

using RangeEnds = std::array<std::size_t, 2>;

// Sorted, with every number below `end`. `noun` says what is numbered, for errors. Empty if ranges overlap.
std::vector<RangeEnds> read_ranges(const TomlValue& list, std::string_view noun, std::size_t end);
std::vector<TorRange> read_tor_ranges(const TomlValue& list, std::size_t tors);

// As fmt and JSON write these, they are such a list again.
std::vector<RangeEnds> ends_of(std::span<const TorRange> ranges);

}  // namespace heliostat
