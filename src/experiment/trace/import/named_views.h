// Signs that named exporters did not each see all of a connection, or not by one clock.
//
// One connection can show either by chance, so an import weighs the bytes in doubt against the whole file's.
#pragma once

#include <optional>
#include <vector>

#include "experiment/trace/import/accounts.h"

namespace heliostat {

struct BytesInDoubt {
  Bytes bytes;
  std::optional<TraceRow> first;  // In the file.

  void add(Bytes more, const TraceRow& row) {
    bytes = std::min(bytes + more, kMaxTraceBytes);
    if (more > Bytes() && (!first || row.line < first->line)) first = row;
  }
};

// All that one exporter recorded of one connection.
struct NamedView {
  std::uint64_t observer = 0;
  TraceRow row;   // It spans the records, and sums their bytes.
  Bytes counted;  // Of those, the ones that were kept.

  void add(const Sighting& record, bool counts);
};

// nfdump multiplies an exporter's counts by a sampling rate that it does not print, but which divides them
// all.
class UnstatedRate {
 public:
  void add(Bytes count);
  // 1 if the counts show no sampling.
  [[nodiscard]] std::uint16_t highest() const;

 private:
  std::int64_t divisor_ = 0;
  Bytes least_ = kMaxTraceBytes;
  Bytes most_;
};

// A record of an exporter that counted much less than the fullest over the same time, as if the connection
// was sprayed over them. Null if there is none, or if such parts add up to the fullest.
const Sighting* sprayed_part(const Accounts& accounts);

// Finds traffic that counted twice, because two exporters gave it times too far apart to pass for copies.
class ShiftedViews {
 public:
  // Each connection's records come together.
  void add(const Sighting& record, bool counts);
  BytesInDoubt finish();

 private:
  void end_connection();

  std::uint64_t flow_ = 0;
  std::vector<NamedView> views_;
  BytesInDoubt doubled_;
};

}  // namespace heliostat
