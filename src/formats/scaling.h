// More or less of the same traffic.
#pragma once

#include "formats/trace.h"

namespace heliostat {

// Multiplies the bytes of one row after another. What it rounds off one row goes to the next.
class ByteScaler {
 public:
  explicit ByteScaler(double scale) : scale_(scale) {}

  // Empty if the result is more than a row may have.
  std::optional<Bytes> scaled(Bytes bytes);
  // The same for a row's bytes, with an error that names its line.
  Result<Bytes> bytes_of(const TraceRow& row);

 private:
  double scale_;
  double owed_ = 0;
};

// The trace with `scale` times the bytes, for a fabric of `tors`.
Result<Trace> scaled(const Trace& trace, double scale, std::size_t tors);

}  // namespace heliostat
