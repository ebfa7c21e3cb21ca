// One flow record, as the search for traffic that was recorded twice sees it.
#pragma once

#include "formats/trace_row.h"

namespace heliostat {

inline constexpr Duration kClockSlack = 2s;  // Between exporters, some of which give only whole seconds.
inline constexpr std::uint64_t kUnknownObserver = 0;

// Where packets entered and left an exporter. It keeps a record for each such way of one connection.
struct Crossing {
  std::uint32_t in = 0;  // Each is a hash of the interface, and of whatever else parts packets there.
  std::uint32_t out = 0;

  static Crossing of(std::uint64_t in, std::uint64_t out) {
    return {static_cast<std::uint32_t>(in >> 32U), static_cast<std::uint32_t>(out >> 32U)};
  }
  friend bool operator==(const Crossing&, const Crossing&) = default;
};

struct Sighting {
  std::uint64_t flow = 0;      // A hash of addresses, protocol and ports. Odd if the record has ports.
  std::uint64_t observer = 0;  // An odd hash of the exporter. Even if the record names none.
  TraceRow row;
  // Taken out of the row, as earlier records count them. Negative for what a counter lost by wrapping.
  Bytes repeated;
  std::int64_t sampling_rate = 1;  // By which the row's bytes were multiplied.
  Crossing crossing;
  std::uint32_t chassis = 0;  // A hash of the exporter without its domain, which its line cards share.
  bool exact_start = false;   // Its exporter gives fractions of a second, so a whole start was not rounded.
  std::uint16_t unstated_rate = 1;  // The most by which its exporter's counts may have come multiplied.

  [[nodiscard]] Duration end() const { return row.start + row.duration; }
  [[nodiscard]] bool has_ports() const { return flow % 2 == 1; }
  [[nodiscard]] bool names_exporter() const { return observer % 2 == 1; }
};

// Whether two ends that lie `further` apart may be one instant seen twice, rather than one update and the
// next. `span` is the time that the earlier record added.
constexpr bool end_together(Duration further, Duration span) {
  return further <= std::clamp<Duration>(span / 4, 20ms, kClockSlack);
}

// Whether two counts may be of the same packets, of which one observer missed a few.
constexpr bool alike(Bytes a, Bytes b) { return std::max(a, b) - std::min(a, b) <= std::max(a, b) / 16; }

// A record that can be read in two ways.
struct RecordInDoubt {
  enum class Kind : std::uint8_t {
    kCounters,    // It may or may not count earlier records' bytes again.
    kFall,        // Its counter has wrapped or restarted.
    kScaledFall,  // Likewise, but it may have been multiplied by a sampling rate that is not known.
    kShift,       // It may be another exporter's view of the same packets, by another clock.
    kRepeat,      // It may be a copy.
    kPart,        // It may be another view of the same packets, or of others that took another way.
    kBlend,       // It is of one of several unnamed views, which differ a little and so may be mixed.
    kTangle       // If it is another exporter's, there is no telling which other records are.
  };

  Kind kind;
  TraceRow row;
};

}  // namespace heliostat
