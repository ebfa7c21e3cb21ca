#include "control/controller/requests/rollback_plan.h"

#include "control/controller/requests/equipment.h"
#include "control/controller/requests/request_checks.h"

namespace heliostat {
namespace {

// An earlier wiring, less the circuits that cannot come back.
class RollbackTarget {
 public:
  RollbackTarget(const LeaderView& view, const PortTable& ports)
      : view_(view), state_(view.state), wiring_(view.site.fabric) {
    const Schedule whole = schedule_for(ports, state_.fabric());
    for (const Change& change : whole.steps.front().stage.changes) wiring_.apply(change);
  }

  // For a rollback that only cancels: what waits to be built or drained goes on waiting.
  void make_way_for_locked() {
    for (const Circuit& circuit : state_.locked()) make_way_for(circuit, "");
  }

  // A job that has been moved off an earlier circuit stays where it is, as no operator chose that move, and
  // the old circuit is not brought back to where it cannot light. Any other job is in the way as a pin is.
  void make_way_for_moved_jobs() {
    const Wiring earlier = wiring_;
    std::vector<Circuit> contested;  // They stay in the target, so that its check refuses them.
    for (const Circuit& held : state_.reservations().wiring().circuits()) {
      if (earlier.has(held)) continue;
      const Reservation& job = *state_.reservations().holder_of(held);
      bool has_moved = false;
      for (const SpineId spine : earlier.spines()) {
        const Circuit former{spine, held.src, held.dst};
        if (!earlier.has(former) || !std::ranges::binary_search(job.moved_from, former)) continue;
        has_moved = true;
        make_way_for(held, fmt::format("job {} has moved to a port of theirs", job.job));
        if (is_drained(former) || !view_.can_light(former))
          leave_out(former, fmt::format("job {} has moved off spine {}", job.job, spine));
      }
      if (has_moved) continue;
      for_each_displaced(earlier, {held.spine, held.src, held.dst},
                         [&](const Circuit& old) { contested.push_back(old); });
    }
    for (const auto& [spine, src, dst] : contested) wiring_.apply({spine, src, dst});
  }

  Schedule finish(std::string& note) {
    for (const Circuit& circuit : wiring_.circuits()) {
      if (state_.wiring().has(circuit) && is_drained(circuit)) leave_out(circuit, "");
    }
    Wiring with_locked = wiring_;
    for (const auto& [spine, src, dst] : state_.locked()) {
      if (!removes_a_circuit(with_locked, {spine, src, dst})) with_locked.apply({spine, src, dst});
    }
    for (const auto& [circuit, why] : misfits_in(view_.site, with_locked, state_.locked()))
      leave_out(circuit, why);
    if (missed_ > 0)
      note = fmt::format("{} of the earlier circuits are left out, as {}", missed_, first_reason_);

    Schedule schedule = schedule_for(port_table(wiring_), state_.fabric());
    std::erase_if(schedule.steps.front().stage.changes, [&](const Change& change) {
      const TorId reserved = state_.reservations().wiring()[change.spine].dst_of(change.src);
      if (change.dst != kNoTor) return change.dst == reserved;
      return reserved != kNoTor || untouched_.contains({change.spine, change.src});
    });
    return schedule;
  }

 private:
  [[nodiscard]] bool is_drained(const Circuit& circuit) const {
    return state_.facts().drains.covering(view_.site.cabling, circuit).has_value();
  }

  void make_way_for(const Circuit& circuit, const std::string& why) {
    untouched_.emplace(circuit.spine, circuit.src);
    for_each_displaced(wiring_, {circuit.spine, circuit.src, circuit.dst},
                       [&](const Circuit& old) { leave_out(old, why); });
  }

  // One that is wired or pinned now is not disconnected either. With no `why`, nobody will miss it.
  void leave_out(const Circuit& circuit, const std::string& why) {
    const auto drop_half = [&](const Circuit& half) {
      if (!wiring_.has(half)) return;
      wiring_.apply({half.spine, half.src, kNoTor});
      if (state_.wiring().has(half) || state_.is_pinned(half)) untouched_.emplace(half.spine, half.src);
      if (!why.empty() && missed_++ == 0) first_reason_ = why;
    };
    drop_half(circuit);
    if (view_.site.fabric.demand_aware.duplex) drop_half({circuit.spine, circuit.dst, circuit.src});
  }

  const LeaderView& view_;
  const CommittedState& state_;
  Wiring wiring_;
  std::set<std::pair<SpineId, TorId>> untouched_;  // Transmit ports that the rollback does not clear.
  std::size_t missed_ = 0;
  std::string first_reason_;
};

}  // namespace

Checked<Entry> rollback_entry(const LeaderView& view, Time now, RequestId id, const RollBack& back,
                              std::string& note) {
  const CommittedState& state = view.state;
  const CommittedFacts& facts = state.facts();
  const RequestHistory& history = facts.history;
  const auto go_back_to = [&](const PortTable& ports, bool only_cancels) {
    RollbackTarget target(view, ports);
    only_cancels ? target.make_way_for_locked() : target.make_way_for_moved_jobs();
    return schedule_entry(state, now, id, {target.finish(note)});
  };
  if (const std::uint64_t earlier = state.lasting().rollback; earlier != 0 && !back.before) {
    // A repeat must not be done before the rollback that it repeats is, so it takes that one's place.
    if (facts.restated) return go_back_to(facts.restated->table(), false);
    note = fmt::format("{}, as request {} was a rollback, and no schedule has run since", kNothingRolledBack,
                       earlier);
    // The log must still remember it, or a late repeat would undo a schedule that came after it.
    return SettingEntry{id, SetPins{}};
  }
  const RollbackPoint* point = HELIO_TRY(history.point_before(back.before));
  const bool not_begun = state.schedule_waits() && point == &history.points.back();
  return go_back_to(not_begun ? port_table(state.wiring()) : point->ports.table(), not_begun);
}

}  // namespace heliostat
