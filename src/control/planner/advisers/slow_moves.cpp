#include "control/planner/advisers/slow_moves.h"

namespace heliostat::planning {
namespace {

// A need for a full link pays if it lasts so many moves. A pair's further circuits must last far longer: once
// the pair has ended they reach no more ToRs than one does, and take further moves to undo. A sender whose
// queues stand cannot wait for that.
constexpr int kMovesToPay = 4;
constexpr int kMovesToPayBesideAnother = 24;
// Of a side's other paths. Their loads are uneven, so relays are in use well before the mean fills them.
constexpr int kNeedsRelaysFromPercent = 70;
// Of those and its relaying circuits together. Any nearer, and a move drops more than it saves.
constexpr int kSwampedPercent = 110;
constexpr int kMovesOfLastingDemand = 8;
constexpr int kNearlyIdlePercent = 25;
constexpr std::size_t kPortsForEachRisk = 256;
constexpr std::size_t kFewestRisks = 4;
constexpr int kTurnsInAMove = 8;

}  // namespace

// The pair's traffic may have begun already, since a notice can come too late for a slow move.
bool SlowMoves::is_foreseen_with_room(Need need) const {
  return ledger_.needs_no_relays(sender(need.pair.src)) && ledger_.needs_no_relays(receiver(need.pair.dst)) &&
         board_.row(need.pair.src).find(need.pair.dst).guessed > board_.circuits(need.pair);
}

// A relayed byte takes two hops and a direct one takes one, so where relays cannot carry the load, each move
// that is put off costs dropped traffic. Brief demand would still be gone before its circuits were lit.
bool SlowMoves::is_swamped(Need need) const {
  if (is_guess(need.worth) || ledger_.margins().demand_holds() < kMovesOfLastingDemand * move_time())
    return false;
  return std::ranges::any_of(std::array{sender(need.pair.src), receiver(need.pair.dst)}, [&](Side side) {
    const Rate relays = board_.scale().mean_circuit() * count(board_.ports().spare(side));
    return ledger_.bars().percent_full(side, ledger_.loads(), Rate(), Rate(), relays) > kSwampedPercent;
  });
}

// By then the rows of the load that came with the need are in, and the briefest pairs have ended.
Time SlowMoves::settled_at(Need need) const {
  return ledger_.since(need.pair) + (move_time() / kTurnsInAMove);
}

// A lighter pair takes longer to make up for the same dark ports. Where the usual hot spot is too short for
// that, a pair must itself have lasted so long, and have outlived the usual ones by far. The forecaster has
// already judged whether a guess is worth its move.
Time SlowMoves::pays_from(Need need) const {
  if (is_guess(need.worth) || is_foreseen_with_room(need)) return kLongAgo;
  const Worth full = board_.scale().full_circuit(need.pair);
  const bool can_wait = board_.circuits(need.pair) > 0 && !board_.row(need.pair.src).congested;
  const int moves = can_wait ? kMovesToPayBesideAnother : kMovesToPay;
  const Duration needed = move_time() * moves * full / std::min<Worth>(need.worth, full);
  const Duration usual = ledger_.margins().usual_length();
  if (usual >= needed) return kLongAgo;
  return is_swamped(need) ? settled_at(need) : ledger_.since(need.pair) + std::max(needed, 2 * usual);
}

SlowMoves::Moving SlowMoves::moving_at(Side side) const {
  const PortTable& ports = board_.ports();
  Moving moving{.ports = count(ports.empty(side) & ports.spare(side) & ~ports.cheaper_than(side, kFreed))};
  for_each_spine(ports.cheaper_than(side, kLocked) & ~ports.empty(side), [&](Spine spine) {
    const TorPair pair = pair_of(side, ports.peer(side, spine));
    if (board_.lit({spine, pair.src, pair.dst})) return;
    ++moving.ports;
    moving.traffic += board_.scale().rate_of(ports.own_cost(side, spine));
  });
  return moving;
}

std::int64_t SlowMoves::percent_full(Side side, Rate waiting) const {
  return ledger_.bars().percent_full(side, ledger_.loads(), waiting,
                                     board_.scale().mean_circuit() * board_.draft().awaited());
}

bool SlowMoves::is_nearly_idle(Side side) const {
  return percent_full(side, moving_at(side).traffic) < kNearlyIdlePercent;
}

// Both ends of each circuit that the move displaces, but for those that are only drafted.
bool SlowMoves::all_darkened(std::span<const CrossConnect> move, const auto& holds_for) const {
  return std::ranges::all_of(move, [&](CrossConnect circuit) {
    return std::ranges::all_of(board_.ports().at_ports_of(circuit), [&](CrossConnect old) {
      return holds(board_.draft().drafted(old.src), old.spine) ||
             (holds_for(sender(old.src)) && holds_for(receiver(old.dst)));
    });
  });
}

bool SlowMoves::has_turn(std::span<const CrossConnect> move, std::int64_t most_ports) const {
  return all_darkened(move, [&](Side side) {
    const Moving moving = moving_at(side);
    return moving.ports == 0 ||
           (moving.ports < most_ports && percent_full(side, moving.traffic) < kNeedsRelaysFromPercent);
  });
}

bool SlowMoves::has_turn(std::span<const CrossConnect> move) const {
  return !is_slow() || has_turn(move, board_.fabric().planner.dark_ports_per_tor);
}

// A guess comes in a lull, so the room that a side has then says nothing of what it will need while its ports
// are dark.
bool SlowMoves::has_turn(Need need, std::span<const CrossConnect> move) const {
  if (is_foreseen_with_room(need)) return has_turn(move, board_.spines());
  if (is_guess(need.worth)) return has_turn(move, 1);
  return has_turn(move) || is_swamped(need);
}

bool SlowMoves::allows(Need need, std::span<const CrossConnect> move) const {
  return !is_slow() || (pays_from(need) <= board_.reviewed_at() && has_turn(need, move));
}

Time SlowMoves::may_risk_from() const {
  const std::size_t ports = board_.fabric().tors * board_.spines();
  return std::cmp_less(risked_, std::max(ports / kPortsForEachRisk, kFewestRisks)) ? kLongAgo : risked_until_;
}

// The rows of a sudden load take a moment to come, and until then the fabric looks idle.
Time SlowMoves::first_chance(Need need) const {
  if (!is_slow()) return kLongAgo;
  const Time pays = pays_from(need);
  if (pays <= board_.reviewed_at() || need.worth < board_.threshold() ||
      !is_nearly_idle(sender(need.pair.src)) || !is_nearly_idle(receiver(need.pair.dst)))
    return pays;
  const Time heard = ledger_.since(need.pair) + (2 * board_.fabric().control.batch);
  return std::min(pays, std::max(heard, may_risk_from()));
}

bool SlowMoves::allows_or_risks(Need need, std::span<const CrossConnect> move) const {
  const Time now = board_.reviewed_at();
  if (!is_slow()) return true;
  if (pays_from(need) <= now) return has_turn(need, move);
  return first_chance(need) <= now &&
         all_darkened(move, [&](Side side) { return moving_at(side).ports == 0 && is_nearly_idle(side); });
}

void SlowMoves::note_made(Need need) {
  const Time now = board_.reviewed_at();
  if (!is_slow() || pays_from(need) <= now) return;
  if (now >= risked_until_) {
    risked_ = 0;
    risked_until_ = now + move_time();
  }
  ++risked_;
}

Time SlowMoves::next_look(Need need) const {
  for (const Time look : {settled_at(need), ledger_.since(need.pair) + (kMovesToPay * move_time())}) {
    if (board_.reviewed_at() < look) return std::min(look, first_chance(need));
  }
  return first_chance(need);
}

Time SlowMoves::next_turn() const { return next_multiple(board_.reviewed_at(), move_time() / kTurnsInAMove); }

}  // namespace heliostat::planning
