// When a recording's records start, so that those from a wrong clock can be told from the rest.
#pragma once

#include <map>

#include "experiment/trace/import/time_grain.h"

namespace heliostat {

// Records with no long silence between them.
struct Stretch {
  TraceRow first;          // In time.
  TraceRow first_in_file;  // The one with the lowest line number.
  Duration last_start{};
  Duration end{};
  std::uint64_t records = 0;
  Bytes bytes;
  TimeGrain grain;

  void add(const TraceRow& row);
  void merge(const Stretch& later);
  [[nodiscard]] bool holds(const TraceRow& row) const {
    return row.start >= first.start && row.start <= last_start;
  }
};

// Takes rows in any order, and keeps one summary for each ten minutes in which a row starts.
class Timeline {
 public:
  static constexpr Duration kResolution = std::chrono::minutes(10);

  void add(const TraceRow& row) { slots_[row.start / kResolution].add(row); }
  // In time order, parted by every silence longer than `gap`, which is at least kResolution.
  [[nodiscard]] std::vector<Stretch> stretches(Duration gap) const;

 private:
  std::map<std::int64_t, Stretch> slots_;
};

// The stretch that is the recording proper. There must be at least one.
const Stretch& main_stretch(const std::vector<Stretch>& stretches);

// Such as "49.7 days" or "60.0 minutes".
std::string rough_length(Duration length);

}  // namespace heliostat
