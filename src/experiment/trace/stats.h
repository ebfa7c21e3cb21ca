// What a trace asks of a fabric: its load, its skew, and how long its hot spots live.
#pragma once

#include "formats/trace.h"

namespace heliostat {

// A pair is due one circuit for each link's worth of its rate, rounded to nearest, and is hot while it is due
// any. Flows without a duration have no rate of their own, so they count toward load and skew only.
struct HotSpotStats {
  static constexpr Duration kLasting = 50ms;

  std::uint64_t count = 0;
  std::uint64_t lasting = 0;  // Those that live for kLasting or more.
  Duration life_p10{};        // Lives are rounded down to three digits.
  Duration life_p50{};
  Duration life_p90{};
  double bytes = 0;            // Sent by pairs while hot.
  double circuit_seconds = 0;  // Circuits due, summed over time.
  std::int64_t circuits_falling_due = 0;
  std::int64_t most_circuits_at_a_tor = 0;  // At one time, in one direction.
};

struct TorLoad {
  TorId tor;
  Bytes bytes;
};

struct TraceStats {
  static constexpr std::size_t kTopDestinations = 16;

  std::uint64_t flows = 0;  // Rows without a duration.
  Bytes flow_bytes;
  Bytes spread_bytes;  // To `*`.
  TorLoad busiest_sender;
  TorLoad busiest_receiver;
  Bytes top_tenth_bytes;         // Sent by the busiest tenth of the ToRs.
  std::uint64_t pairs = 0;       // That rows name.
  Bytes top_destinations_bytes;  // To each sender's kTopDestinations busiest named destinations.
  HotSpotStats hot_spots;
};

// `tors` is at least 2 and covers the trace. Memory does not grow with the trace's length.
TraceStats measure_trace(const Trace& trace, std::size_t tors, Rate link);
HotSpotStats measure_hot_spots(const Trace& trace, std::size_t tors, Rate link);

}  // namespace heliostat
