#include "control/planner/advisers/repacker.h"

#include "control/planner/room/relayed_loads.h"

namespace heliostat::planning {
namespace {

constexpr int kFlightsBeforeFirstLook = 2;
constexpr int kMostFlightsBetweenLooks = 32;
// Past this, a longer path for traffic that arrives anyway would only keep a settled fabric moving.
constexpr std::int64_t kMostFlightsOfNoLoss = 20;
constexpr int kFlightsToDouble = 4;
constexpr std::int64_t kMostDoublings = 24;
// Searches that find nothing must not crowd out new needs, so they get an eighth of the planner's time.
constexpr Duration kRestPerWork = 8 * kTimePerWork;

}  // namespace

// Where demand keeps changing, a port that is in use comes free sooner than evicting its circuit pays.
bool Repacker::has_room(Need need) const {
  if (is_guess(need.worth)) return false;
  const Worth floor = board_.floor(need.pair);
  return is_guess(floor) || (ledger_.margins().smallest() && floor < ledger_.margins().budget(need.worth));
}

void Repacker::add(Need need) {
  const Time now = board_.reviewed_at();
  if (has_room(need)) add(need.pair, now, now + kFlightsBeforeFirstLook * board_.flight_time());
}

void Repacker::add(TorPair pair, Time since, Time due) {
  if (waiting_.try_emplace(pair, since).second) timers_.set(due, pair);
}

PathSearch::Limits Repacker::limits(Need need, Duration waited, bool loses_traffic) const {
  const std::int64_t flights = std::min<std::int64_t>(waited / board_.flight_time(), 1 << 20);
  if (!loses_traffic) return {kLeastTraffic, flights <= kMostFlightsOfNoLoss ? need.worth * flights : 0};
  return {std::max(ledger_.margins().budget(need.worth), kLeastTraffic),
          (need.worth * flights) << std::min(flights / kFlightsToDouble, kMostDoublings)};
}

void Repacker::serve_next(Effort& effort) {
  const TorPair pair = timers_.pop();
  const Need need = need_of(pair, ledger_.lack(pair));
  effort.work += kWorkPerNeed;
  if (!has_room(need)) {
    waiting_.erase(pair);
    if (need.worth == 0) ledger_.offer_again(pair);
    return;
  }
  const Time since = std::max(waiting_.at(pair), ledger_.since(pair));
  const Duration flight = board_.flight_time();
  const bool may_search = rested_at_ < effort.now + flight && !ledger_.must_spare_idle(need);
  const Duration pause = std::clamp((effort.now - since) / 4, flight, kMostFlightsBetweenLooks * flight);
  timers_.set(effort.now + (may_search && repack(need, since, effort) ? flight / 4 : pause), pair);
}

// Returns whether there is a move. One that staging refuses may fit once another is lit.
bool Repacker::repack(Need need, Time since, Effort& effort) {
  const std::int64_t work_before = effort.work;
  board_.review(effort);
  const bool loses_traffic = staging_.loses_traffic(need.pair);
  std::optional<Move> move = search_.find(need.pair, limits(need, effort.now - since, loses_traffic));
  if (!move && board_.ports().bundles() != nullptr && ledger_.margins().smallest() &&
      need.worth >= board_.threshold()) {
    move = exchanges_.find(need);
    if (move && ledger_.unbalances({move->data(), move->size()})) move.reset();
  }
  if (move) make(*move, need, since, loses_traffic ? Mover::kRelief : Mover::kPolicy, effort);
  effort.work +=
      (kWorkPerSearchStep * (search_.take_steps() + exchanges_.take_steps())) + staging_.take_work();
  rested_at_ = std::max(rested_at_, effort.now) + kRestPerWork * (effort.work - work_before);
  return move.has_value();
}

// A move that is too long stops where it leaves the lightest circuit displaced, and returns that one's pair.
// The rest of the path is then the shortest way to place it, so the stages that follow go on where this one
// ended.
std::optional<TorPair> Repacker::cut_to_one_stage(Move& move) {
  const std::int64_t most = std::clamp<std::int64_t>(staging_.most_dark(), 2, kLongestMove);
  if (std::ssize(move) <= most + 1) return std::nullopt;
  const auto worth = [&](const CrossConnect& circuit) {
    const Claim claim = board_.scale().claim(circuit.src, board_.row(circuit.src).find(circuit.dst));
    return claim.worth(board_.circuits(circuit.pair()));
  };
  const auto cut =
      std::ranges::min_element(move.begin() + (most / 2) + 1, move.begin() + most + 1, {}, worth);
  const TorPair left = cut->pair();
  move.erase(cut, move.end());
  return left;
}

void Repacker::make(Move move, Need need, Time since, Mover mover, Effort& effort) {
  const std::optional<TorPair> left = cut_to_one_stage(move);
  move = board_.with_fibres(move);
  const std::span circuits(move.data(), move.size());
  effort.work += kWorkPerCircuit * std::ssize(move);
  if (waits_for_relays(board_, ledger_.bars(), need, circuits) ||
      !SlowMoves(board_, ledger_).allows(need, circuits) ||
      !staging_.admit(effort.now, circuits, since, mover))
    return;
  board_.connect(circuits, need);
  effort.urgent = true;
  if (left) add(*left, since, effort.now + board_.flight_time());
}

}  // namespace heliostat::planning
