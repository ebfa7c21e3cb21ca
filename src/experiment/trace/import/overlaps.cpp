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

bool is_frequent_update(std::span<const Sighting> all, std::size_t index) {
  constexpr Duration kShortestUpdate = 500ms;  // Exporters' timers count whole seconds.
  const auto updates = [&](std::size_t later) {
    const Duration further = all[later].end() - all[later - 1].end();
    return all[later].row.start == all[later - 1].row.start && further >= kShortestUpdate &&
           further <= kClockSlack;
  };
  std::size_t first = index;
  std::size_t last = index;
  const auto outlasts_slack = [&] { return all[last].end() - all[first].end() > kClockSlack; };
  while (!outlasts_slack() && first > 0 && updates(first)) --first;
  while (!outlasts_slack() && last + 1 < all.size() && updates(last + 1)) ++last;
  return first < index && outlasts_slack();
}

bool remove_overlaps(std::span<Sighting> records, Counters counters, Overlaps& found) {
  bool counters_mattered = false;
  CountedSoFar counted;
  const boost::container::small_vector<Sighting, 8> as_given(records.begin(), records.end());
  for (std::size_t index = 0; index < records.size(); ++index) {
    Sighting& record = records[index];
    TraceRow& row = record.row;
    // Two samples of a flow, or two connections whose ports are not given, can be alike by chance.
    if (record.flow % 2 == 0 || row.duration == 0s) continue;
    const std::optional<Counted> covered = take_covered(counted, row.start);
    Counted whole{row.start, record.end(), row.bytes, row.bytes};
    if (covered && !may_only_seem_to_overlap(record, *covered)) {
      const Duration further = record.end() - covered->end;
      const bool extends = row.start == covered->start && further > 0s;
      if (row.bytes == covered->bytes && further <= kClockSlack &&
          !is_frequent_update({as_given.data(), as_given.size()}, index)) {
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
