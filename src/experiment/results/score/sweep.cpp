#include "experiment/results/score/sweep.h"

#include "fabric/rack_classes.h"

namespace heliostat {
namespace {

constexpr std::int64_t kStaleAfterUs = 100'000;

// An agenda takes no negative times, and these are whole microseconds, of any size that a file may give.
constexpr std::int64_t kEarliestUs = -(std::int64_t{1} << 61);
Duration key_of(std::int64_t at_us) {
  return Duration(std::clamp(at_us, kEarliestUs, -kEarliestUs) - kEarliestUs);
}

}  // namespace

Sweep::Sweep(const Fabric& fabric, const Trace& trace, TorId first, TorId end, const ScoreOptions& options)
    : fabric_(fabric),
      first_(first),
      end_(end),
      times_{whole_us(fabric.demand_aware.shortest_dark()), whole_us(options.window_from),
             whole_us(options.window_to)},
      options_(options),
      traffic_(trace.rows(first, end)),
      next_traffic_(traffic_->next()),
      tors_(fabric.tors),
      was_due_((end.value - first.value) * tors_),
      tally_(fabric.tors, trace.length()) {}

void Sweep::add(std::span<const CircuitRow> rows) {
  for (const CircuitRow& row : rows) {
    const Pair pair(row.src, row.dst);
    if (row.src < first_ || row.src >= end_ || row.down_us < row.up_us || excluded(pair)) continue;
    start_traffic_up_to(row.up_us);
    PairTimeline& timeline = open(pair, row.up_us);
    ++timeline.lit;
    tally_.circuits += row.up_us >= 0 ? 1 : 0;
    timeline.last_needed_us = row.needed_us;
    endings_.push({.at = key_of(row.down_us),
                   .amount = timeline.carried_each,
                   .pair = pair,
                   .is_circuit = true,
                   .is_inherited = row.up_us < 0,
                   .was_stale = !row.unneeded && timeline.due() == 0 && was_due_[index_of(pair)] &&
                                !lately_due(pair, row.up_us)});
  }
}

void Sweep::finish() {
  start_traffic_up_to(Distribution::kInfinite);
  end_before(Distribution::kInfinite);
}

bool Sweep::excluded(Pair pair) const {
  const auto is_out = [&](TorId tor) {
    return options_.excluded_first <= tor && tor <= options_.excluded_last;
  };
  return is_out(pair.first) || is_out(pair.second);
}

void Sweep::start_traffic_up_to(std::int64_t at_us) {
  for (; next_traffic_ && whole_us(next_traffic_->start) <= at_us; next_traffic_ = traffic_->next()) {
    const TraceRow& row = *next_traffic_;
    const Pair pair(row.src, row.dst);
    if (row.duration == 0s) ++tally_.flows;
    if (row.duration == 0s || row.dst == kAllTors || excluded(pair)) continue;
    const FineRate rate = fine_rate(row);
    open(pair, whole_us(row.start)).rate += rate;
    endings_.push({.at = key_of(whole_us(row.start + row.duration)), .amount = rate, .pair = pair});
  }
}

// Rows start before others end at the same instant, so a pair is never forgotten in the middle of a need.
PairTimeline& Sweep::open(Pair pair, std::int64_t at_us) {
  end_before(at_us);
  const auto [entry, is_new] = pairs_.try_emplace(pair, PairTimeline{.now_us = at_us});
  PairTimeline& timeline = entry->second;
  if (is_new) {
    timeline.circuit_rate = fine_rate(fabric_.circuit_rate(pair.first, pair.second));
    timeline.shares_a_spine = !kept_apart(fabric_, pair.first, pair.second);
  }
  timeline.advance(at_us, times_, ended_);
  count_ended(pair);
  ++timeline.rows_open;
  return timeline;
}

void Sweep::end_before(std::int64_t at_us) {
  while (endings_.next_due() != Duration::max() && endings_.next_due().count() + kEarliestUs < at_us) {
    due_ = endings_.take_due();
    std::ranges::sort(due_);
    for (const Ending& ending : due_) end(ending);
  }
}

void Sweep::end(const Ending& ending) {
  const std::int64_t at_us = ending.at.count() + kEarliestUs;
  const auto entry = pairs_.find(ending.pair);
  PairTimeline& timeline = entry->second;
  timeline.advance(at_us, times_, ended_);
  const bool was_due = timeline.due() > 0;
  if (!ending.is_circuit) timeline.rate -= ending.amount;
  if (was_due && timeline.due() == 0) note_due(ending.pair, at_us);
  if (ending.is_circuit) {
    --timeline.lit;
    const Microbits carried = timeline.carried_each - ending.amount;
    if (!ending.is_inherited && carried < Microbits{timeline.circuit_rate} * times_.dark_us / 2) {
      ++tally_.circuits_in_vain;
      if (ending.was_stale) ++tally_.circuits_stale;
    }
  }
  if (--timeline.rows_open == 0) {
    timeline.end_needs_above(0, ended_);
    tally_.add_traffic(ending.pair.first, ending.pair.second, timeline);
    pairs_.erase(entry);
  }
  count_ended(ending.pair);
}

void Sweep::note_due(Pair pair, std::int64_t until_us) {
  if (until_us >= forget_at_us_) {
    std::swap(due_until_us_[0], due_until_us_[1]);
    due_until_us_[0].clear();
    forget_at_us_ = until_us + kStaleAfterUs;
  }
  due_until_us_[0][pair] = until_us;
  was_due_[index_of(pair)] = true;
}

bool Sweep::lately_due(Pair pair, std::int64_t at_us) const {
  return std::ranges::any_of(due_until_us_, [&](const auto& times) {
    const auto found = times.find(pair);
    return found != times.end() && at_us - found->second < kStaleAfterUs;
  });
}

void Sweep::count_ended(Pair pair) {
  for (const ScoredNeed& need : ended_) {
    const bool timed =
        need.onset_us > whole_us(options_.window_from) && need.onset_us <= whole_us(options_.window_to);
    tally_.add_need(pair.first, pair.second, need, timed);
    if (need.onset_us == 0 && options_.window_from == 0s) tally_.add_first_need(need);
  }
  ended_.clear();
}

}  // namespace heliostat
