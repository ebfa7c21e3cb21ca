// One exporter's records of one connection, where they overlap in time.
//
// The rule: a record that covers earlier ones adds only what they have not counted, in the time that they
// have not covered. Exporters send such records as running totals, as increments that all bear the
// connection's first start, as a total after the last update, or once for each interface that the packets
// crossed.
#pragma once

#include <span>

#include "experiment/trace/import/import.h"

namespace heliostat {

inline constexpr Duration kClockSlack = 2s;  // Between exporters, some of which give only whole seconds.
inline constexpr std::uint64_t kUnknownObserver = 0;

struct Sighting {
  std::uint64_t flow = 0;      // A hash of addresses, protocol and ports. Odd if the record has ports.
  std::uint64_t observer = 0;  // An odd hash of the exporter, or kUnknownObserver.
  TraceRow row;
  Bytes repeated;  // Taken out of the row, as earlier records count them.

  [[nodiscard]] Duration end() const { return row.start + row.duration; }
};

// What was found in reading the records as totals.
struct Overlaps {
  bool counts_fell = false;  // A record reached further with no more bytes, so they are not.
  std::optional<std::uint64_t> doubtful_line;  // Of a record that could be an increment as well.
};

// Applies the rule to records that are in order of end, and then of duration.
Overlaps remove_overlaps(std::span<Sighting> records, Counters counters);

}  // namespace heliostat
