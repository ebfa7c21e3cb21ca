#include "experiment/trace/import/observers.h"

#include <array>

namespace heliostat {
namespace {

constexpr std::size_t kMaxInferredObservers = 16;
constexpr Duration kShortRecord = 4s;  // Below this, a start in whole seconds hides which records overlap.

Duration start_of(const Sighting& record) { return record.row.start; }

bool is_identical(const Sighting& a, const Sighting& b) {
  return a.row.start == b.row.start && a.end() == b.end() && a.row.bytes == b.row.bytes;
}

auto likeness(const Sighting& each) { return std::tuple(each.observer, each.row.duration, each.row.bytes); }

std::int64_t seconds_between_starts(std::span<const Sighting> row) {
  return (row.back().row.start - row.front().row.start) / 1s;
}

// Calls `take` with each row of equal records that start on one second, or on successive ones.
void for_each_row_of_equals(std::span<Sighting> in_order, auto&& take) {
  while (!in_order.empty()) {
    const auto last = std::ranges::adjacent_find(in_order, [](const Sighting& a, const Sighting& b) {
      return likeness(a) != likeness(b) || b.row.start > a.row.start + 1s;
    });
    const std::span row(in_order.begin(), last == in_order.end() ? last : last + 1);
    in_order = in_order.subspan(row.size());
    if (row.front().row.duration > 0s) take(row);  // Samples are alike by chance.
  }
}

// If the copies of each record of a stream are rounded to different seconds, the stream seems a second
// longer, and its first and last seconds share one record's copies. Gives those of the last second then.
std::span<Sighting> copies_past_the_end(std::span<Sighting> stream) {
  const auto on = [&](Duration start) -> std::span<Sighting> {
    return std::ranges::equal_range(stream, start, {}, start_of);
  };
  const Duration first = stream.front().row.start;
  const std::span<Sighting> last = on(stream.back().row.start);
  return on(first).size() + last.size() == on(first + 1s).size() ? last : std::span<Sighting>();
}

// The two starts of a record that was exported twice may be rounded to different seconds. Takes the records
// of one exporter, and returns one that may as well follow the one before it.
const Sighting* align_rounded_copies(std::span<Sighting> records, std::optional<Repeats> repeats) {
  std::int64_t copies = 0;  // Of each record, if those that keep to one second show it.
  for_each_row_of_equals(records, [&](std::span<Sighting> row) {
    if (seconds_between_starts(row) == 0) copies = std::max(copies, std::ssize(row));
  });
  const Sighting* in_doubt = nullptr;
  for_each_row_of_equals(records, [&](std::span<Sighting> row) {
    const std::int64_t steps = seconds_between_starts(row);
    const bool may_follow = row.front().row.duration < (steps > 1 ? 1500ms : 2000ms);
    const bool is_stream = steps > 1 || (copies > 0 && std::ssize(row) >= 2 * copies);
    if (steps == 0 || (may_follow && repeats == Repeats::kKeep)) return;
    if (may_follow && is_stream) {
      for (Sighting& copy : copies_past_the_end(row)) {
        if (!repeats) in_doubt = &copy;
        copy.row.start -= 1s;
      }
      return;
    }
    if (may_follow && !repeats) in_doubt = &row.back();
    const Duration from = row.front().row.start;
    for (Sighting& each : row) each.row.start -= (each.row.start - from) % 2s;
  });
  return in_doubt;
}

// Of named records. An unnamed one that overlaps its copy is taken for another exporter's.
std::optional<RecordInDoubt> align_rounded_starts(std::span<Sighting> records,
                                                  std::optional<Repeats> repeats) {
  const auto is_whole = [](const Sighting& each) {
    return each.has_ports() && !each.exact_start && each.row.start % 1s == 0s;
  };
  if (!std::ranges::all_of(records, is_whole)) return std::nullopt;
  std::ranges::sort(records, {}, [&](const Sighting& each) {
    return std::tuple(likeness(each), each.row.start, each.row.line);
  });
  std::optional<RecordInDoubt> doubt;
  while (!records.empty()) {
    const std::span<Sighting> own =
        std::ranges::equal_range(records, records.front().observer, {}, &Sighting::observer);
    records = records.subspan(own.size());
    const Sighting* record = align_rounded_copies(own, repeats);
    if (record != nullptr && !doubt) doubt = {RecordInDoubt::Kind::kRepeat, record->row};
  }
  return doubt;
}

// An exporter that records a packet on each of two interfaces may date it twice.
void align_starts(std::span<Sighting> named) {
  for (std::size_t index = 1; index < named.size(); ++index) {
    const Sighting& before = named[index - 1];
    TraceRow& row = named[index].row;
    if (named[index].observer != before.observer || !before.has_ports()) continue;
    const Duration apart = row.start - before.row.start;
    const Duration shared = std::min(before.end() - row.start, row.duration);
    const bool rounded = row.start % 1s == 0s && apart == 1s && shared >= kShortRecord;
    if (rounded || (end_together(apart, 0s) && shared >= 0s && row.duration > 0s))
      row.start = before.row.start;
  }
}

// Of records that name no exporter, which are in order of start and end.
class ObserverFinder {
 public:
  ObserverFinder(std::span<Sighting> records, std::optional<Repeats> repeats, Preference preference)
      : records_(records),
        repeats_(repeats),
        preference_(preference),
        rounded_(
            std::ranges::all_of(records, [](const Sighting& each) { return each.row.start % 1s == 0s; })) {}

  std::optional<RecordInDoubt> run() {
    for (std::span<Sighting> rest = records_; !rest.empty();) {
      const std::span<Sighting> run = run_at(rest.front().row.start);
      const bool updates = are_updates(run);
      std::size_t observer = 0;
      for (Sighting& record : run) {
        if (&record == run.data() || (!updates && !is_identical(record, *latest_[observer]))) {
          observer = observer_of(record);
          if (++runs_of_[observer] > 1) overlap_of_[observer] = latest_[observer]->end() - record.row.start;
        }
        latest_[observer] = &record;
        record.observer = 2 * observer;
      }
      rest = rest.subspan(run.size());
    }
    if (const Sighting* record = first_in_tangle()) {
      if (repeats_ != Repeats::kKeep) return RecordInDoubt{RecordInDoubt::Kind::kTangle, record->row};
      for (Sighting& each : records_) each.observer = 0;
    }
    return doubt_;
  }

 private:
  [[nodiscard]] std::span<Sighting> run_at(Duration start) const {
    return std::ranges::equal_range(records_, start, {}, start_of);
  }

  // Short records that start on whole seconds can be shared out only if all exporters cut them alike.
  [[nodiscard]] const Sighting* first_in_tangle() const {
    if (latest_[1] == nullptr || !rounded_) return nullptr;
    const Duration last_start = records_.back().row.start;
    for (std::span<Sighting> rest = records_; !rest.empty() && last_start > records_.front().row.start;) {
      const std::span<Sighting> run = run_at(rest.front().row.start);
      const bool uneven = !end_together(run.back().end() - run.front().end(), run.front().row.duration);
      if (uneven && run.front().row.duration < kShortRecord) return &run.back();
      rest = rest.subspan(run.size());
    }
    return nullptr;
  }

  // As when a flow ends soon after an update.
  static bool has_tail(std::span<const Sighting> run) {
    return std::ranges::any_of(run, [&](const Sighting& each) {
      return each.end() > run.front().end() && each.row.bytes < run.front().row.bytes / 2;
    });
  }

  static bool reaches_further(std::span<const Sighting> run) {
    const Duration further = run.back().end() - run.front().end();
    return !end_together(further, run.front().row.duration) ||
           (further >= 500ms && run.back().end() % 1s != 0s) || has_tail(run);
  }

  // Two exporters may agree on a start too, but each then goes on where its own record ended.
  [[nodiscard]] bool are_updates(std::span<const Sighting> run) const {
    if (!reaches_further(run)) return false;
    const Sighting& first = run.front();
    const Duration from = first.end() - allowance(first.row.duration);
    const auto next = std::ranges::lower_bound(records_, std::max(from, first.row.start + 1ns), {}, start_of);
    if (next == records_.end() || next->row.start > first.end() + kClockSlack) return true;
    return next->row.start >= run.back().end();
  }

  // By how much one exporter's records may overlap, as their times are rounded.
  [[nodiscard]] Duration allowance(Duration shortest) const {
    return std::max<Duration>(rounded_ ? 1s - 1ns : 0s, std::min(shortest / 4, kClockSlack));
  }

  std::size_t observer_of(const Sighting& record) {
    const auto first_that = [&](auto&& fits) {
      return static_cast<std::size_t>(std::find_if(latest_.begin(), latest_.end() - 1, fits) -
                                      latest_.begin());
    };
    const auto follows = [&](const Sighting& before) {
      return before.row.start < record.row.start &&
             before.end() <=
                 record.row.start + allowance(std::min(before.row.duration, record.row.duration)) &&
             !repeats(before, record);
    };
    const std::size_t exact = first_that([&](const Sighting* before) {
      if (before == nullptr) return false;
      // An exporter may add the same lag to every end.
      const Duration overlap = before->end() - record.row.start;
      const bool as_usual = overlap > 0s && end_together(overlap, 0s) && !rounded_ &&
                            overlap == overlap_of_[before->observer / 2];
      return as_usual ? !repeats(*before, record) : overlap == 0s && follows(*before);
    });
    if (exact + 1 < latest_.size()) return exact;
    std::size_t chosen =
        first_that([&](const Sighting* before) { return before == nullptr || follows(*before); });
    if (preference_ == Preference::kFirst) return chosen;
    const auto gap = [&](std::size_t observer) {
      return std::chrono::abs(latest_[observer]->end() - record.row.start);
    };
    for (std::size_t other = chosen + 1; other < latest_.size() && latest_[other] != nullptr; ++other) {
      if (gap(other) < gap(chosen) && follows(*latest_[other])) chosen = other;
    }
    return chosen;
  }

  // Two views of a brief flow need not overlap, as the exporters' clocks differ.
  bool repeats(const Sighting& before, const Sighting& record) {
    const TraceRow& row = record.row;
    const Duration gap = std::chrono::abs(row.start - before.end());
    const Duration usual_gap = before.row.duration >= 500ms ? before.row.duration / 4 : 5ms;
    const bool goes_on =
        before.row.duration >= 100ms && (gap <= usual_gap || runs_of_[before.observer / 2] > 1);
    // Or they may have rounded one start to different seconds.
    const bool straddles = rounded_ && row.start - before.row.start == 1s &&
                           (std::chrono::abs(before.row.duration - 1s) > 100ms || row.duration == 0s);
    if ((goes_on && !straddles) || !alike(row.bytes, before.row.bytes) ||
        row.start - before.row.start > kClockSlack)
      return false;
    if (!repeats_ && !doubt_) doubt_ = {RecordInDoubt::Kind::kRepeat, row};
    return repeats_ == Repeats::kSkip;
  }

  std::span<Sighting> records_;
  std::optional<Repeats> repeats_;
  Preference preference_;
  bool rounded_;  // Every start is a whole second.
  std::array<const Sighting*, kMaxInferredObservers> latest_{};
  std::array<std::size_t, kMaxInferredObservers> runs_of_{};
  std::array<Duration, kMaxInferredObservers> overlap_of_{};  // Between its last two records.
  std::optional<RecordInDoubt> doubt_;
};

}  // namespace

std::optional<RecordInDoubt> infer_observers(std::span<Sighting> records, std::optional<Repeats> repeats,
                                             Preference preference) {
  const auto named_ones =
      std::ranges::partition(records, [](const Sighting& each) { return each.observer == kUnknownObserver; });
  if (const std::optional<RecordInDoubt> doubt = align_rounded_starts(named_ones, repeats)) return doubt;
  std::ranges::sort(records, {}, [](const Sighting& each) {
    return std::tuple(each.observer, each.row.start, each.end(), each.row.bytes, each.row.line);
  });
  const auto named = std::ranges::upper_bound(records, kUnknownObserver, {}, &Sighting::observer);
  align_starts({named, records.end()});
  const std::optional<RecordInDoubt> doubt =
      ObserverFinder({records.begin(), named}, repeats, preference).run();
  sort_by_observer(records);
  return doubt;
}

void sort_by_observer(std::span<Sighting> records) {
  std::ranges::sort(records, {}, [](const Sighting& each) {
    return std::tuple(each.observer, each.end(), each.row.duration, each.row.bytes, each.row.line);
  });
}

}  // namespace heliostat
