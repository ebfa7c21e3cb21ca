// One exporter's records of one connection, where they overlap in time.
//
// The rule: a record that covers earlier ones adds only what they have not counted, in the time that they
// have not covered. Exporters send such records as running totals, as increments that all bear the
// connection's first start, as a total after the last update, or once for each interface that the packets
// crossed. Exporters that go unnamed and agree on a start look like one that sends each update twice.
#pragma once

#include <span>

#include "experiment/trace/import/import.h"
#include "experiment/trace/import/sighting.h"

namespace heliostat {

// How an exporter's counts compare with those that they cover.
struct Overlaps {
  std::uint64_t rises = 0;
  std::uint64_t falls = 0;
  bool fell_twice_running = false;  // And by less than a counter that wraps.
  std::optional<TraceRow> first;  // In the file, of those whose reading depends on what the exporter counts.

  void note(const TraceRow& row) {
    if (!first || row.line < first->line) first = row;
  }
  // Increments fall about as often as they rise. A total falls only if its counter wraps or starts again.
  [[nodiscard]] bool show_increments() const { return fell_twice_running && 2 * falls >= rises; }
};

struct OverlapOutcome {
  bool counters_mattered = false;
  std::optional<RecordInDoubt> doubt;  // The first that the options do not settle.
};

// Applies the rule to records that are in order of end, duration and bytes, and adds to `found`.
// `counters` stands in for the option, which may be absent.
OverlapOutcome remove_overlaps(std::span<Sighting> records, Counters counters, const ImportOptions& options,
                               Overlaps& found);

}  // namespace heliostat
