#include "control/controller/requests/derive_claims.h"

#include <algorithm>
#include <set>

namespace heliostat {
namespace {

// Sorted, as `fresh` is.
std::vector<Circuit> those_in_need_of(const Cabling& cabling, std::span<const Circuit> old,
                                      std::vector<Circuit> fresh) {
  std::set<std::tuple<SpineId, bool, TorId>> ports;
  std::set<BundleId> bundles;
  for (const Circuit& each : old) {
    ports.insert({{each.spine, false, each.src}, {each.spine, true, each.dst}});
    if (!cabling.plain()) bundles.insert(cabling.bundle(each));
  }
  std::erase_if(fresh, [&](const Circuit& each) {
    return !ports.contains({each.spine, false, each.src}) && !ports.contains({each.spine, true, each.dst}) &&
           !bundles.contains(cabling.bundle(each));
  });
  return fresh;
}

StepBlock derive_block(const Intents& intents, std::size_t block, const RemovalGate::Ports& withheld) {
  std::vector<StepClaim> claims;
  for (const Intent& intent : intents.open_in(block)) {
    const auto [spine, src, dst] = intent.change;
    claims.push_back({.change = intent.change,
                      .asked = intents.asked_at(spine, src),
                      .withheld = std::ranges::binary_search(withheld, std::pair(spine, src))});
  }
  return claims.empty() ? nullptr : std::make_shared<const std::vector<StepClaim>>(std::move(claims));
}

std::vector<StepBlock> derive_steps(const Intents& intents, const RemovalGate::Ports& withheld,
                                    std::vector<StepBlock> steps, std::uint64_t as_of) {
  if (intents.open_count() == 0) return {};
  steps.resize(intents.blocks());
  for (std::size_t block = 0; block < steps.size(); ++block) {
    if (intents.changed_at(block) > as_of) steps[block] = derive_block(intents, block, withheld);
  }
  return steps;
}

}  // namespace

Locks derive_locks(const CommittedState& state, std::span<const Misfit> misfits) {
  std::vector<Circuit> locked = locked_but_for(state, misfits);
  std::vector<PinSwap> swaps;
  for (const Reservation& job : state.reservations().standing()) {
    std::vector<Circuit> drained = job.swapped();
    std::erase_if(drained, [&](const Circuit& old) {
      return !state.wiring().has(old) || !state.facts().drains.covering(state.cabling(), old);
    });
    if (drained.empty()) continue;
    std::vector<Circuit> unbuilt = job.moving_to;
    std::erase_if(unbuilt, [&](const Circuit& fresh) { return state.wiring().has(fresh); });
    const std::vector<Circuit> last = those_in_need_of(state.cabling(), drained, unbuilt);
    if (last.size() == unbuilt.size()) {
      if (!last.empty()) swaps.push_back({std::move(drained), std::move(unbuilt)});
      continue;
    }
    std::vector<Circuit> first;
    std::ranges::set_difference(locked, last, std::back_inserter(first));
    locked.clear();
    std::ranges::set_union(first, drained, std::back_inserter(locked));
  }
  return {std::move(locked), std::move(swaps)};
}

Claims derive_claims(Time now, const CommittedState& state, const LeaderHolds& holds, const Claims& before,
                     bool withheld_as_before) {
  const CommittedFacts& facts = state.facts();
  const Intents& intents = state.intents();
  const bool is_first = before.version == 0;
  return {
      .version = before.version + 1,
      .at = now,
      .inherited = is_first,
      .paused = facts.paused || holds.by_script,
      .locks = holds.locks,
      .schedule = facts.last_schedule.value,
      .steps =
          derive_steps(intents, holds.withheld, before.steps, withheld_as_before ? before.steps_as_of : 0),
      .steps_as_of = intents.changes(),
      .scheduled = is_first ? intents.circuits().circuits() : std::vector<Circuit>(),
      .soon_back = holds.soon_back,
      .drains = facts.drains,
      .room_waits = state.room_waits(),
      .orders_count = facts.orders_count,
      .restart = holds.restarting == before.restart.spine ? before.restart : Restart{holds.restarting, now},
      .let_go = holds.let_go};
}

bool forbids_earlier_moves(const Claims& before, const Claims& after, const Wiring& committed) {
  if (after.paused && !before.paused) return true;
  if (after.schedule != before.schedule && !before.steps.empty()) return true;
  if (after.orders_count != before.orders_count && !after.drains.without(before.drains).empty()) return true;
  if (after.locks == before.locks) return false;
  // A stage may displace a new lock, or build one that has ended.
  const std::vector<Circuit>& locked = after.locks->circuits;
  return !std::ranges::includes(before.locks->circuits, locked) ||
         std::ranges::any_of(before.locks->circuits, [&](const Circuit& old) {
           return !committed.has(old) && !std::ranges::binary_search(locked, old);
         });
}

}  // namespace heliostat
