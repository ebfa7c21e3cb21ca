#pragma once

#include "formats/trace_row.h"

namespace heliostat {

// In bits a second. A Rate is too coarse to add up over very many slow rows.
using FineRate = __int128;

constexpr std::int64_t fine_rate(Rate rate) { return rate.value * 1'000'000; }

// Of a row that has a duration. It is rounded up, so that rows which together just reach a rate are seen to.
constexpr FineRate fine_rate(const TraceRow& row) {
  return ((FineRate{row.bytes.value} * 8 * Duration(1s).count()) + row.duration.count() - 1) /
         row.duration.count();
}

}  // namespace heliostat
