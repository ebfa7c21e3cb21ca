#include "control/controller/requests/removal_gate.h"

#include <algorithm>

namespace heliostat {
namespace {

Circuit circuit_of(const Change& change) { return {change.spine, change.src, change.dst}; }

}  // namespace

RemovalGate::RemovalGate(const CommittedState& state, const SwitchLinks& switches)
    : state_(state), intents_(state.intents()), switches_(switches) {
  for (const Intent& intent : intents_.all()) {
    if (intent.change.dst != kNoTor) recent_.push_back(circuit_of(intent.change));
  }
}

void RemovalGate::schedule_began() {
  recent_ = {};
  cursor_ = 0;
  young_steps_.clear();
  withheld_.clear();
  of_step_ = of_intents_ = {};
  forced_ = false;
}

void RemovalGate::step_proposed(const Stage& step) {
  of_step_ = {};
  for (const Change& change : step.changes) {
    const Circuit circuit = circuit_of(change);
    if (change.dst != kNoTor && !(intents_.asks_for(circuit) && state_.wiring().has(circuit)))
      recent_.push_back(circuit);
  }
}

// A step has a while to take effect, as the planner's own moves darken circuits too.
void RemovalGate::step_committed(Time now, std::uint64_t step) {
  const ControlSettings& control = state_.fabric().control;
  young_steps_.emplace_back(now + control.heartbeat() + control.stuck_after, step);
  weighed_ = false;
  if (of_intents_.circuit) judge_at_ = kLongAgo;
}

bool RemovalGate::weigh(const Stage& step) {
  weighed_ = true;
  doomed_.clear();
  removes_on_.clear();
  const auto doom = [&](const Circuit& circuit) {
    doomed_.push_back(circuit);
    if (state_.fabric().demand_aware.duplex) doomed_.push_back({circuit.spine, circuit.dst, circuit.src});
  };
  for (const Change& change : step.changes) {
    if (removes_a_circuit(state_.wiring(), change) && std::ranges::count(removes_on_, change.spine) == 0)
      removes_on_.push_back(change.spine);
    for_each_displaced(intents_.circuits(), change, doom);
  }
  std::ranges::sort(doomed_);
  return !removes_on_.empty();
}

std::optional<Circuit> RemovalGate::judge_step(Time now, const Stage& step) {
  if (!weighed_) weigh(step);
  std::optional<Circuit> found = find_obstacle_of_step(now);
  const std::vector<SpineId> narrow = narrow_spines();
  for (auto change = step.changes.begin(); !found && !narrow.empty() && change != step.changes.end();
       ++change)
    found = narrower_successor(*change, std::numeric_limits<std::uint32_t>::max(), narrow);
  return note(now, of_step_, found) ? of_step_.circuit : std::nullopt;
}

bool RemovalGate::is_narrow(const Circuit& circuit) const {
  const std::span<const TorId> ends = switches_.narrow_ends(circuit.spine);
  return std::ranges::binary_search(ends, circuit.src) || std::ranges::binary_search(ends, circuit.dst);
}

std::vector<SpineId> RemovalGate::narrow_spines() const {
  std::vector<SpineId> spines;
  std::ranges::copy_if(state_.wiring().spines(), std::back_inserter(spines),
                       [&](SpineId spine) { return !switches_.narrow_ends(spine).empty(); });
  return spines;
}

std::optional<Circuit> RemovalGate::narrower_successor(const Change& change, std::uint32_t step,
                                                       std::span<const SpineId> spines) const {
  std::optional<Circuit> found;
  for_each_displaced(state_.wiring(), change, [&](const Circuit& old) {
    for (const SpineId spine : spines) {
      const Circuit next{spine, old.src, old.dst};
      if (intents_.asks_for(next) && intents_.at(spine, old.src)->step < step && state_.wiring().has(next) &&
          is_narrow(next) && !is_narrow(old) && switches_.lit(old))
        found = next;
    }
  });
  return found;
}

std::string RemovalGate::awaited_of(const Circuit& obstacle) const {
  if (!is_only_narrow(obstacle))
    return fmt::format("spine {} has lit those of the steps before it", obstacle.spine);
  return fmt::format(
      "the circuit from ToR {} to ToR {} on spine {} has the MTU and IPv6 of the one that it replaces",
      obstacle.src, obstacle.dst, obstacle.spine);
}

bool RemovalGate::note(Time now, Obstacle& obstacle, std::optional<Circuit> found) const {
  obstacle = {found, found ? std::min(obstacle.since, now) : kNever};
  return found && !(forced_ && obstacle.blocks(now));
}

// A circuit is gone if a later step has replaced it, or planning has moved it since it was settled.
bool RemovalGate::is_lit_or_gone(const Circuit& circuit) const {
  return !intents_.asks_for(circuit) || switches_.lit(circuit) ||
         (!intents_.is_open(circuit.spine, circuit.src) && !state_.wiring().has(circuit));
}

std::vector<Intent> RemovalGate::dark_circuits() const {
  std::vector<Intent> dark;
  for (const SpineId spine : state_.wiring().spines()) {
    for (const TorId src : switches_.doubtful_senders(spine)) {
      const std::optional<Intent> intent = intents_.at(spine, src);
      if (!intent || intent->change.dst == kNoTor) continue;
      const Circuit circuit = circuit_of(intent->change);
      if (state_.wiring().has(circuit) && !switches_.lit(circuit)) dark.push_back(*intent);
    }
  }
  return dark;
}

// A step may itself take away a circuit that waiting would not light.
std::optional<Circuit> RemovalGate::find_obstacle_of_step(Time now) {
  const auto holds_up = [&](const Circuit& dark) {
    const bool down = switches_.down(now, dark.spine);
    if (down && removes_on_.size() == 1 && removes_on_.front() == dark.spine) return false;
    return !(down || switches_.failed(dark)) || !std::ranges::binary_search(doomed_, dark);
  };
  bool all_lit = true;
  for (std::size_t left = recent_.size(); left > 0; --left, cursor_ = (cursor_ + 1) % recent_.size()) {
    const Circuit& circuit = recent_[cursor_];
    if (is_lit_or_gone(circuit)) continue;
    if (holds_up(circuit)) return circuit;
    all_lit = false;
  }
  if (all_lit) {
    recent_ = {};
    cursor_ = 0;
  }
  if (!intents_.has_circuits_before(std::numeric_limits<std::uint32_t>::max())) return std::nullopt;
  for (const Intent& dark : dark_circuits()) {
    if (holds_up(circuit_of(dark.change))) return circuit_of(dark.change);
  }
  return std::nullopt;
}

const RemovalGate::Ports& RemovalGate::withheld(Time now) {
  while (!young_steps_.empty() && now >= young_steps_.front().first) young_steps_.pop_front();
  const std::optional<Circuit>& awaited = of_intents_.circuit;
  const bool may_have_cleared = awaited && (intents_.open_count() == 0 || is_lit_or_gone(*awaited));
  if (now < judge_at_ && !may_have_cleared) return withheld_;
  judge_at_ = now + state_.fabric().control.stuck_after;
  if (!note(now, of_intents_, find_withheld(now))) withheld_.clear();
  return withheld_;
}

std::optional<Circuit> RemovalGate::find_withheld(Time now) {
  withheld_.clear();
  if (intents_.open_count() == 0 || !intents_.has_dependent_steps()) return std::nullopt;
  std::optional<std::vector<Intent>> dark;  // The one of the earliest step on each spine.
  std::optional<Circuit> obstacle;
  const std::vector<SpineId> narrow = narrow_spines();
  for (const auto& [change, step, state] : intents_.open()) {
    const bool young = !young_steps_.empty() && step >= young_steps_.front().second;
    if (young || !intents_.has_circuits_before(step) || !intents_.waits(change.spine, change.src) ||
        !removes_a_circuit(state_.wiring(), change))
      continue;
    if (!dark) {
      dark = dark_circuits();
      const auto spine_of = [](const Intent& each) { return each.change.spine; };
      std::ranges::sort(
          *dark, {}, [&](const Intent& each) { return std::tuple(spine_of(each), each.step, each.change); });
      dark->erase(std::ranges::unique(*dark, {}, spine_of).begin(), dark->end());
    }
    std::optional<Circuit> own = narrower_successor(change, step, narrow);
    for (const Intent& earlier : *dark) {
      const SpineId spine = earlier.change.spine;
      if (earlier.step >= step || (spine == change.spine && switches_.down(now, spine))) continue;
      own = circuit_of(earlier.change);
      break;
    }
    if (own) withheld_.emplace_back(change.spine, change.src);
    if (!obstacle) obstacle = own;
  }
  return obstacle;
}

}  // namespace heliostat
