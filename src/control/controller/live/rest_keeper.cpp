#include "control/controller/live/rest_keeper.h"

namespace heliostat {

void RestKeeper::inform(Time now, Planner& planner, const CommittedState& committed) {
  if ((!rests_ && committed.room_waits().empty()) || now < inform_at_) return;
  inform_at_ = next_multiple(now, control_.report_period);
  TrialNews news{.number = rests_ ? rests_->number : 0, .overflow = demand_.overflow()};
  news.hosts_behind = demand_.first_behind(committed.facts().orders_id).has_value();
  for (auto& [spine, state] : spines_) {
    const std::optional<SwitchLinks::RestWord> word = switches_.rests_at(spine);
    // A switch that does not serve may have restarted, and so have forgotten a lapse.
    if (!word || word->lapsed >= state.unbroken_from) {
      news.broken.push_back(spine);
      if (word) state.unbroken_from = word->lapsed + 1;
    }
    if (word && word->lapsed == state.message.number) {
      state.message.number = ++number_;
      state.lasts = std::min(2 * std::max(state.lasts, control_.stuck_after), control_.quiet_after);
      state.sent_at = kLongAgo;
    }
    if (word && word->in_force == state.message.number) {
      news.word_age = std::max(news.word_age, now - word->heard_at);
    } else {
      news.behind.push_back(spine);
    }
  }
  planner.observe(seen::TrialReport{now, news});
}

Time RestKeeper::send(Time now, Rests rests, Outbox& out) {
  if (rests != rests_) take(std::move(rests));
  for (auto& [spine, state] : spines_) {
    if (now >= state.sent_at + control_.heartbeat()) {
      state.sent_at = state.renewed_at = now;
      state.message.lasts = state.lasts;
      out.send(node_of(spine), state.message);
    } else if (now >= state.renewed_at + between_renewals()) {
      state.renewed_at = now;
      out.send(node_of(spine), SwitchRest{.token = switches_.token(),
                                          .number = state.message.number,
                                          .renews = true,
                                          .lasts = state.lasts});
    }
  }
  // If the message that ends a spine's rests is lost, they lapse.
  std::erase_if(spines_, [](const auto& each) { return each.second.message.circuits.empty(); });
  Time next = rests_ ? next_multiple(now, control_.report_period) : kNever;
  for (const auto& [spine, state] : spines_) next = std::min(next, state.renewed_at + between_renewals());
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
    const auto [found, is_new] = spines_.try_emplace(spine);
    AtSpine& state = found->second;
    if (state.message.circuits == circuits) continue;
    state.message = {switches_.token(), ++number_, std::move(circuits)};
    state.sent_at = kLongAgo;
    if (is_new) state.unbroken_from = number_;
  }
}

}  // namespace heliostat
