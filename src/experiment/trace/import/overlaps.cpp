#include "experiment/trace/import/overlaps.h"

#include <boost/container/small_vector.hpp>

namespace heliostat {
namespace {

// Time that earlier records cover, and the bytes that they count in it.
struct Counted {
  Duration start;
  Duration end;
  Bytes bytes;
  Bytes stated;  // By the last record of it. As a total, that is less than `bytes` once its counter has
                 // wrapped.
  std::size_t records = 1;
};

using CountedSoFar = boost::container::small_vector<Counted, 8>;

// Removes and sums what lies within a record that begins at `start` and ends after all of it.
std::optional<Counted> take_covered(CountedSoFar& counted, Duration start) {
  std::optional<Counted> sum;
  for (; !counted.empty() && counted.back().start >= start; counted.pop_back()) {
    const Counted& last = counted.back();
    sum = sum ? Counted{last.start, sum->end, sum->bytes + last.bytes, sum->stated + last.stated,
                        sum->records + last.records}
              : last;
  }
  return sum;
}

// Where starts are rounded down to whole seconds, short records that follow one another seem to overlap.
bool may_only_seem_to_overlap(const Sighting& record, const Counted& covered) {
  const bool adds_up =
      record.row.bytes == covered.bytes && (covered.records > 1 || record.end() == covered.end);
  return record.row.start % 1s == 0s && covered.end - covered.start < 1s && !adds_up;
}

}  // namespace

bool remove_overlaps(std::span<Sighting> records, Counters counters, Overlaps& found) {
  bool counters_mattered = false;
  CountedSoFar counted;
  for (Sighting& record : records) {
    TraceRow& row = record.row;
    // Two samples of a flow, or two connections whose ports are not given, can be alike by chance.
    if (record.flow % 2 == 0 || row.duration == 0s) continue;
    const std::optional<Counted> covered = take_covered(counted, row.start);
    Counted whole{row.start, record.end(), row.bytes, row.bytes};
    if (covered && !may_only_seem_to_overlap(record, *covered)) {
      const Duration further = record.end() - covered->end;
      const bool extends = row.start == covered->start && further > 0s;
      if (row.bytes == covered->bytes && further <= kClockSlack) {
        record.repeated = covered->bytes;
      } else if (row.bytes >= covered->stated) {
        if (counters == Counters::kTotals) record.repeated = covered->stated;
        found.rises += row.bytes > covered->stated ? 1 : 0;
        found.note(row);
        counters_mattered = true;
      } else if (extends) {
        ++found.falls;
      }
      row.bytes -= record.repeated;
      if (extends) std::tie(row.start, row.duration) = std::pair(covered->end, further);
    } else if (covered) {
      whole.stated += covered->stated;
    }
    if (covered)
      std::tie(whole.bytes, whole.records) = std::pair(covered->bytes + row.bytes, covered->records + 1);
    counted.push_back(whole);
  }
  return counters_mattered;
}

}  // namespace heliostat
