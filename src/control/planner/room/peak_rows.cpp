#include "control/planner/room/peak_rows.h"

namespace heliostat::planning {
namespace {

// Pairs that keep pausing count by their means, but any one of them may send alone.
HELIO_INNER_LOOP Rate sent_beyond_circuits(const Board& board, TorId src) {
  Rate sum;
  Rate most;
  for (const PairEntry& entry : board.row(src).pairs) {
    const int circuits = count(board.ports().spines_of({src, entry.dst}));
    const Rate beyond = std::max(Rate(entry.rate) - board.circuit_rate({src, entry.dst}) * circuits, Rate());
    sum += entry.share == kAlways ? beyond : Demand{beyond, entry.share}.mean();
    most = std::max(most, beyond);
  }
  return std::max(sum, most);
}

}  // namespace

PeakRows::PeakRows(const Board& board, Ledger& ledger)
    : board_(board),
      ledger_(ledger),
      peaks_(board.fabric()),
      outdated_(board.fabric().tors),
      rows_(board.rows()),
      uncarried_(board.fabric().tors),
      sum_of_peaks_(board.fabric().tors),
      bound_for_(board.fabric().tors),
      loads_(board.fabric().tors) {}

void PeakRows::recall(DemandPeaks peaks) {
  peaks_ = std::move(peaks);
  if (peaks_.has_traffic()) history_.set_past_unknown();
  outdate_all();
}

void PeakRows::take_over(const PeakRows& planners) {
  peaks_ = planners.peaks_;
  history_ = planners.history_;
  now_ = planners.now_;
  oldest_wait_ = planners.oldest_wait_;
  outdate_all();
}

void PeakRows::advance(Time now) {
  now_ = std::max(now_, now);
  history_.advance(now_, [&] { return board_.total_traffic(); });
  if (!peaks_.advance(now_, [&](TorId tor) { return board_.conditions().stale(tor); })) return;
  erase_if(at_stake_, [&](const auto& each) { return now_ > each.second + DemandPeaks::kSpan; });
  outdate_all();
}

void PeakRows::note(const RowView& row) {
  peaks_.note(row.src, board_.row(row.src), row, [&] { return sent_beyond_circuits(board_, row.src); });
  outdated_.add(row.src);
}

void PeakRows::set_oldest_wait(Time asked_at) {
  if (std::exchange(oldest_wait_, asked_at) != asked_at && board_.conditions().tors_gone > 0) outdate_all();
}

Demand PeakRows::put_at_stake(TorPair pair) {
  if (at_stake_.insert_or_assign(pair, now_).second) outdated_.add(pair.src);
  return {peak_of(pair)};
}

Rate PeakRows::peak_of(TorPair pair) const {
  const Rate newest = board_.row(pair.src).find(pair.dst).rate;
  if (!keeps_peaks(pair.src) || !keeps_peaks(pair.dst)) return newest;
  return std::max(newest, peaks_.of(pair.src, pair.dst));
}

void PeakRows::refresh() {
  ledger_.rebooked().drain([&](TorId src) { outdated_.add(src); });
  if (outdated_.empty()) return;
  outdated_.drain([&](TorId src) {
    count_loads(src, -1);
    rebuild(src);
    count_loads(src, 1);
  });
  loads_.crowded = ledger_.loads().crowded;
}

bool PeakRows::keeps_peaks(TorId tor) const {
  const Conditions& conditions = board_.conditions();
  const ControlSettings& control = board_.fabric().control;
  if (!conditions.gone(tor)) return true;
  const Time heard_at = conditions.gone_at[tor] - control.lease;
  if (now_ < heard_at + longest_restart(control)) return true;
  return !predates(heard_at, oldest_wait_, control) && !peaks_.was_silent_before_waits(tor);
}

bool PeakRows::any_frozen() const {
  return std::ranges::any_of(rows_.ids(),
                             [&](TorId tor) { return board_.conditions().stale(tor) && keeps_peaks(tor); });
}

bool PeakRows::misses_traffic(const std::function<bool(TorId)>& counts) {
  const Conditions& conditions = board_.conditions();
  const auto is_missed = [&](TorId tor) { return conditions.stale(tor) && counts(tor); };
  if (conditions.tors_gone + conditions.tors_unheard == 0 || std::ranges::none_of(rows_.ids(), is_missed))
    return false;
  return std::ranges::any_of(rows_.ids(), [&](TorId src) {
    const DemandPeaks::OfSender peaks = with_newest(src, peaks_.of(src));
    work_ += 1 + std::ssize(peaks.pairs);
    if (is_missed(src)) return !peaks.pairs.empty() || peaks.remainder > ShortRate();
    return std::ranges::any_of(peaks.pairs, is_missed, &PairDemand::dst);
  });
}

// The peaks bound the history, which may be unknown, or include a ToR that has died since.
bool PeakRows::in_lull() const {
  if (history_.is_busy()) return false;
  Rate sent;
  Rate at_peak;
  for (const TorId src : rows_.ids()) {
    sent += board_.row(src).named_rate() + Rate(board_.row(src).remainder);
    at_peak += sum_of_peaks_[src];
  }
  return sent < at_peak * 63 / 64;
}

// The total would not do, as others may fill a pause. Each sender counts, since only the sum of the queues is
// known, and one's traffic can fill another's. There is no margin, as a slight dip empties a slow queue.
bool PeakRows::all_send_at_peak() const {
  return std::ranges::all_of(rows_.ids(), [&](TorId src) {
    const Row& row = board_.row(src);
    const auto is_reached = [&](const PairEntry& peak) { return row.find(peak.dst).rate >= peak.rate; };
    return row.remainder >= rows_[src].remainder && std::ranges::all_of(rows_[src].pairs, is_reached);
  });
}

// With the newest row.
DemandPeaks::OfSender PeakRows::peaks_of(TorId src) const {
  if (!keeps_peaks(src)) return {};
  DemandPeaks::OfSender peaks = peaks_.of(src);
  std::erase_if(peaks.pairs, [&](const PairDemand& pair) { return !keeps_peaks(pair.dst); });
  return with_newest(src, std::move(peaks));
}

DemandPeaks::OfSender PeakRows::with_newest(TorId src, DemandPeaks::OfSender peaks) const {
  const Row& newest = board_.row(src);
  peaks.raise({newest.remainder, std::min(sent_beyond_circuits(board_, src), kMaxDemand)});
  for (const PairEntry& entry : newest.pairs) peaks.raise(entry.dst, entry.rate);
  return peaks;
}

void PeakRows::rebuild(TorId src) {
  constexpr std::int64_t kWorkPerPeak = 3;
  const Row& newest = board_.row(src);
  DemandPeaks::OfSender peaks = peaks_of(src);
  // Of equal peaks the latest count first, so that all senders add what they sent at about one time. By ToR
  // number they would all add the same receiver, which they may never have sent to together.
  std::ranges::stable_sort(peaks.pairs, std::greater(), &PairDemand::rate);
  Row& row = rows_[src];
  row.free_buffer = newest.free_buffer;
  row.remainder = peaks.remainder;
  row.congested = newest.congested;
  row.pairs.clear();
  Rate may_add = peaks.uncarried;
  sum_of_peaks_[src] = peaks.remainder;
  for (const PairDemand& peak : peaks.pairs) {
    sum_of_peaks_[src] += peak.rate;
    const TorPair pair{src, peak.dst};
    Rate rate = peak.rate;
    if (!at_stake_.contains(pair) && !board_.on_drained_port(pair)) {
      const Rate carried = std::min(rate, board_.circuit_rate(pair) * count(board_.ports().spines_of(pair)));
      const Rate sure = std::max(carried, newest.find(peak.dst).mean());
      rate = std::min(rate, sure + may_add);
      may_add -= rate - sure;
    }
    if (rate > Rate()) row.pairs.push_back({rate, peak.dst});
  }
  std::ranges::sort(row.pairs, {}, &PairEntry::dst);
  uncarried_[src].clear();
  for (const PairEntry& entry : row.pairs)
    uncarried_[src].emplace_back(
        entry.demand().beyond(board_.circuit_rate({src, entry.dst}), board_.circuits({src, entry.dst})));
  loads_.senders[src] = ledger_.loads().senders[src];
  loads_.senders[src].remainder = row.remainder;
  work_ += kWorkPerBookedRow + (kWorkPerPeak * std::ssize(peaks.pairs));
}

void PeakRows::count_loads(TorId src, std::int64_t sign) {
  const Row& row = rows_[src];
  loads_.total_remainder += Rate(row.remainder) * sign;
  for (std::size_t index = 0; index < row.pairs.size(); ++index) {
    const PairEntry& entry = row.pairs[index];
    const Rate uncarried = Rate(uncarried_[src][index]) * sign;
    bound_for_[entry.dst] += Rate(entry.rate) * sign;
    for (const Side side : {sender(src), receiver(entry.dst)}) loads_.unplanned[side] += uncarried;
    loads_.total_unplanned += uncarried;
  }
}

void PeakRows::outdate_all() {
  for (const TorId src : rows_.ids()) outdated_.add(src);
}

}  // namespace heliostat::planning
