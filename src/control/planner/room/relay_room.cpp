#include "control/planner/room/relay_room.h"

namespace heliostat::planning {
namespace {

constexpr Duration kAskedLately = 500ms;      // Longer than the pause between two looks at a blocked change.
constexpr std::int64_t kRestPerEstimate = 8;  // Times its own work.

// Each is measured in journal/room-beside-relays.md.
Shortfall::Margins margins_for(const PairPaths& paths) {
  // The estimate shares transit among all ToRs, but a drained one takes none.
  const auto tors = static_cast<std::int64_t>(paths.tors());
  const std::int64_t relays = std::max<std::int64_t>(tors - std::ssize(paths.drained_tors()), 1);
  return {.traffic_percent = 103 * tors / relays,
          .spare_percent = 85,
          .static_percent = 70 * paths.sure_static_percent() / 100,
          .even_percent = paths.even_percent()};
}

}  // namespace

bool RelayRoom::fits_without(CrossConnect circuit, TorPair pair) {
  asked_at_[circuit] = board_.reviewed_at();
  return estimate() != nullptr && !holds(counted_on_[circuit.src], circuit.spine) &&
         !estimate_->is_short(sender(pair.src)) && !estimate_->is_short(receiver(pair.dst));
}

// A circuit may also be the other hop of what crosses its ToRs' circuits in the opposite direction.
bool RelayRoom::serves_short_side(CrossConnect circuit) const {
  const PortTable& ports = board_.ports();
  if (estimate_->total() == Rate()) return false;
  bool serves = false;
  for (const Side side : {receiver(circuit.src), sender(circuit.dst)}) {
    serves |= estimate_->is_short(opposite(side));
    for_each_spine(board_.all_spines() & ~ports.empty(side), [&](Spine spine) {
      serves = serves || estimate_->is_short(facing(side, ports.peer(side, spine)));
    });
  }
  return serves;
}

bool RelayRoom::spares_all() const {
  const Conditions& conditions = board_.conditions();
  bool spare = true;
  for (const TorId src : counted_on_.ids()) {
    for_each_spine(
        board_.all_spines() & ~board_.ports().empty(sender(src)) & ~counted_on_[src], [&](Spine spine) {
          const CrossConnect circuit{spine, src, board_.ports().peer(sender(src), spine)};
          const bool closed =
              holds(conditions.drained[sender(src)] | conditions.drained[receiver(circuit.dst)], spine);
          spare = spare && !(serves_short_side(circuit) && (closed || asked_at_.contains(circuit)));
        });
  }
  return spare;
}

// With a rotor out, a relay's other rotors may not reach the receiver, and then only a static spine does.
bool RelayRoom::fits(TorId src) {
  if (estimate() == nullptr || estimate_->is_short(sender(src))) return false;
  return !paths_.has_drained_rotors() || paths_.working().spines(SpineKind::kStatic) > 0 ||
         !estimate_->relays_on_rotors();
}

bool RelayRoom::carries(TorId src) {
  if (!board_.fabric().relays_over_circuits() || !paths_.all_tors_alike()) return false;
  return fits(src) && estimate_->total() == Rate() &&
         estimate_->spare_at(sender(src)) >= board_.fabric().circuit_rate(src);
}

void RelayRoom::note(std::span<const CrossConnect> move) {
  for (const CrossConnect circuit : move) {
    for (const CrossConnect old : board_.ports().at_ports_of(circuit)) {
      if (estimate_ && holds(counted_on_[old.src], old.spine)) forget();
    }
  }
}

SpineSet RelayRoom::staying(TorId src) const {
  const Conditions& conditions = board_.conditions();
  SpineSet spines = board_.working(src) & board_.draft().lit(src) & ~conditions.restarting;
  for_each_spine(spines, [&](Spine spine) {
    if (conditions.stale(TorPair{src, board_.ports().peer(sender(src), spine)})) spines &= ~only(spine);
  });
  return spines;
}

const Shortfall* RelayRoom::estimate() {
  const Time now = board_.reviewed_at();
  if (now < renew_at_) return estimate_.get();
  counted_on_ = IdVector<TorId, SpineSet>(board_.fabric().tors);
  for (const TorId src : counted_on_.ids()) counted_on_[src] = staying(src);
  std::erase_if(asked_at_, [&](const auto& asked) {
    return now > asked.second + kAskedLately || !board_.ports().has(asked.first);
  });
  for (const CrossConnect asked : asked_at_ | std::views::keys) counted_on_[asked.src] &= ~only(asked.spine);
  estimate_ = std::make_unique<Shortfall>(board_.fabric(), paths_, margins_for(paths_));
  Shortfall& found = *estimate_;
  std::vector<TorId> peers;
  for (const TorId src : counted_on_.ids()) {
    peers.clear();
    for_each_spine(counted_on_[src],
                   [&](Spine spine) { peers.push_back(board_.ports().peer(sender(src), spine)); });
    found.add(src, rows_[src], peers);
  }
  found.place();
  all_spare_ = spares_all();
  work_ += found.work();
  renew_at_ = now + kRestPerEstimate * found.work() * kTimePerWork;
  return &found;
}

}  // namespace heliostat::planning
