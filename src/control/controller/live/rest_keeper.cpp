#include "control/controller/live/rest_keeper.h"

namespace heliostat {

void RestKeeper::inform(Time now, Planner& planner, const CommittedState& state) {
  if ((!rests_ && state.room_waits().empty()) || now < inform_at_) return;
  inform_at_ = next_multiple(now, control_.report_period);
  TrialNews news{.number = rests_ ? rests_->number : 0, .overflow = demand_.overflow()};
  news.hosts_behind = demand_.first_behind(state.facts().orders_id).has_value();
  for (const auto& [spine, sent] : spines_) {
    if (switches_.rested(spine) != sent.message.number) news.behind.push_back(spine);
  }
  planner.set_trial_news(now, news);
}

Time RestKeeper::send(Time now, Rests rests, Outbox& out) {
  if (rests != rests_) take(std::move(rests));
  for (auto& [spine, state] : spines_) {
    if (now < state.sent_at + control_.heartbeat()) continue;
    state.sent_at = now;
    out.send(node_of(spine), state.message);
  }
  // If the message that ends a spine's rests is lost, they lapse.
  std::erase_if(spines_, [](const auto& each) { return each.second.message.circuits.empty(); });
  Time next = rests_ ? next_multiple(now, control_.report_period) : kNever;
  for (const auto& [spine, state] : spines_) next = std::min(next, state.sent_at + control_.heartbeat());
  return next;
}

void RestKeeper::end(Outbox& out) {
  take(nullptr);
  for (const auto& [spine, state] : std::exchange(spines_, {})) out.send(node_of(spine), state.message);
}

void RestKeeper::take(Rests rests) {
  rests_ = std::move(rests);
  std::map<SpineId, std::vector<Circuit>> wanted;
  for (const auto& [spine, state] : spines_) wanted[spine] = {};
  if (rests_) {
    for (const Circuit& circuit : rests_->circuits) wanted[circuit.spine].push_back(circuit);
  }
  for (auto& [spine, circuits] : wanted) {
    if (AtSpine& state = spines_[spine]; state.message.circuits != circuits)
      state = {{switches_.token(), ++number_, std::move(circuits)}};
  }
}

}  // namespace heliostat
