#include "fabric/range_list.h"

#include <algorithm>

namespace heliostat {

std::vector<RangeEnds> read_ranges(const TomlValue& list, std::string_view noun, std::size_t end) {
  std::vector<RangeEnds> ranges;
  for (const TomlValue& item : list.items()) {
    const std::vector<TomlValue> ends = item.is_list() ? item.items() : std::vector<TomlValue>();
    if (ends.size() != 2) {
      item.reject(fmt::format("a range is its first and last {}, as in [[12, 15]]", noun));
      return {};
    }
    std::size_t first = 0;
    std::size_t last = 0;
    ends[0].read(first, 0, end - 1);
    ends[1].read(last = first, first, end - 1);
    ranges.push_back({first, last});
  }
  std::ranges::sort(ranges);
  const auto overlap =
      std::ranges::adjacent_find(ranges, [](RangeEnds one, RangeEnds next) { return next[0] <= one[1]; });
  if (overlap == ranges.end()) return ranges;
  list.reject(fmt::format("{} {} is in two ranges", noun, overlap[1][0]));
  return {};
}

std::vector<TorRange> read_tor_ranges(const TomlValue& list, std::size_t tors) {
  std::vector<TorRange> ranges;
  for (const auto& [first, last] : read_ranges(list, "ToR", tors))
    ranges.push_back({TorId(first), TorId(last)});
  return ranges;
}

std::vector<RangeEnds> ends_of(std::span<const TorRange> ranges) {
  std::vector<RangeEnds> ends;
  for (const auto& [first, last] : ranges) ends.push_back({first.value, last.value});
  return ends;
}

}  // namespace heliostat
