#include "experiment/trace/import/overlaps.h"

#include <boost/container/small_vector.hpp>
#include <numeric>

namespace heliostat {
namespace {

// Time that earlier records cover, and the bytes that they count in it.
struct Counted {
  Duration start;
  Duration end;
  Duration span;  // That its last record added.
  Bytes bytes;
  Bytes stated;            // By its last record.
  std::size_t pieces = 1;  // One, if its records are updates with one start.
  int falls = 0;           // Of its count, other than wraps.
  bool just_fell = false;
  bool side_by_side = false;  // Its last record only seemed to overlap the others.
  bool came_early = false;    // Its last update ended together with the one before.
};

// A total that counts more than the records before it.
struct LatestTotal {
  Duration start;
  Duration end;
  Bytes rest;
  bool of_several;
  std::pair<Duration, Bytes> last_part;  // The start and count of the last record found to be of the rest.
};

bool has_whole_seconds(const Sighting& record, const Counted& covered) {
  return covered.start % 1s == 0s && covered.end % 1s == 0s && record.end() % 1s == 0s;
}

bool adds_up(const Sighting& record, const Counted& covered) {
  return (covered.pieces > 1 || covered.side_by_side) && record.row.bytes == covered.bytes;
}

// Copies have the same last packet, so their ends differ by less than an exporter's timer counts, unless they
// were rounded.
bool is_copy(const Sighting& record, const Counted& covered) {
  const Duration further = record.end() - covered.end;
  const Bytes bytes = record.row.bytes;
  if (adds_up(record, covered)) return further <= kClockSlack;
  if (bytes != covered.stated && bytes != covered.bytes) return false;
  if (has_whole_seconds(record, covered)) return further <= 1s && 2 * further < covered.span;
  return further < 500ms && end_together(further, covered.span);
}

// Whether the connection could have sent so much since its last record, going by its rate so far.
bool could_send(Bytes added, const Sighting& record, const Counted& covered) {
  constexpr double kBurst = 8;
  constexpr Bytes kPacket{1500};
  if (added <= kPacket * record.sampling_rate && added < covered.bytes / 16) return true;
  const Duration rounding =
      has_whole_seconds(record, covered) ? std::min<Duration>(1s, covered.span / 32) : 1ms;
  const Duration further = record.end() - covered.end + rounding;
  return static_cast<double>(added.value) * in_ms(covered.end - covered.start) <=
         kBurst * static_cast<double>(covered.bytes.value) * in_ms(further);
}

// Of a 32-bit counter. Zero at a sampling rate so high that no row could hold it.
Bytes counter_range(const Sighting& record) {
  return Bytes(record.sampling_rate <= kMaxRowBytes.value >> 32 ? record.sampling_rate << 32 : 0);
}

// A counter that all but goes round between two records cannot be followed, so a small fall is no wrap.
bool may_have_wrapped(const Sighting& record, const Counted& covered) {
  const Bytes range = counter_range(record);
  return covered.stated < range && covered.stated - record.row.bytes >= range / 16;
}

// nfdump multiplies counts by a sampling rate that it does not print, but which must divide them all.
bool may_have_wrapped_before_scaling(const Sighting& record, const Counted& covered) {
  const Bytes before = covered.stated;
  return before >= counter_range(record) && before - record.row.bytes >= before / 16 &&
         std::gcd(before.value, record.row.bytes.value) > before.value >> 32;
}

// Whether the records that are read with this one are known to be of one exporter, and not only inferred to
// be.
bool is_of_one_exporter(const Sighting& record, const ImportOptions& options) {
  return record.names_exporter() || options.repeats == Repeats::kKeep;
}

class OverlapRemover {
 public:
  OverlapRemover(std::span<const Sighting> records, Counters counters, const ImportOptions& options,
                 Overlaps& found)
      : records_(records), totals_(counters == Counters::kTotals), options_(options), found_(found) {}

  void add(Sighting& record) {
    const TraceRow row = record.row;
    if (is_in_total(record)) {
      record.repeated = std::exchange(record.row.bytes, Bytes(0));
      return;
    }
    const std::optional<Counted> covered = take_covered(row.start);
    if (!covered) {
      counted_.push_back({row.start, record.end(), row.duration, row.bytes, row.bytes});
      return;
    }
    Counted whole = *covered;
    const Duration further = record.end() - covered->end;
    const bool seems = only_seems_to_overlap(record, *covered);
    Bytes added = seems ? add_beside(record, whole) : add_over(record, *covered, whole);
    if (instant_ && instant_->start > row.start && row.bytes == covered->bytes + instant_->bytes)
      added = Bytes(0);
    if (totals_ && !seems && row.start % 1s == 0s && added > Bytes(0))
      total_ = {.start = row.start,
                .end = record.end(),
                .rest = added,
                .of_several = covered->pieces > 1 || later_bytes(record) == added};
    record.row.bytes = added;
    record.repeated = row.bytes - added;
    if (!seems && row.start == covered->start && further > 0s)
      std::tie(record.row.start, record.row.duration) = std::pair(covered->end, further);
    whole.start = row.start;
    whole.bytes = std::min(whole.bytes + added, kMaxTraceBytes);
    counted_.push_back(whole);
  }

  // Among records that last, one with no duration is no sample but the last packets of its connection.
  void add_instant(Sighting& record) {
    const bool repeats =
        instant_ && instant_->start == record.row.start && instant_->bytes == record.row.bytes;
    instant_ = record.row;
    if (repeats || is_in_total(record)) record.repeated = std::exchange(record.row.bytes, Bytes(0));
  }

  [[nodiscard]] const OverlapOutcome& outcome() const { return outcome_; }

 private:
  using enum RecordInDoubt::Kind;

  // Removes and sums what lies within a record that begins at `start` and ends after all of it.
  std::optional<Counted> take_covered(Duration start) {
    std::optional<Counted> sum;
    for (; !counted_.empty() && counted_.back().start >= start; counted_.pop_back()) {
      const Counted& last = counted_.back();
      const Bytes bytes = last.bytes + std::min(sum ? sum->bytes : Bytes(0), kMaxTraceBytes - last.bytes);
      sum = sum ? Counted{last.start, sum->end, sum->span, bytes, bytes, sum->pieces + last.pieces} : last;
    }
    return sum;
  }

  // Where starts are rounded down to whole seconds, short records that follow one another seem to overlap.
  bool only_seems_to_overlap(const Sighting& record, const Counted& covered) {
    const TraceRow& row = record.row;
    if (row.start % 1s != 0s || covered.end - covered.start >= 1s || adds_up(record, covered)) return false;
    const Duration further = record.end() - covered.end;
    if (alike(row.bytes, covered.stated) && end_together(further, 0s)) {
      if (further == 0s && row.bytes == covered.stated) return false;
      if (!options_.repeats && record.names_exporter()) doubt(kRepeat, record);
      return options_.repeats == Repeats::kKeep;
    }
    if (has_rest_after(record, covered)) return false;
    return options_.counters != Counters::kTotals ||
           (row.bytes < covered.stated && !may_have_wrapped(record, covered));
  }

  [[nodiscard]] std::span<const Sighting> few_from(const Sighting& record) const {
    constexpr std::size_t kMostLookedAt = 8;
    const std::span<const Sighting> next =
        records_.subspan(static_cast<std::size_t>(&record - records_.data()));
    return next.first(std::min(next.size(), kMostLookedAt));
  }

  [[nodiscard]] bool has_rest_after(const Sighting& record, const Counted& covered) const {
    return std::ranges::any_of(few_from(record), [&](const Sighting& rest) {
      return rest.row.start > record.row.start && rest.end() < record.end() + 1s &&
             covered.bytes + rest.row.bytes == record.row.bytes;
    });
  }

  // Of the records that begin after a total does, and only seem to end after it. Copies count once.
  [[nodiscard]] Bytes later_bytes(const Sighting& total) const {
    Bytes sum;
    std::pair<Duration, Bytes> last;
    for (const Sighting& part : few_from(total)) {
      const std::pair mark(part.row.start, part.row.bytes);
      if (part.row.start > total.row.start && part.end() < total.end() + 1s &&
          std::exchange(last, mark) != mark)
        sum += part.row.bytes;
    }
    return sum;
  }

  // With such starts, a connection's last records can also seem to end after its total.
  bool is_in_total(const Sighting& record) {
    if (!total_ || record.row.start <= total_->start || record.end() >= total_->end + 1s) return false;
    if (total_->last_part == std::pair(record.row.start, record.row.bytes)) return true;
    if (record.row.bytes > total_->rest) return false;
    if (!total_->of_several && record.row.bytes != total_->rest) {
      // It may as well have come just after the total.
      if (!options_.repeats) doubt(kRepeat, record);
      if (options_.repeats != Repeats::kSkip) return false;
    }
    total_->rest -= record.row.bytes;
    total_->last_part = {record.row.start, record.row.bytes};
    return true;
  }

  // Each of these gives the bytes that a record adds, and brings `whole` up to date but for those.
  static Bytes add_beside(const Sighting& record, Counted& whole) {
    whole.span = record.end() - whole.end;
    whole.end = record.end();
    whole.side_by_side = true;
    whole.stated = record.row.bytes;
    return record.row.bytes;
  }

  Bytes add_over(const Sighting& record, const Counted& covered, Counted& whole) {
    const Bytes stated = record.row.bytes;
    if (is_copy(record, covered)) {
      whole.pieces = 1;
      return Bytes(0);
    }
    const bool is_update = covered.pieces == 1 && record.row.start == covered.start;
    const bool twin = is_update && may_be_twin(record, covered);
    if (twin || stated >= covered.stated || may_have_wrapped(record, covered) ||
        (!is_update && alike(stated, covered.stated))) {
      found_.note(record.row);
      outcome_.counters_mattered = true;
    }
    if (twin ? is_twin(record, covered) : totals_ && !is_update && alike(stated, covered.stated)) {
      // The larger of each two counts may come from either view.
      if (!record.names_exporter() && !options_.fullest_view) doubt(kBlend, record);
      whole.stated = std::max(stated, covered.stated);
      whole.pieces = 1;
      return whole.stated - covered.stated;
    }
    whole.side_by_side = false;
    if (is_update) weigh(record, covered, whole);
    if (totals_ && !options_.falls && may_have_wrapped(record, covered)) doubt(kFall, record);
    if (totals_ && options_.format == ImportFormat::kNfdump && options_.falls != Falls::kRestart &&
        may_have_wrapped_before_scaling(record, covered))
      doubt(kScaledFall, record);
    // An exporter updates by a timer, so an early update that is not the last may be another's. That is
    // harmless while totals rise, but a count that is added whole would hold the other's bytes again.
    const bool added_whole = as_update(record, covered) == stated;
    if (covered.came_early && added_whole && !is_of_one_exporter(record, options_)) doubt(kTangle, record);
    whole.span = record.end() - covered.end;
    whole.came_early = end_together(whole.span, covered.span);
    whole.end = record.end();
    whole.stated = stated;
    whole.pieces = 1;
    return as_update(record, covered);
  }

  [[nodiscard]] bool wraps(const Sighting& record, const Counted& covered) const {
    if (record.row.bytes >= covered.stated || covered.stated >= counter_range(record)) return false;
    return options_.falls ? options_.falls == Falls::kWrap : may_have_wrapped(record, covered);
  }

  [[nodiscard]] Bytes as_update(const Sighting& record, const Counted& covered) const {
    const Bytes stated = record.row.bytes;
    if (!totals_) return stated;
    if (wraps(record, covered)) return stated + counter_range(record) - covered.stated;
    return stated >= covered.stated ? stated - covered.stated : stated;
  }

  // Whether it looks more like another view of the last update, with another count, than like the next one.
  [[nodiscard]] bool may_be_twin(const Sighting& record, const Counted& covered) const {
    const Bytes stated = record.row.bytes;
    const bool together = end_together(record.end() - covered.end, covered.span);
    const bool rises = totals_ && stated >= covered.stated;
    if (together && !rises && alike(stated, covered.stated)) return true;
    if (record.names_exporter()) return false;
    const bool fits = could_send(as_update(record, covered), record, covered);
    if (together) return !fits && (rises || options_.falls || !could_send(stated, record, covered));
    return totals_ && !rises && (!fits || (covered.falls > 0 && !wraps(record, covered)));
  }

  bool is_twin(const Sighting& record, const Counted& covered) {
    const bool agrees = alike(record.row.bytes, covered.stated);
    if (!record.names_exporter() && agrees && (totals_ || !could_send(record.row.bytes, record, covered)))
      return true;
    if (options_.repeats == Repeats::kKeep) return false;
    if (!agrees || !options_.repeats) doubt(agrees ? kRepeat : kTangle, record);
    return agrees;
  }

  void weigh(const Sighting& record, const Counted& covered, Counted& whole) {
    const Bytes stated = record.row.bytes;
    found_.rises += stated > covered.stated ? 1 : 0;
    found_.falls += stated < covered.stated ? 1 : 0;
    whole.just_fell = stated < covered.stated && !may_have_wrapped(record, covered);
    found_.fell_twice_running |= whole.just_fell && covered.just_fell;
    whole.falls += stated < covered.stated && !wraps(record, covered) ? 1 : 0;
  }

  void doubt(RecordInDoubt::Kind kind, const Sighting& record) {
    if (!outcome_.doubt) outcome_.doubt = {kind, record.row};
  }

  std::span<const Sighting> records_;
  bool totals_;
  const ImportOptions& options_;
  Overlaps& found_;
  boost::container::small_vector<Counted, 8> counted_;
  std::optional<LatestTotal> total_;
  std::optional<TraceRow> instant_;  // The latest.
  OverlapOutcome outcome_;
};

// Totals whose ends are rounded to one second come in order of bytes, but one that has fallen was the later.
void put_falls_last(std::span<Sighting> records) {
  const auto times = [](const Sighting& each) { return std::pair(each.end(), each.row.duration); };
  Bytes before;
  while (!records.empty()) {
    const std::span<Sighting> same = std::ranges::equal_range(records, times(records.front()), {}, times);
    records = records.subspan(same.size());
    if (!alike(same.front().row.bytes, same.back().row.bytes))
      std::ranges::rotate(same, std::ranges::lower_bound(
                                    same, before, {}, [](const Sighting& each) { return each.row.bytes; }));
    before = same.back().row.bytes;
  }
}

}  // namespace

OverlapOutcome remove_overlaps(std::span<Sighting> records, Counters counters, const ImportOptions& options,
                               Overlaps& found) {
  // Two samples of a flow, or two connections whose ports are not given, can be alike by chance.
  const auto lasts = [](const Sighting& record) { return record.row.duration > 0s; };
  if (!records.front().has_ports() || std::ranges::none_of(records, lasts)) return {};
  if (options.counters == Counters::kTotals && is_of_one_exporter(records.front(), options))
    put_falls_last(records);
  OverlapRemover remover(records, counters, options, found);
  for (Sighting& record : records) lasts(record) ? remover.add(record) : remover.add_instant(record);
  return remover.outcome();
}

}  // namespace heliostat
