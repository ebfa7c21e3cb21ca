#include "experiment/trace/import/duplicates.h"

#include <boost/container/small_vector.hpp>
#include <functional>
#include <ranges>
#include <span>

#include "experiment/trace/import/observers.h"

namespace heliostat {
namespace {

constexpr Duration kSampleSilence = 60s;  // A flow can live this long between two samples of it.
constexpr std::int64_t kMostBlend = 80;   // Readings that differ by one part in this only mix like views.
constexpr std::size_t kMostExportersOnPath = 64;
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
    case RecordInDoubt::Kind::kPart:
      return "another record has this one's addresses and time, but was taken at another interface or "
             "exporter. Give --repeats skip if both saw the same packets, or --repeats keep if the traffic "
             "was split between them";
    case RecordInDoubt::Kind::kBlend:
      return "several exporters seem to have counted this record's connection a little differently, and it "
             "names none. Export the records with their exporters: nfdump prints them as %ra. Or give "
             "--fullest-view for an estimate, which can be 2% too high";
    case RecordInDoubt::Kind::kTangle:
      return "this record disagrees with another of its connection, and names no exporter. Give --repeats "
             "keep if there is only one, or else export the records with their exporters: nfdump prints them "
             "as %ra";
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

// Packets that enter or leave by one interface may have been sprayed evenly over the others.
bool are_forked(const Account& one, const Account& other) {
  const Crossing a = one.sightings.front().crossing;
  const Crossing b = other.sightings.front().crossing;
  return (a.in == b.in) != (a.out == b.out);
}

// Views that count exactly the same bytes saw the same packets, unless they fork.
bool are_plainly_copies(const Accounts& accounts, bool by_crossing) {
  return accounts.front().bytes == accounts.back().bytes &&
         !(by_crossing &&
           std::ranges::any_of(accounts, std::bind_front(are_forked, std::cref(accounts.front()))));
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

bool nearly_equal(Bytes a, Bytes b) { return std::max(a, b) - std::min(a, b) <= a / kMostBlend; }

bool is_rounded(const Sighting& record) { return record.row.start % 1s == 0s; }

// Whether a view ends in two records that may be one, seen by exporters that rounded it to different seconds.
// If a third is as near to them, they are a stream.
bool ends_in_near_copies(std::span<const Sighting> view) {
  boost::container::small_vector<const Sighting*, 3> last;  // The latest first.
  for (const Sighting& each : view | std::views::reverse) {
    if (each.row.bytes > Bytes(0) && last.size() < 3) last.push_back(&each);
  }
  const auto near = [&](std::size_t i) {
    return i + 1 < last.size() && end_together(last[i]->end() - last[i + 1]->end() - 1s, 0s);
  };
  return near(0) && !near(1) && alike(last[0]->row.bytes, last[1]->row.bytes);
}

// Whether a view is three records, of which one may be the other two as another exporter saw them.
bool is_a_whole_and_its_parts(const Account& view) {
  return view.sightings.size() == 3 &&
         view.sightings.back().row.start - view.sightings.front().row.start <= kClockSlack &&
         std::ranges::any_of(view.sightings, [&](const Sighting& each) {
           return each.row.bytes == view.bytes - each.row.bytes;
         });
}

// Records that start within one second may have run side by side as well as in turn.
bool shares_a_start(const Account& view) {
  auto counted =
      view.sightings | std::views::filter([](const Sighting& each) { return each.row.bytes > Bytes(0); });
  return std::ranges::adjacent_find(counted, {}, [](const Sighting& each) { return each.row.start; }) !=
         counted.end();
}

// Exporters that go unnamed are only inferred. If that was done rightly, each one's view is the whole flow.
// Gives a record that shows otherwise.
const Sighting* misfit_among_unnamed(std::span<Sighting> by_observer, bool rounded) {
  const Accounts views = accounts_of(by_observer);
  const bool agree = bytes_that_count(by_observer) == views.front().bytes &&
                     nearly_equal(views.front().bytes, views.back().bytes);
  const bool confirmed = views.size() > 1 && are_plainly_copies(views, false);
  const bool blurred =
      rounded && !confirmed &&
      (shares_a_start(views.front()) ||
       (views.size() == 1 && (ends_in_near_copies(by_observer) || is_a_whole_and_its_parts(views.front()))));
  if (agree && !blurred) return nullptr;
  return &views.back().sightings.back();
}

// A view that exceeds another by as much as one of its own records may have been given that record wrongly.
const Sighting* may_be_misplaced(std::span<Sighting> by_observer) {
  const Accounts views = accounts_of(by_observer);
  const auto record = std::ranges::find_if(views.front().sightings, [&](const Sighting& each) {
    return each.row.bytes > Bytes(0) && each.row.bytes <= views.front().bytes - views.back().bytes;
  });
  return record == views.front().sightings.end() ? nullptr : &*record;
}

// A record that begins about where one of another view ends may as well belong to that view. That matters
// unless all views count the same.
const Sighting* may_be_mixed(std::span<Sighting> by_observer) {
  const Accounts views = accounts_of(by_observer);
  if (bytes_that_count(by_observer) == views.back().bytes) return nullptr;
  const auto record = std::ranges::find_if(by_observer, [&](const Sighting& each) {
    return std::ranges::any_of(views, [&](const Account& view) {
      const auto before =
          std::ranges::lower_bound(view.sightings, each.row.start - kClockSlack, {}, &Sighting::end);
      return before != view.sightings.end() && before->observer != each.observer &&
             before->end() <= each.row.start + kClockSlack;
    });
  });
  return record == by_observer.end() ? nullptr : &*record;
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
  intake_.skip(SkipCause::kDuplicate, row.bytes);
  return true;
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
    skipped_samples_ |= sighting.sampling_rate > 1 && sighting.row.bytes > Bytes(0);
    intake_.skip(SkipCause::kDuplicate, sighting.row.bytes);
    return {};
  });
}

}  // namespace heliostat
