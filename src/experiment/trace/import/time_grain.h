// Judges whether flow records are fine enough in time to say anything about a 10 ms control loop.
#pragma once

#include <string>
#include <vector>

#include "formats/trace_row.h"

namespace heliostat {

class TimeGrain {
 public:
  static constexpr Duration kLoop = 10ms;

  // The row's start is on the recording's own clock.
  void add(const TraceRow& row);
  void merge(const TimeGrain& other);

  // How long a record with no duration is taken to last.
  [[nodiscard]] Duration instant() const { return std::max(tick_, kLoop); }
  // Why the recording is too coarse. Empty if it is not.
  [[nodiscard]] std::vector<std::string> warnings() const;

 private:
  Duration tick_ = 1s;  // The largest power of ten, up to a second, that divides every start.
  double bytes_ = 0;
  double averaged_bytes_ = 0;  // In records so long that a hot spot could come and go within one.
  double instant_bytes_ = 0;   // In records with no duration, such as sampled packets.
};

}  // namespace heliostat
