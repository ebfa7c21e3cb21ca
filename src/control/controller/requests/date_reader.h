#pragma once

#include <functional>

#include "base/units.h"

namespace heliostat {

// The machine's present date, for a time that a person gives or reads, or that must outlast the process.
// Spans and deadlines go by the node's own clock, which does not follow the date when that is set.
class DateReader {
 public:
  DateReader() = default;
  // As Boot::date.
  explicit DateReader(std::function<Time()> read) : read_(std::move(read)) {}

  // `now` is by the node's own clock.
  Time operator()(Time now) const { return read_ ? read_() : now; }

 private:
  std::function<Time()> read_;
};

}  // namespace heliostat
