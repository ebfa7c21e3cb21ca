#include "experiment/trace/import/timeline.h"

namespace heliostat {

void Stretch::add(const TraceRow& row) {
  if (records == 0 || InTimeOrder()(row, first)) first = row;
  if (records == 0 || row.line < first_in_file.line) first_in_file = row;
  last_start = std::max(last_start, row.start);
  end = std::max(end, row.start + row.duration);
  ++records;
  bytes += row.bytes;
  grain.add(row);
}

void Stretch::merge(const Stretch& later) {
  if (later.first_in_file.line < first_in_file.line) first_in_file = later.first_in_file;
  last_start = later.last_start;
  end = std::max(end, later.end);
  records += later.records;
  bytes += later.bytes;
  grain.merge(later.grain);
}

std::vector<Stretch> Timeline::stretches(Duration gap) const {
  std::vector<Stretch> found;
  for (const auto& [index, slot] : slots_) {
    if (found.empty() || slot.first.start - found.back().end > gap) {
      found.push_back(slot);
    } else {
      found.back().merge(slot);
    }
  }
  return found;
}

const Stretch& main_stretch(const std::vector<Stretch>& stretches) {
  // A clock that has stopped gives any number of records one start.
  return *std::ranges::max_element(stretches, {}, [](const Stretch& stretch) {
    return std::tuple(stretch.last_start > stretch.first.start ? stretch.records : 1, stretch.records,
                      stretch.bytes);
  });
}

std::string rough_length(Duration length) {
  const double minutes = in_ms(length) / 60'000;
  if (length < 2h) return fmt::format("{:.1f} minutes", minutes);
  return length < 48h ? fmt::format("{:.1f} hours", minutes / 60)
                      : fmt::format("{:.1f} days", minutes / 1440);
}

}  // namespace heliostat
