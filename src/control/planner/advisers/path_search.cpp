#include "control/planner/advisers/path_search.h"

namespace heliostat::planning {
namespace {

// A path passes each side once at most, so this allows a few of the longest, or many in a small fabric.
constexpr std::int64_t kStepsPerTor = 4;
constexpr std::int64_t kStepsInAnyFabric = 4096;
// Each first spine is tried so often, if the circuit that it displaces has a choice of others.
constexpr int kFirstTurns = 3;
constexpr int kMostTriesOfDetours = 256;
constexpr std::uint64_t kLatestDetour = 16;
constexpr std::int64_t kNoDetour = -1;

}  // namespace

std::optional<Move> PathSearch::find(TorPair pair, Limits limits) {
  pair_ = pair;
  limits_ = limits;
  used_ = {};
  best_.reset();
  cut_short_ = false;
  step_limit_ = steps_ + kStepsInAnyFabric + (kStepsPerTor * static_cast<std::int64_t>(board_.fabric().tors));
  const Side from = sender(pair.src);
  const Side to = receiver(pair.dst);
  const SpineSet direct = with_room_at_one_end(pair, from) | with_room_at_one_end(pair, to);
  const SpineSet any = direct | for_detour(pair);
  const int turns = std::min(std::max(count(room_at(from)), count(room_at(to))), kFirstTurns);
  for (SpineSet left = direct; left != 0 && steps_ < step_limit_;) {
    const Spine spine = any_of(left);
    left &= ~only(spine);
    for (int turn = 0; turn < turns; ++turn) walk(spine, kNoDetour);
  }
  if (cut_short_ || any == 0) return std::move(best_);
  for (int tries = 0; tries < kMostTriesOfDetours && !best_ && steps_ < step_limit_; ++tries) {
    const Spine spine = any_of(direct != 0 && tries % 4 != 0 ? direct : any);
    walk(spine,
         holds(direct, spine) ? static_cast<std::int64_t>(1 + random_.below(kLatestDetour)) : kNoDetour);
  }
  return std::move(best_);
}

// The ports that are spare, or whose circuits the move can still afford to evict.
SpineSet PathSearch::room_at(Side side) const {
  return ports_.cheaper_than(side, std::max(limits_.evicted - used_.evicted, kMostSpare + 1));
}

SpineSet PathSearch::movable_at(Side side, SpineSet spines) const {
  spines &= ports_.cheaper_than(side, kLocked) & ~ports_.empty(side);
  for_each_spine(spines, [&](Spine spine) {
    const TorPair pair = pair_of(side, ports_.peer(side, spine));
    if (pair == pair_ || (ports_.duplex() && pair.reversed() == pair_) || board_.conditions().stale(pair))
      spines &= ~only(spine);
  });
  return spines;
}

// Those with room at the `preferred` end, if there are any.
SpineSet PathSearch::with_room_at_one_end(TorPair pair, Side preferred) const {
  const Side other = sends(preferred) ? receiver(pair.dst) : sender(pair.src);
  const SpineSet spines = with_fibres(pair, movable_at(other, room_at(preferred)));
  return spines != 0 ? spines : with_fibres(pair, movable_at(preferred, room_at(other)));
}

SpineSet PathSearch::for_detour(TorPair pair) const {
  return with_fibres(pair, movable_at(sender(pair.src), movable_at(receiver(pair.dst), board_.all_spines())));
}

SpineSet PathSearch::with_fibres(TorPair pair, SpineSet spines) const {
  if (ports_.bundles() == nullptr) return spines;
  spines = ports_.joining(pair, spines);
  for_each_spine(spines, [&](Spine spine) {
    assign(spines, spine, is_spare(ports_.fibres_for({spine, pair.src, pair.dst}).cost));
  });
  return spines;
}

Spine PathSearch::any_of(SpineSet spines) {
  for (auto skipped = random_.below(static_cast<std::uint64_t>(count(spines))); skipped > 0; --skipped)
    spines &= ~only(first(spines));
  return first(spines);
}

// Evicts what holds either port if that is cheap, and else displaces it. The circuit has `left` another
// spine.
void PathSearch::take(Trial& trial, CrossConnect circuit, SpineSet left) {
  ++steps_;
  if (const Worth fibres = ports_.fibres_for(circuit).cost; !is_spare(fibres)) used_.evicted += fibres;
  for (const Side side : {sender(circuit.src), receiver(circuit.dst)}) {
    const Worth cost = ports_.cost(side, circuit.spine);
    if (is_spare(cost) || used_.evicted + cost < limits_.evicted) {
      used_.evicted += is_spare(cost) ? 0 : cost;
      continue;
    }
    used_.shifted += cost;
    const TorPair pair = pair_of(side, ports_.peer(side, circuit.spine));
    displaced_.push_back({{circuit.spine, pair.src, pair.dst}, side, left});
  }
  trial.connect(circuit);
  path_.push_back(circuit);
}

// The trial locks each circuit that is placed, so no walk can go round for ever.
void PathSearch::walk(Spine first_spine, std::int64_t detour_after) {
  used_ = {};
  path_.clear();
  displaced_.clear();
  Trial trial(ports_);
  take(trial, {first_spine, pair_.src, pair_.dst}, 0);
  while (!displaced_.empty()) {
    cut_short_ = cut_short_ || used_.shifted > limits_.shifted;
    if (used_.shifted > limits_.shifted || steps_ >= step_limit_) return;
    const auto [circuit, lost, alternating] = displaced_.back();
    displaced_.pop_back();
    const PortTable::Offer offer = ports_.cheapest(circuit.pair());
    SpineSet spines = only(offer.spine);
    if (used_.evicted + offer.cost >= limits_.evicted) {
      spines = with_room_at_one_end(circuit.pair(), lost);
      if (detour_after != kNoDetour && (spines == 0 || std::ssize(path_) >= detour_after)) {
        spines = for_detour(circuit.pair());
        detour_after = kNoDetour;
      } else if ((spines & alternating) != 0) {
        spines = alternating;
      }
    }
    if (spines == 0) return;
    take(trial, {any_of(spines), circuit.src, circuit.dst}, only(circuit.spine));
  }
  best_ = path_;
  limits_.shifted = used_.shifted - 1;
}

}  // namespace heliostat::planning
