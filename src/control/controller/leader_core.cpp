#include "control/controller/leader_core.h"

namespace heliostat {

LeaderCore::LeaderCore(const Site& site, const CommittedState& state, DemandTable& demand,
                       SwitchLinks& switches, Proposer& proposer, const PlannerMaker& planners,
                       const Clocks& clocks)
    : view_{site, state, demand, switches},
      demand_(demand),
      switches_(switches),
      rollout_(site, clocks.progress_at, state, demand, switches, proposer, planners, clocks.voters_date),
      drains_(site, state, demand, switches, rollout_, proposer),
      reservations_(view_, proposer, clocks.now),
      requests_(view_, rollout_, drains_, reservations_, proposer, clocks.own_date) {}

void LeaderCore::take_office(Time now, Outbox& out) {
  give_orders();
  rollout_.drop_misfits(now, out);
  drains_.drain_absent_tors();
  drains_.follow_cabling();
}

void LeaderCore::committed(Time now, const Entry& entry, Outbox& out) {
  rollout_.committed(now, entry);
  if (const auto* staged = std::get_if<StageEntry>(&entry)) switches_.committed(staged->stage, out);
  if (view_.state.facts().orders_count != orders_given_) give_orders();
}

void LeaderCore::client_left(NodeId client) {
  requests_.client_left(client);
  rollout_.client_left(client);
}

Time LeaderCore::watch(Time now, Outbox& out) {
  const Time next = rollout_.send_rests(now, out);
  if (drains_.advance(now)) give_orders();
  return next;
}

void LeaderCore::give_orders() {
  const CommittedState& state = view_.state;
  const CommittedFacts& facts = state.facts();
  orders_given_ = facts.orders_count;
  HostOrders orders{.id = facts.orders_id,
                    .term = switches_.token(),
                    .count = facts.orders_count,
                    .drains = state.ordered_drains(),
                    .waiting = drains_.waiting(),
                    .on_trial = state.room_waits().on_trial};
  if (!facts.settings.empty()) orders.in_rounds = state.fabric().planner.plans_in_rounds();
  demand_.set_orders(std::move(orders));
}

}  // namespace heliostat
