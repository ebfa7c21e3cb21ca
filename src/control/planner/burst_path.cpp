#include "control/planner/burst_path.h"

#include "base/prefetch.h"

namespace heliostat::planning {
namespace {

constexpr std::size_t kRowsSampled = 32;  // Fewer than these are never a burst.
constexpr std::size_t kRowsAtOnce = 1024;
constexpr std::size_t kWiresAtOnce = 4096;
constexpr std::int64_t kWorkPerSkimmedRow = 6;
constexpr std::int64_t kWorkPerPlacedPair = 2;

}  // namespace

BurstPath::BurstPath(Board& board, const Strategy& strategy)
    : board_(board),
      strategy_(strategy),
      idle_(2 * board.fabric().tors),
      empty_(idle_.size()),
      open_(idle_.size()),
      senders_(board.fabric().tors),
      rows_kept_(board.fabric().tors),
      staged_to_(board.fabric().tors * board.lanes()) {}

std::size_t BurstPath::rows_of_burst() const { return std::max(board_.fabric().tors / 16, kRowsSampled); }

void BurstPath::take(Time now, std::span<const RowView> rows) {
  if (rows.empty()) return;
  if (kept_.empty() || kept_.back().skimmed) kept_.emplace_back();
  Batch& batch = kept_.back();
  batch.at = now;
  if (batch.rows.empty()) batch.rows.reserve(rows.size());
  for (const RowView& row : rows) {
    batch.rows.add(row);
    ++rows_kept_[row.src];
  }
  rows_taken_ += rows.size();
}

// Needs that are left over wait longer than they would have. The fuller the fabric, the more there are.
bool BurstPath::is_burst(const DemandRows& rows) const {
  if (rows.size() < rows_of_burst() || board_.fabric().planner.by_whole_spines()) return false;
  std::int64_t wanted = 0;
  for (std::size_t sample = 0; sample < kRowsSampled; ++sample) {
    for (const PairDemand& pair : rows[sample * rows.size() / kRowsSampled].pairs)
      wanted += board_.demand().surely_wanted(pair.demand());
  }
  const std::int64_t ports = std::int64_t{kRowsSampled} * board_.usable_lanes();
  const std::int64_t most = board_.fabric().planner.burst_fill_percent;
  return most > 0 && 100 * wanted <= most * ports && strategy_.places_at_once(rows[0].src);
}

std::int64_t BurstPath::advance(Effort& effort, Stage& stage) {
  if (!begun_ && (kept_.empty() || !is_burst(kept_.front().rows))) return catch_up();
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

HELIO_INNER_LOOP std::int64_t BurstPath::begin() {
  untried_.clear();
  blocked_.clear();
  for (const End end : idle_.ids()) {
    idle_[end] = board_.ports().cheaper_than(end, 1);
    empty_[end] = board_.empty(end);
    open_[end] = int{!board_.stale(tor_of(end))} & int{board_.demand().wanted(end) <= board_.usable_lanes()};
  }
  for (const TorId src : senders_.ids()) senders_[src] = {.offered = idle_[sender(src)]};
  return std::ssize(senders_);
}

// An idle circuit whose pair has come back is not to be taken.
inline void BurstPath::close(TorId src, LaneSet lanes) {
  for_each_lane(idle_[sender(src)] & lanes,
                [&](Lane lane) { idle_[receiver(board_.ports().peer(sender(src), lane))] &= ~only(lane); });
  idle_[sender(src)] &= ~lanes;
}

HELIO_INNER_LOOP std::int64_t BurstPath::skim() {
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
        [&](const RowView& row) { skim_row(row); });
  }
  if (rows > 0) std::ranges::copy(std::exchange(blocked_, {}), std::back_inserter(untried_));
  return kWorkPerSkimmedRow * rows;
}

inline int BurstPath::staged_for(TorPair pair) const {
  int circuits = 0;
  for_each_lane(senders_[pair.src].staged, [&](Lane lane) {
    circuits += staged_to_[(pair.src.value * board_.lanes()) + lane] == pair.dst ? 1 : 0;
  });
  return circuits;
}

// Which pairs lack circuits is hard to predict, so they are picked out without a branch.
inline void BurstPath::skim_row(const RowView& row) {
  const PortTable& ports = board_.ports();
  const End end = sender(row.src);
  Sender& state = senders_[row.src];
  ++state.rows;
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
    lacks[lacking] = {pair, wanted - count(lanes & ~state.staged) - staged_for(pair), state.rows};
    lacking += lacks[lacking].circuits > 0 ? 1 : 0;
  }
  close(row.src, named);
  const LaneSet ended =
      ports.cheaper_than(end, kLocked) & ~ports.cheaper_than(end, kLeastTraffic) & ~named & ~state.offered;
  state.offered |= ended;
  idle_[end] |= ended;
  for_each_lane(ended, [&](Lane lane) { idle_[receiver(ports.peer(end, lane))] |= only(lane); });
  if (all_wanted <= board_.usable_lanes() && !board_.stale(row.src) && strategy_.places_at_once(row.src))
    untried_.insert(untried_.end(), lacks.begin(), lacks.begin() + static_cast<std::ptrdiff_t>(lacking));
}

HELIO_INNER_LOOP void BurstPath::place(Effort& effort, Stage& stage) {
  const std::size_t before = staged_.size();
  for (; !untried_.empty() && !effort.spent(); untried_.pop_back(), effort.work += kWorkPerPlacedPair) {
    Lack lack = untried_.back();
    const auto [src, dst] = lack.pair;
    if (open_[receiver(dst)] == 0 || lack.row != senders_[src].rows) continue;
    LaneSet& from = idle_[sender(src)];
    LaneSet& to = idle_[receiver(dst)];
    for (; lack.circuits > 0 && (from & to) != 0; --lack.circuits) {
      const Lane lane =
          strategy_.choose_lane(lack.pair, from & to, empty_[sender(src)], empty_[receiver(dst)]);
      from &= ~only(lane);
      to &= ~only(lane);
      staged_.push_back({lane, src, dst});
      senders_[src].staged |= only(lane);
      staged_to_[(src.value * board_.lanes()) + lane] = dst;
    }
    if (lack.circuits > 0) blocked_.push_back(lack);
  }
  stage.changes.reserve(staged_.size() - before);
  for (const Wire& wire : std::span(staged_).subspan(before))
    stage.changes.push_back({board_.log().spine_of(wire.lane), wire.src, wire.dst});
  if (staged_.size() > before) staged_at_ = effort.now;
}

std::int64_t BurstPath::catch_up() {
  std::int64_t work = 0;
  while (!caught_up()) work += enter_some();
  return work;
}

std::int64_t BurstPath::enter_some() {
  const std::int64_t work = kept_.empty() ? enter_wires() : enter_rows();
  if (caught_up()) {
    begun_ = false;
    rows_taken_ = 0;
  }
  return work;
}

std::int64_t BurstPath::enter_rows() {
  Batch& batch = kept_.front();
  views_.clear();
  while (batch.entered < batch.rows.size() && views_.size() < kRowsAtOnce) {
    const RowView row = batch.rows[batch.entered++];
    if (--rows_kept_[row.src] == 0) views_.push_back(row);
  }
  const std::int64_t work = board_.set_demand(batch.at, views_);
  if (batch.entered == batch.rows.size()) kept_.pop_front();
  return work;
}

// No two of them share a port, so their order does not matter.
std::int64_t BurstPath::enter_wires() {
  const std::size_t some = std::min(staged_.size(), kWiresAtOnce);
  const std::int64_t work = board_.adopt(staged_at_, std::span(staged_).last(some));
  staged_.resize(staged_.size() - some);
  return work;
}

}  // namespace heliostat::planning
