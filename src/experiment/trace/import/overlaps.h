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

// Copies of one count end within kClockSlack of each other. This tells whether a record is instead one of a
// longer row of frequent updates, with one start. Its neighbours in `all` are in order of end.
bool is_frequent_update(std::span<const Sighting> all, std::size_t index);

// How records' counts compare with those that they cover.
struct Overlaps {
  std::uint64_t rises = 0;
  std::uint64_t falls = 0;
  std::optional<TraceRow> first;  // In the file, of those whose reading depends on what the exporter counts.

  void note(const TraceRow& row) {
    if (!first || row.line < first->line) first = row;
  }
  // Increments fall about as often as they rise. A total falls only if its counter wraps or starts again.
  [[nodiscard]] bool show_increments() const { return falls > 0 && 2 * falls >= rises; }
};

// Applies the rule to records that are in order of end, and then of duration. Adds to `found`, and returns
// whether `counters` made a difference.
bool remove_overlaps(std::span<Sighting> records, Counters counters, Overlaps& found);

}  // namespace heliostat
