#include "experiment/trace/import/duplicates.h"

#include <boost/container/small_vector.hpp>
#include <span>

#include "experiment/trace/import/observers.h"

namespace heliostat {
namespace {

constexpr Duration kSampleSilence = 60s;  // A flow can live this long between two samples of it.
constexpr std::int64_t kMostBlend = 80;   // Readings that differ by one part in this only mix like views.
constexpr std::size_t kMaxEpisodeSightings = std::size_t{1} << 20;

// What one observer saw of an episode.
struct Account {
  std::span<const Sighting> sightings;
  Bytes bytes;
};

using Accounts = boost::container::small_vector<Account, 4>;

// Calls `take` with each observer's sightings, which must lie together.
void for_each_observer(std::span<Sighting> all, auto&& take) {
  for (auto first = all.begin(); first != all.end();) {
    const auto end = std::ranges::upper_bound(first, all.end(), first->observer, {}, &Sighting::observer);
    take(std::span(first, end));
    first = end;
  }
}

std::string_view question_about(RecordInDoubt::Kind kind) {
  switch (kind) {
    case RecordInDoubt::Kind::kCounters:
      return "this record overlaps earlier ones of its connection. Give --counters totals if it counts their "
             "bytes again, or --counters increments if it counts only new ones";
    case RecordInDoubt::Kind::kFall:
      return "this record's total is below the one before it. Give --falls wrap if its counter has 32 bits, "
             "or --falls restart if it began again from zero";
    case RecordInDoubt::Kind::kRepeat:
      return "this record may repeat another of its connection. Give --repeats skip if the same traffic was "
             "recorded twice, or --repeats keep if each record or sample has its own";
    case RecordInDoubt::Kind::kTangle:
      return "this record disagrees with another of its connection, and names no exporter. Give --repeats "
             "keep "
             "if there is only one, or else export the records with their exporters: nfdump prints them as "
             "%ra";
  }
  std::unreachable();
}

// The fullest account first.
Accounts accounts_of(std::span<Sighting> by_observer) {
  Accounts accounts;
  for_each_observer(by_observer, [&](std::span<const Sighting> sightings) {
    Account& account = accounts.emplace_back(Account{.sightings = sightings});
    for (const Sighting& sighting : sightings) account.bytes += sighting.row.bytes;
  });
  std::ranges::sort(accounts, [](const Account& a, const Account& b) {
    return a.bytes != b.bytes ? a.bytes > b.bytes : InTimeOrder()(a.sightings[0].row, b.sightings[0].row);
  });
  return accounts;
}

// The times for which records of an episode have been kept.
class CoveredTimes {
 public:
  void add(std::span<const Sighting* const> kept) {
    std::vector<Stretch> all = std::exchange(stretches_, {});
    for (const Sighting* sighting : kept) all.push_back({sighting->row.start, sighting->end()});
    std::ranges::sort(all, {}, &Stretch::from);
    for (const Stretch& stretch : all) {
      if (stretches_.empty() || stretch.from > stretches_.back().to + 2 * kClockSlack)
        stretches_.push_back(stretch);
      stretches_.back().to = std::max(stretches_.back().to, stretch.to);
    }
  }

  // Pauses count as covered too.
  [[nodiscard]] bool surround(Duration at) const {
    return !stretches_.empty() && at >= stretches_.front().from - kClockSlack &&
           at <= stretches_.back().to + kClockSlack;
  }

  [[nodiscard]] bool hold(Duration at) const {
    const auto next = std::ranges::lower_bound(stretches_, at - kClockSlack, {}, &Stretch::to);
    return next != stretches_.end() && at >= next->from - kClockSlack;
  }

  // Whether the record shares more with them than a difference of clocks explains.
  [[nodiscard]] bool overlap(const Sighting& record) const {
    const Duration start = record.row.start;
    for (auto each = std::ranges::lower_bound(stretches_, start, {}, &Stretch::to);
         each != stretches_.end() && each->from <= record.end(); ++each) {
      const Duration shared = std::min(each->to, record.end()) - std::max(each->from, start);
      if (shared > kClockSlack || 2 * shared >= each->to - each->from) return true;
    }
    return false;
  }

 private:
  struct Stretch {
    Duration from{};
    Duration to{};
  };

  std::vector<Stretch> stretches_;  // In order, with pauses between them.
};

// Calls `take(sighting, counts)` for each, until that fails.
Result<> judge_sightings(std::span<Sighting> by_observer, auto&& take) {
  CoveredTimes covered;
  boost::container::small_vector<const Sighting*, 8> kept;
  for (const Account& account : accounts_of(by_observer)) {
    covered.add({kept.data(), kept.size()});
    kept.clear();
    // An exporter on the same path may bridge a pause with one record. One on another path fills it.
    const bool on_other_path = std::ranges::all_of(account.sightings, [&](const Sighting& sighting) {
      return sighting.names_exporter() && !covered.overlap(sighting);
    });
    for (const Sighting& sighting : account.sightings) {
      const Duration middle = sighting.row.start + sighting.row.duration / 2;
      const bool fills_pauses = on_other_path && sighting.row.duration > 0s;  // Samples always leave some.
      const bool counts =
          sighting.row.bytes > Bytes(0) && !(fills_pauses ? covered.hold(middle) : covered.surround(middle));
      HELIO_TRY(take(sighting, counts));
      if (counts) kept.push_back(&sighting);
    }
  }
  return {};
}

Bytes bytes_that_count(std::span<Sighting> by_observer) {
  Bytes sum;
  std::ignore = judge_sightings(by_observer, [&](const Sighting& sighting, bool counts) -> Result<> {
    if (counts) sum = std::min(sum + sighting.row.bytes, kMaxTraceBytes);
    return {};
  });
  return sum;
}

}  // namespace

Result<> DuplicateFilter::add(const Sighting& sighting) {
  const bool unnamed = sighting.observer == kUnknownObserver;
  const bool instant = sighting.row.duration == 0s;
  const Duration silence = instant && !unnamed ? kSampleSilence : kClockSlack;
  const bool continues = !episode_.empty() && episode_.front().flow == sighting.flow &&
                         sighting.row.start - episode_end_ <= silence &&
                         episode_.size() < kMaxEpisodeSightings;
  // One where a record ends holds the last packets of that record's connection.
  if (unnamed && instant && !(continues && sighting.row.start <= episode_end_)) return add_instant(sighting);
  if (!continues) HELIO_TRY(flush());
  episode_.push_back(sighting);
  episode_end_ = std::max(episode_end_, sighting.end());
  return {};
}

Result<> DuplicateFilter::add_instant(const Sighting& sighting) {
  const TraceRow& row = sighting.row;
  const std::optional<Repeats> repeats = intake_.options().repeats;
  if (repeats == Repeats::kKeep) return intake_.keep(row);
  if (std::exchange(flow_of_instants_, sighting.flow) != sighting.flow) instants_ = {};
  const auto [last, is_first] = instants_.try_emplace(row.bytes.value, row.start);
  if (is_first || row.start - last->second > kClockSlack) {
    last->second = row.start;
    return intake_.keep(row);
  }
  if (!repeats) return stop_at({RecordInDoubt::Kind::kRepeat, row});
  intake_.skip(SkipCause::kDuplicate, row.bytes);
  return {};
}

Result<> DuplicateFilter::finish() {
  HELIO_TRY(flush());
  HELIO_TRY(check_counters());
  exporters_known_ = true;
  HELIO_TRY(postponed_.drain([&](const Sighting& sighting) { return add(sighting); }));
  return flush();
}

Result<> DuplicateFilter::check_counters() const {
  Overlaps in_doubt;
  for (const auto& [exporter, found] : overlaps_) {
    if (found.first && !found.show_increments()) in_doubt.note(*found.first);
  }
  if (!in_doubt.first || intake_.options().counters) return {};
  return stop_at({RecordInDoubt::Kind::kCounters, *in_doubt.first});
}

Result<> DuplicateFilter::stop_at(const RecordInDoubt& doubt) const {
  return intake_.error_at(doubt.row, bad_input("{}", question_about(doubt.kind)).error());
}

Result<> DuplicateFilter::flush() {
  if (episode_.size() == 1) {
    HELIO_TRY(intake_.keep(episode_.front().row));
  } else {
    observed_ = episode_;
    if (const auto doubt = infer_observers(observed_, intake_.options().repeats, Preference::kFirst))
      return stop_at(*doubt);
    if (HELIO_TRY(resolve_overlaps())) {
      HELIO_TRY(check_other_reading());
      HELIO_TRY(keep_best_observers());
    } else {
      for (const Sighting& sighting : episode_) HELIO_TRY(postponed_.add(sighting));
    }
  }
  episode_.clear();
  episode_end_ = 0s;
  return {};
}

// Past check_counters(), an exporter's counts are increments wherever that matters.
Counters DuplicateFilter::counters() const {
  return intake_.options().counters.value_or(exporters_known_ ? Counters::kIncrements : Counters::kTotals);
}

Result<> DuplicateFilter::check_other_reading() {
  const auto of_second = std::ranges::find_if(observed_, [](const Sighting& each) {
    return !each.names_exporter() && each.observer != kUnknownObserver;
  });
  if (of_second == observed_.end()) return {};
  std::vector<Sighting> other = episode_;
  if (infer_observers(other, intake_.options().repeats, Preference::kNearest)) return {};
  Overlaps ignored;
  for_each_observer(other, [&](std::span<Sighting> records) {
    remove_overlaps(records, counters(), intake_.options(), ignored);
  });
  const Bytes kept = bytes_that_count(observed_);
  const Bytes others = bytes_that_count(other);
  if (std::max(kept, others) - std::min(kept, others) <= kept / kMostBlend) return {};
  return stop_at({RecordInDoubt::Kind::kTangle, of_second->row});
}

Result<bool> DuplicateFilter::resolve_overlaps() {
  const std::optional<Counters> given = intake_.options().counters;
  OverlapOutcome all;
  for_each_observer(observed_, [&](std::span<Sighting> records) {
    const std::uint64_t exporter =
        records.front().names_exporter() ? records.front().observer : kUnknownObserver;
    const OverlapOutcome outcome =
        remove_overlaps(records, counters(), intake_.options(), overlaps_[exporter]);
    all.counters_mattered |= outcome.counters_mattered;
    if (!all.doubt) all.doubt = outcome.doubt;
  });
  if (all.counters_mattered && !given && !exporters_known_) return false;
  if (all.doubt) HELIO_TRY(stop_at(*all.doubt));
  return true;
}

Result<> DuplicateFilter::keep_best_observers() {
  for (const Sighting& sighting : observed_) {
    intake_.report().skipped[SkipCause::kDuplicate].bytes += std::max(sighting.repeated, Bytes(0));
    HELIO_TRY(intake_.count_bytes(sighting.row, std::max(Bytes(0) - sighting.repeated, Bytes(0))));
  }
  return judge_sightings(observed_, [&](const Sighting& sighting, bool counts) -> Result<> {
    if (counts) return intake_.keep(sighting.row);
    intake_.skip(SkipCause::kDuplicate, sighting.row.bytes);
    return {};
  });
}

}  // namespace heliostat
