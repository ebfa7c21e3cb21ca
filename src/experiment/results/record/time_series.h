#pragma once

#include <vector>

#include "experiment/results/record/byte_totals.h"
#include "experiment/results/summary.h"

namespace heliostat {

// Says when to take samples. A long run gets a longer interval rather than more of them.
class SampleClock {
 public:
  // One sample falls on `also_at`, whatever the interval is by then.
  explicit SampleClock(Duration interval, Duration also_at = 0s) : interval_(interval), also_at_(also_at) {}

  [[nodiscard]] Duration next_at() const { return next_at_; }
  void sampled(Duration at);

 private:
  Duration interval_;
  Duration also_at_;
  Duration next_at_{};
  std::size_t kept_ = 0;  // By the series.
};

// The state of the fabric over time. It drops every other sample whenever the clock's interval doubles.
class TimeSeries {
 public:
  struct Sample {
    Duration at{};
    ByteTotals bytes;  // So far. The series fills in all but the drops.
    Duration dark{};   // So far, summed over all circuits. The series fills it in.
    std::int64_t lit_circuits = 0;
    Bytes buffered;
    Bytes fullest_buffer;  // The most seen since the sample before.
  };

  void add(Sample sample);
  // It takes the place of the one before if that is under `least_span` earlier.
  void add_last(Sample sample, Duration least_span);
  // A port was dark in that span.
  void add_dark(Duration from, Duration until);
  // These bytes were accepted and delivered evenly over that span.
  void add_moved(const ByteTotals& bytes, Duration from, Duration until);
  // Drops that the next sample will include happened evenly over that span, as far as is known.
  void spread_drops(const EnumArray<DropCause, Bytes>& drops, Duration from, Duration until) {
    spread({.dropped = drops}, from, until);
  }

  // Columns by name, with a value for each interval between two samples.
  [[nodiscard]] Json columns() const;

 private:
  void spread(const ByteTotals& bytes, Duration from, Duration until);

  std::vector<Sample> samples_;
  ByteTotals moved_;
  Duration dark_{};
};

// `columns` is an object of arrays of numbers, all of one length.
std::string to_csv(const Json& columns);

}  // namespace heliostat
