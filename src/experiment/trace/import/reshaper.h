// Cuts, speeds up, scales and tiles a recording's rows on their way into a trace.
#pragma once

#include "experiment/trace/import/intake.h"
#include "formats/scaling.h"
#include "formats/trace_file.h"

namespace heliostat {

class Reshaper {
 public:
  // `origin` is the time in the recording from which the cut counts.
  Reshaper(ImportIntake& intake, Duration origin, TraceWriter& writer);

  // Rows come in time order. Errors about bad input name the row's line.
  Result<> add(const TraceRow& row);

 private:
  // The part of the row inside the cut, counted from the cut's start. It may have no bytes.
  [[nodiscard]] TraceRow cut(TraceRow row) const;
  [[nodiscard]] Result<Duration> sped_up(Duration time) const;
  Result<> write(TraceRow row);
  Result<> write_for_each_pair(const TraceRow& row);
  Result<> write_in_each_tile(TraceRow row);

  ImportIntake& intake_;
  const Reshaping& reshaping_;
  Duration origin_;
  TraceWriter& writer_;
  ByteScaler scaler_;
  std::size_t rows_for_pairs_ = 0;
};

}  // namespace heliostat
