#include "formats/trace_row.h"

#include <algorithm>

namespace heliostat {

Result<bool> TraceTotals::add(const TraceRow& row) {
  if (row.start + row.duration > kMaxTraceLength) {
    return bad_input(
        "the row ends more than {} days into the trace; times count from its start, not from 1970",
        kMaxTraceLength / 24h);
  }
  if (row.bytes > kMaxRowBytes) return bad_input("a row may hold at most {} bytes", kMaxRowBytes.value);
  if (bytes + local_bytes + row.bytes > kMaxTraceBytes) {
    return bad_input("the trace holds more than {} bytes, which is the limit", kMaxTraceBytes.value);
  }
  if (row.src == row.dst || row.bytes == Bytes(0)) {
    local_bytes += row.bytes;
    return false;
  }
  ++rows;
  names_servers |= row.servers.named();
  bytes += row.bytes;
  length = std::max(length, row.start + row.duration);
  tors = std::max(tors, tors_named_by(row));
  return true;
}

}  // namespace heliostat
