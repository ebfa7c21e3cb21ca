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
  explicit DateReader(std::function<Time()> read) {
    if (read) read_ = [read = std::move(read)](Time /*now*/) { return read(); };
  }
  // For a date that is worked out from the node's clock.
  explicit DateReader(std::function<Time(Time)> read) : read_(std::move(read)) {}

  // `now` is by the node's own clock.
  Time operator()(Time now) const { return read_ ? read_(now) : now; }

 private:
  std::function<Time(Time)> read_;
};

}  // namespace heliostat
