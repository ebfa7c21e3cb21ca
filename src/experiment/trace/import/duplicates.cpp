#include "experiment/trace/import/duplicates.h"

#include <boost/container/small_vector.hpp>
#include <functional>
#include <ranges>
#include <span>

#include "experiment/trace/import/observers.h"
#include "experiment/trace/import/unnamed_views.h"

namespace heliostat {
namespace {

constexpr Duration kSampleSilence = 60s;  // A flow can live this long between two samples of it.
constexpr std::size_t kMostExportersOnPath = 64;
constexpr std::size_t kMaxEpisodeSightings = std::size_t{1} << 20;

std::string_view question_about(RecordInDoubt::Kind kind) {
  switch (kind) {
    case RecordInDoubt::Kind::kCounters:
      return "this record overlaps earlier ones of its connection. Give --counters totals if it counts their "
             "bytes again, or --counters increments if it counts only new ones";
    case RecordInDoubt::Kind::kFall:
      return "this record's total is below the one before it. Give --falls wrap if its counter has 32 bits, "
             "or --falls restart if it began again from zero";
    case RecordInDoubt::Kind::kScaledFall:
      return "this record's total is below the one before it, and nfdump may have multiplied both by a "
             "sampling rate. Give --falls wrap with that --sampling-rate if its counter has 32 bits, or "
             "--falls restart if it began again from zero";
    case RecordInDoubt::Kind::kShift:
      return "another exporter has as much of this record's connection, for as long, but over 2 s earlier, "
             "so one of their clocks may be wrong. Name one exporter for each prefix in the map, or give "
             "--repeats keep if the traffic was sent twice";
    case RecordInDoubt::Kind::kRepeat:
      return "this record may repeat another of its connection. Give --repeats skip if the same traffic was "
             "recorded twice, or --repeats keep if each record or sample has its own";
    case RecordInDoubt::Kind::kPart:
      return "another record has this one's addresses and time, but was taken at another interface or "
             "exporter. Give --repeats skip if both saw the same packets, or --repeats keep if the traffic "
             "was split between them";
    case RecordInDoubt::Kind::kBlend:
      return "several exporters seem to have counted this record's connection a little differently, and it "
             "names none. Export the records with their exporters: nfdump prints them as %ra. Or give "
             "--fullest-view for an estimate, which can be 2% off";
    case RecordInDoubt::Kind::kTangle:
      return "this record disagrees with another of its connection, and names no exporter. Give --repeats "
             "keep if there is only one, or else export the records with their exporters: nfdump prints them "
             "as %ra";
  }
  std::unreachable();
}

// Whether one exporter has records of different crossings for the same time, by more than rounding explains.
// Samples are left out, as a packet is sampled once, wherever it enters.
bool has_crossings_side_by_side(std::span<const Sighting> in_time_order) {
  boost::container::small_vector<const Sighting*, 8> longest;  // Of each exporter's records, the last to end.
  for (const Sighting& record : in_time_order) {
    if (!record.names_exporter() || record.row.duration == 0s) continue;
    const auto earlier = std::ranges::find(longest, record.observer, &Sighting::observer);
    if (earlier == longest.end()) {
      if (longest.size() < kMostExportersOnPath) longest.push_back(&record);
      continue;
    }
    const Sighting& other = **earlier;
    const Duration shared = std::min(other.end(), record.end()) - record.row.start;
    if (other.crossing != record.crossing &&
        (shared > kClockSlack || 2 * shared >= std::min(other.row.duration, record.row.duration)))
      return true;
    if (record.end() > other.end()) *earlier = &record;
  }
  return false;
}

// Gives each crossing of an exporter an observer of its own. A second call undoes the first.
void toggle_crossings(std::span<Sighting> records) {
  for (Sighting& each : records) {
    if (each.names_exporter())
      each.observer ^= (std::uint64_t{each.crossing.in} << 32U | each.crossing.out) << 1U;
  }
}

// The line cards of one switch export under domains of their own, but number its interfaces alike.
bool line_cards_fork(std::span<const Account> accounts) {
  accounts = accounts.first(std::min(accounts.size(), kMostExportersOnPath));
  return std::ranges::any_of(accounts, [&](const Account& one) {
    const Sighting& own = one.sightings.front();
    return own.names_exporter() && std::ranges::any_of(accounts, [&](const Account& other) {
             return other.sightings.front().chassis == own.chassis && are_forked(one, other);
           });
  });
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
  const bool lone_instant = unnamed && instant && !(continues && sighting.row.start <= episode_end_);
  const bool brief = unnamed && !continues && is_rounded(sighting) && sighting.row.duration <= 1s;
  if ((lone_instant || brief) && HELIO_TRY(repeats_instant(sighting))) return {};
  if (lone_instant) {
    if (intake_.options().repeats != Repeats::kKeep) instants_[sighting.row.bytes] = sighting.row.start;
    return intake_.keep(sighting.row);
  }
  if (!continues) HELIO_TRY(flush());
  episode_.push_back(sighting);
  episode_end_ = std::max(episode_end_, sighting.end());
  return {};
}

Result<bool> DuplicateFilter::repeats_instant(const Sighting& sighting) {
  const TraceRow& row = sighting.row;
  if (intake_.options().repeats == Repeats::kKeep) return false;
  if (std::exchange(flow_of_instants_, sighting.flow) != sighting.flow) instants_.clear();
  // Rounded times make an instant of a whole brief flow, of which two views may differ a little.
  const Bytes margin = is_rounded(sighting) ? row.bytes / 16 : Bytes(0);
  const auto end = instants_.upper_bound(row.bytes + margin);
  auto earlier = instants_.lower_bound(row.bytes - margin);
  while (earlier != end && row.start - earlier->second > kClockSlack) earlier = instants_.erase(earlier);
  if (earlier == end) return false;
  if (!intake_.options().repeats) HELIO_TRY(stop_at({RecordInDoubt::Kind::kRepeat, row}));
  if (row.bytes <= earlier->first) {
    intake_.skip(SkipCause::kDuplicate, row.bytes);
    return true;
  }
  // The fuller view counts, so this one adds what the earlier one missed.
  TraceRow missed = row;
  missed.bytes -= earlier->first;
  intake_.report().skipped[SkipCause::kDuplicate].bytes += earlier->first;
  instants_[row.bytes] = earlier->second;
  instants_.erase(earlier);
  HELIO_TRY(intake_.keep(missed));
  return true;
}

Result<> DuplicateFilter::finish() {
  HELIO_TRY(flush());
  HELIO_TRY(check_counters());
  exporters_known_ = true;
  HELIO_TRY(postponed_.drain([&](const Sighting& sighting) { return add(sighting); }));
  HELIO_TRY(flush());
  if (intake_.options().repeats != Repeats::kKeep)
    HELIO_TRY(weigh(RecordInDoubt::Kind::kShift, shifted_.finish()));
  return weigh(RecordInDoubt::Kind::kPart, sprayed_);
}

Result<> DuplicateFilter::weigh(RecordInDoubt::Kind kind, const BytesInDoubt& doubt) {
  if (!doubt.first) return {};
  Result<> stop = stop_at({kind, *doubt.first});
  if (!nearly_equal(kept_, kept_ - doubt.bytes)) return stop;
  intake_.report().warnings.push_back(
      fmt::format("{} bytes are in doubt, as at {}", doubt.bytes.value, stop.error().message));
  return {};
}

Result<> DuplicateFilter::keep(const Sighting& sighting) {
  shifted_.add(sighting, true);
  kept_ += sighting.row.bytes;
  return intake_.keep(sighting.row);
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
    HELIO_TRY(keep(episode_.front()));
  } else if (!episode_.empty() && !HELIO_TRY(settle_episode())) {
    for (const Sighting& sighting : episode_) HELIO_TRY(postponed_.add(sighting));
  }
  episode_.clear();
  episode_end_ = 0s;
  return {};
}

Result<bool> DuplicateFilter::settle_episode() {
  const std::optional<Repeats> repeats = intake_.options().repeats;
  observed_ = episode_;
  const bool by_crossing = episode_.front().has_ports() && has_crossings_side_by_side(episode_);
  if (by_crossing) toggle_crossings(observed_);
  if (const auto doubt = infer_observers(observed_, repeats, Preference::kFirst)) HELIO_TRY(stop_at(*doubt));
  if (!HELIO_TRY(resolve_overlaps())) return false;
  HELIO_TRY(check_other_reading());

  const bool rounded = std::ranges::all_of(episode_, is_rounded);
  const bool unnamed = std::ranges::none_of(episode_, &Sighting::names_exporter);
  const Sighting* misfit = unnamed ? misfit_among_unnamed(observed_, rounded) : nullptr;
  const Sighting* misplaced = unnamed ? may_be_misplaced(observed_) : nullptr;
  if (misplaced != nullptr) misfit = misplaced;
  const bool tangled = rounded || misplaced != nullptr;
  if (misfit != nullptr && repeats == Repeats::kKeep) {
    observed_ = episode_;
    sort_by_observer(observed_);
    if (!HELIO_TRY(resolve_overlaps())) return false;
  } else if (misfit != nullptr && (tangled || !repeats)) {
    // Otherwise the fullest view can be trusted, once the user says that there are several.
    HELIO_TRY(stop_at({tangled ? RecordInDoubt::Kind::kTangle : RecordInDoubt::Kind::kRepeat, misfit->row}));
  }
  HELIO_TRY(join_parts(by_crossing));
  join_sprayed_parts();
  if (const Sighting* mixed = unnamed && !intake_.options().fullest_view ? may_be_mixed(observed_) : nullptr)
    HELIO_TRY(stop_at({RecordInDoubt::Kind::kBlend, mixed->row}));
  HELIO_TRY(keep_best_observers());
  return true;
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
  // Views that agree to the byte are no mix, and leave no room for another count.
  const Bytes own = bytes_that_count(observed_);
  const Bytes others = bytes_that_count(other);
  if (are_plainly_copies(accounts_of(other), false) ? own == others : nearly_equal(own, others)) return {};
  return stop_at({RecordInDoubt::Kind::kTangle, of_second->row});
}

Result<> DuplicateFilter::join_parts(bool by_crossing) {
  const std::optional<Repeats> repeats = intake_.options().repeats;
  if (repeats == Repeats::kSkip) return {};
  const Accounts accounts = accounts_of(observed_);
  const bool has_ports = episode_.front().has_ports();
  const bool by_card = has_ports && line_cards_fork({accounts.data(), accounts.size()});
  if (accounts.size() == 1 || (has_ports && !by_crossing && !by_card)) return {};
  if (!repeats && are_plainly_copies(accounts, has_ports)) return {};
  std::vector<Sighting> joined = observed_;
  if (by_crossing) toggle_crossings(joined);
  for (Sighting& each : joined) {
    if (!has_ports) each.observer = observed_.front().observer;
    if (by_card && each.names_exporter()) each.observer = std::uint64_t{each.chassis} << 1U | 1U;
  }
  std::ranges::stable_sort(joined, {}, &Sighting::observer);
  if (repeats) {
    observed_ = std::move(joined);
  } else if (!nearly_equal(bytes_that_count(observed_), bytes_that_count(joined))) {
    return stop_at({RecordInDoubt::Kind::kPart, accounts[1].sightings.front().row});
  }
  return {};
}

void DuplicateFilter::join_sprayed_parts() {
  const std::optional<Repeats> repeats = intake_.options().repeats;
  if (repeats == Repeats::kSkip || !episode_.front().has_ports()) return;
  const Sighting* part = sprayed_part(accounts_of(observed_));
  if (part == nullptr) return;
  std::vector<Sighting> joined = observed_;
  for (Sighting& each : joined) each.observer = part->observer;
  if (repeats) {
    observed_ = std::move(joined);
  } else {
    sprayed_.add(bytes_that_count(joined) - bytes_that_count(observed_), part->row);
  }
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
    if (counts) return keep(sighting);
    shifted_.add(sighting, false);
    skipped_samples_ |= sighting.sampling_rate > 1 && sighting.row.bytes > Bytes(0);
    intake_.skip(SkipCause::kDuplicate, sighting.row.bytes);
    return {};
  });
}

}  // namespace heliostat
