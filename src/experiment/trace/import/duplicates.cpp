#include "experiment/trace/import/duplicates.h"

#include <boost/container/small_vector.hpp>
#include <span>

namespace heliostat {
namespace {

constexpr Duration kSampleSilence = 60s;  // A flow can live this long between two samples of it.
constexpr std::size_t kMaxEpisodeSightings = std::size_t{1} << 20;
constexpr std::size_t kMaxInferredObservers = 16;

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

// Whether records that start at one instant are one exporter's, each reaching further. Two exporters may
// agree on a start too, but each then goes on where its own record ended. `all` is in order of start.
bool extends(const Sighting& earlier, const Sighting& later, std::span<const Sighting> all) {
  if (later.row.start != earlier.row.start || later.end() <= earlier.end()) return false;
  if (is_frequent_update(all, static_cast<std::size_t>(&later - all.data()))) return true;
  if (later.end() <= earlier.end() + kClockSlack)  // As when the flow ends soon after an update.
    return earlier.row.duration > kClockSlack && later.row.bytes < earlier.row.bytes / 2;
  const auto next =
      std::ranges::lower_bound(all, std::max(earlier.end() - kClockSlack, earlier.row.start + 1ns), {},
                               [](const Sighting& each) { return each.row.start; });
  return next == all.end() || next->row.start > earlier.end() + kClockSlack;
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

}  // namespace

Result<> DuplicateFilter::add(const Sighting& sighting) {
  if (sighting.observer == kUnknownObserver && sighting.row.duration == 0s) return add_instant(sighting);
  const Duration silence = sighting.row.duration == 0s ? kSampleSilence : kClockSlack;
  const bool continues = !episode_.empty() && episode_.front().flow == sighting.flow &&
                         sighting.row.start - episode_end_ <= silence &&
                         episode_.size() < kMaxEpisodeSightings;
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
  if (!repeats) {
    return intake_.error_at(
        row,
        bad_input("this record repeats another of its connection, and names no exporter. Give --repeats skip "
                  "if several exporters saw the same traffic, or --repeats keep if these are samples")
            .error());
  }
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
  return intake_.error_at(
      *in_doubt.first,
      bad_input(
          "this record overlaps earlier ones of its connection. Give --counters totals if it counts their "
          "bytes again, or --counters increments if it counts only new ones")
          .error());
}

Result<> DuplicateFilter::flush() {
  if (episode_.size() == 1) {
    HELIO_TRY(intake_.keep(episode_.front().row));
  } else {
    infer_observers();
    if (resolve_overlaps()) {
      HELIO_TRY(keep_best_observers());
    } else {
      for (const Sighting& sighting : episode_) HELIO_TRY(postponed_.add(sighting));
    }
  }
  episode_.clear();
  episode_end_ = 0s;
  return {};
}

// One exporter's records of a flow follow one another, or extend one another. Others that overlap are from
// different exporters.
void DuplicateFilter::infer_observers() {
  observed_ = episode_;
  std::ranges::sort(observed_, {}, [](const Sighting& each) {
    return std::tuple(each.row.start, each.end(), each.row.line);
  });
  std::array<const Sighting*, kMaxInferredObservers> latest{};
  for (Sighting& sighting : observed_) {
    if (sighting.observer != kUnknownObserver) continue;
    const Duration well_begun = sighting.row.start + sighting.row.duration / 4;  // Allows for rounded times.
    const auto* observer = std::find_if(latest.begin(), latest.end() - 1, [&](const Sighting* before) {
      return before == nullptr || before->end() <= well_begun || extends(*before, sighting, observed_);
    });
    const auto index = static_cast<std::size_t>(observer - latest.data());
    latest[index] = &sighting;
    sighting.observer = 2 * index;  // Even, unlike those of named exporters.
  }
  std::ranges::sort(observed_, {}, [](const Sighting& each) {
    return std::tuple(each.observer, each.end(), each.row.duration, each.row.line);
  });
}

bool DuplicateFilter::resolve_overlaps() {
  const std::optional<Counters> given = intake_.options().counters;
  bool resolved = true;
  for_each_observer(observed_, [&](std::span<Sighting> records) {
    const std::uint64_t exporter =
        records.front().observer % 2 == 1 ? records.front().observer : kUnknownObserver;
    // Past check_counters(), an exporter's counts are increments wherever that matters.
    const Counters counters = given.value_or(exporters_known_ ? Counters::kIncrements : Counters::kTotals);
    const bool counters_mattered = remove_overlaps(records, counters, overlaps_[exporter]);
    resolved &= given || exporters_known_ || !counters_mattered;
  });
  return resolved;
}

Result<> DuplicateFilter::keep_best_observers() {
  Duration covered_from = Duration::max();
  Duration covered_to = Duration::min();
  for (const Account& account : accounts_of(observed_)) {
    const auto [from, to] = std::pair(covered_from, covered_to);
    for (const Sighting& sighting : account.sightings) {
      intake_.report().skipped[SkipCause::kDuplicate].bytes += sighting.repeated;
      const Duration middle = sighting.row.start + sighting.row.duration / 2;
      if (sighting.row.bytes == Bytes(0) || (middle >= from && middle <= to)) {
        intake_.skip(SkipCause::kDuplicate, sighting.row.bytes);
        continue;
      }
      HELIO_TRY(intake_.keep(sighting.row));
      covered_from = std::min(covered_from, sighting.row.start - kClockSlack);
      covered_to = std::max(covered_to, sighting.end() + kClockSlack);
    }
  }
  return {};
}

}  // namespace heliostat
