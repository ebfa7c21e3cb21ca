#include "planner/rush.h"

#include "base/prefetch.h"

namespace heliostat::planning {
namespace {

constexpr std::size_t kRowsSampled = 32;  // Fewer than these are never a burst.
constexpr std::size_t kRowsAtOnce = 128;
constexpr std::size_t kWiresAtOnce = 512;

}  // namespace

Rush::Rush(Board& board, const Strategy& strategy)
    : board_(board),
      strategy_(strategy),
      idle_(2 * board.fabric().tors),
      open_(idle_.size()),
      senders_(board.fabric().tors) {}

std::size_t Rush::rows_of_burst() const { return std::max(board_.fabric().tors / 16, kRowsSampled); }

std::int64_t Rush::take(Time now, std::span<const RowView> rows) {
  if (rows.empty() || (caught_up() && !may_begin_burst(rows))) return enter(now, rows);
  DemandRows& kept = kept_.emplace_back(now).rows;
  kept.reserve(rows.size());
  for (const RowView& row : rows) kept.add(row);
  rows_taken_ += rows.size();
  // Rows that never stop must not keep the other needs waiting.
  return rows_taken_ > 2 * board_.fabric().tors ? catch_up() : 0;
}

// Needs that are left over wait longer than they would have. The fuller the fabric, the more there are.
bool Rush::may_begin_burst(std::span<const RowView> rows) const {
  if (rows.size() < kRowsSampled || board_.fabric().planner.by_whole_spines()) return false;
  std::int64_t wanted = 0;
  for (std::size_t sample = 0; sample < kRowsSampled; ++sample) {
    for (const PairDemand& pair : rows[sample * rows.size() / kRowsSampled].pairs)
      wanted += board_.demand().surely_wanted(pair.demand());
  }
  const std::int64_t ports = std::int64_t{kRowsSampled} * board_.usable_lanes();
  const std::int64_t most = board_.fabric().planner.burst_fill_percent;
  return most > 0 && 100 * wanted <= most * ports && strategy_.may_rush(rows[0].src);
}

std::int64_t Rush::advance(Effort& effort, Stage& stage) {
  if (!begun_ && rows_taken_ < rows_of_burst()) return catch_up();
  const bool begins = !std::exchange(begun_, true);
  const std::int64_t work = (begins ? begin() : 0) + skim();
  if (begins && 2 * untried_.size() < rows_of_burst()) return work + catch_up();
  place(effort, stage);
  if (stage.changes.size() < rows_of_burst()) {
    while (!caught_up() && !effort.spent()) effort.work += enter_some();
  }
  effort.resume_at(effort.now);
  return work;
}

HELIO_INNER_LOOP std::int64_t Rush::begin() {
  untried_.clear();
  blocked_.clear();
  for (const End end : idle_.ids()) {
    idle_[end] = board_.ports().cheaper_than(end, 1);
    open_[end] = int{!board_.stale(tor_of(end))} & int{board_.demand().wanted(end) <= board_.usable_lanes()};
  }
  for (const TorId src : senders_.ids()) {
    senders_[src] = {.offered = idle_[sender(src)]};
    close(src, board_.demanded(src));
  }
  return std::ssize(senders_);
}

// A circuit that its pair could do without costs nothing, but may carry traffic.
inline void Rush::close(TorId src, LaneSet lanes) {
  for_each_lane(idle_[sender(src)] & lanes,
                [&](Lane lane) { idle_[receiver(board_.ports().peer(sender(src), lane))] &= ~only(lane); });
  idle_[sender(src)] &= ~lanes;
}

HELIO_INNER_LOOP std::int64_t Rush::skim() {
  constexpr std::size_t kAhead = 6;
  std::int64_t rows = 0;
  for (Batch& batch : kept_) {
    if (std::exchange(batch.skimmed, true)) continue;
    rows += std::ssize(batch.rows);
    for_each_ahead<kAhead>(
        batch.rows,
        [&](const RowView& row) {
          board_.prefetch_ports(row.src);
          prefetch(row.pairs);
        },
        [&](const RowView& row) {
          if (!senders_[row.src].lacked) skim_row(row);
        });
  }
  if (rows > 0) std::ranges::copy(std::exchange(blocked_, {}), std::back_inserter(untried_));
  return kWorkPerSkimmedRow * rows;
}

// Which pairs lack circuits is hard to predict, so they are picked out without a branch.
inline void Rush::skim_row(const RowView& row) {
  const PortTable& ports = board_.ports();
  const End end = sender(row.src);
  std::array<Lack, kMaxRowEntries> lacks;
  std::size_t lacking = 0;
  LaneSet named = 0;
  std::int64_t all_wanted = 0;
  for (const PairDemand& demand : row.pairs) {
    const TorPair pair{row.src, demand.dst};
    const LaneSet lanes = ports.lanes_of(pair);
    const int wanted = board_.demand().surely_wanted(demand.demand());
    named |= lanes;
    all_wanted += wanted;
    lacks[lacking] = {pair, wanted - count(lanes)};
    lacking += lacks[lacking].circuits > 0 ? 1 : 0;
  }
  close(row.src, named);
  Sender& state = senders_[row.src];
  const LaneSet ended = board_.demanded(row.src) & ~named & ports.cheaper_than(end, kLocked) &
                        ~ports.cheaper_than(end, kLeastTraffic) & ~state.offered;
  state = {state.offered | ended, lacking > 0};
  idle_[end] |= ended;
  for_each_lane(ended, [&](Lane lane) { idle_[receiver(ports.peer(end, lane))] |= only(lane); });
  if (all_wanted <= board_.usable_lanes() && !board_.stale(row.src) && strategy_.may_rush(row.src))
    untried_.insert(untried_.end(), lacks.begin(), lacks.begin() + static_cast<std::ptrdiff_t>(lacking));
}

HELIO_INNER_LOOP void Rush::place(Effort& effort, Stage& stage) {
  const std::size_t before = staged_.size();
  for (; !untried_.empty() && !effort.spent(); untried_.pop_back(), effort.work += kWorkPerRushedPair) {
    Lack lack = untried_.back();
    const auto [src, dst] = lack.pair;
    if (open_[receiver(dst)] == 0) continue;
    LaneSet& from = idle_[sender(src)];
    LaneSet& to = idle_[receiver(dst)];
    for (; lack.circuits > 0 && (from & to) != 0; --lack.circuits) {
      const Lane lane = first(from & to);
      from &= ~only(lane);
      to &= ~only(lane);
      staged_.push_back({lane, src, dst});
    }
    if (lack.circuits > 0) blocked_.push_back(lack);
  }
  stage.changes.reserve(staged_.size() - before);
  for (const Wire& wire : std::span(staged_).subspan(before))
    stage.changes.push_back({board_.log().spine_of(wire.lane), wire.src, wire.dst});
  if (staged_.size() > before) staged_at_ = effort.now;
}

std::int64_t Rush::catch_up() {
  std::int64_t work = 0;
  while (!caught_up()) work += enter_some();
  return work;
}

std::int64_t Rush::enter_some() {
  const std::int64_t work = kept_.empty() ? enter_wires() : enter_rows();
  if (caught_up()) {
    begun_ = false;
    rows_taken_ = 0;
  }
  return work;
}

std::int64_t Rush::enter_rows() {
  Batch& batch = kept_.front();
  views_.clear();
  while (batch.entered < batch.rows.size() && views_.size() < kRowsAtOnce)
    views_.push_back(batch.rows[batch.entered++]);
  const std::int64_t work = enter(batch.at, views_);
  if (batch.entered == batch.rows.size()) kept_.pop_front();
  return work;
}

std::int64_t Rush::enter(Time now, std::span<const RowView> rows) {
  return (kWorkPerRow * std::ssize(rows)) + (kWorkPerChangedPair * board_.set_demand(now, rows));
}

// No two of them share a port, so their order does not matter.
std::int64_t Rush::enter_wires() {
  const std::size_t some = std::min(staged_.size(), kWiresAtOnce);
  board_.adopt(staged_at_, std::span(staged_).last(some));
  staged_.resize(staged_.size() - some);
  return kWorkPerIdleWire * static_cast<std::int64_t>(some);
}

}  // namespace heliostat::planning
