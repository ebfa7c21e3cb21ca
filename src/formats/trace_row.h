// One row of traffic, and the limits of a trace.
#pragma once

#include <algorithm>
#include <functional>
#include <tuple>

#include "base/ids.h"
#include "base/result.h"
#include "base/server_ends.h"
#include "base/units.h"

namespace heliostat {

inline constexpr Duration kMaxTraceLength = 24h * 366;
inline constexpr Bytes kMaxRowBytes{10'000'000'000'000'000};   // So that its rate fits, even over 1 µs.
inline constexpr Bytes kMaxTraceBytes{std::int64_t{1} << 62};  // So that no sum of a trace's bytes overflows.
inline constexpr std::uint32_t kNoJob = UINT32_MAX;

struct TraceRow {
  Duration start{};
  Duration duration{};  // Zero for a flow that waits at its servers until the ToR has room.
  Bytes bytes;
  std::uint64_t line = 0;  // Where the row stands in its file. Names a flow in results.
  TorId src;
  TorId dst;                   // May be kAllTors. Never `src` in a row that a Trace yields.
  ServerEnds servers;          // Only a flow may name them.
  std::uint32_t job = kNoJob;  // An index into its trace's jobs.

  friend bool operator==(const TraceRow&, const TraceRow&) = default;
};

// The flows of a collective share its line, so each has its number among them in the high bits of its own.
inline constexpr unsigned kLineBits = 39;
constexpr std::uint64_t line_in_file(std::uint64_t line) { return line % (std::uint64_t{1} << kLineBits); }

// One more than the highest ToR that the row names.
constexpr std::size_t tors_named_by(const TraceRow& row) {
  return std::size_t{1} + (row.dst == kAllTors ? row.src : std::max(row.src, row.dst)).value;
}

struct InTimeOrder {
  bool operator()(const TraceRow& a, const TraceRow& b) const {
    return std::tie(a.start, a.line, a.src, a.dst) < std::tie(b.start, b.line, b.src, b.dst);
  }
};

// Takes the rows of a reader or generator, which stops at its first error.
using RowSink = std::function<Result<>(const TraceRow&)>;

// Sums over the rows of a trace, which hold it to its limits.
struct TraceTotals {
  std::uint64_t rows = 0;
  Bytes bytes;
  Bytes local_bytes;  // Of rows whose source is their destination, which are in no other figure.
  Duration length{};
  std::size_t tors = 0;  // One more than the highest ToR named.
  bool names_servers = false;

  // Whether the row puts any bytes into the fabric. An error names the cause only.
  Result<bool> add(const TraceRow& row);
};

}  // namespace heliostat
