#include "faults/checks/history.h"

#include "base/overloaded.h"
#include "control/controller/state/stored_form.h"
#include "faults/violation.h"

namespace heliostat::faults {
namespace {

std::vector<Circuit> final_circuits(const Fabric& fabric, const Schedule& schedule) {
  Wiring wiring(fabric);
  for (const ScheduleStep& step : schedule.steps) {
    for (const Change& change : step.stage.changes) {
      const TorId peer = change.dst != kNoTor ? change.dst : wiring[change.spine].dst_of(change.src);
      wiring.apply(change);
      if (fabric.demand_aware.duplex && peer != kNoTor)
        wiring.apply({change.spine, peer, change.dst != kNoTor ? change.src : kNoTor});
    }
  }
  return wiring.circuits();
}

}  // namespace

History::History(const Site& site) : site_(site), steps_{{.wiring = Wiring(site.fabric)}} {}

void History::received(Time now, Life to, NodeId from, const Message& message) {
  steady_.received(now, to, from, message);
  const auto* request = std::get_if<OperatorRequest>(&message);
  if (request != nullptr && is_write(*request)) {
    ++unrefused_attempts_[request->id];
    sent_.try_emplace(request->id, *request);
  }
  if (const auto* part = request != nullptr ? std::get_if<SchedulePart>(&request->body) : nullptr)
    parts_[part->of][part->steps_ahead] = part->schedule;
}

bool History::is_write(const OperatorRequest& request) {
  const auto& body = request.body;
  return std::holds_alternative<ApplySchedule>(body) || std::holds_alternative<SetPins>(body) ||
         std::holds_alternative<SetPaused>(body) || std::holds_alternative<SetDrained>(body) ||
         std::holds_alternative<Reserve>(body);
}

void History::sent(Time now, Life from, NodeId to, const Message& message) {
  steady_.sent(now, from, to, message);
  const auto* reply = std::get_if<OperatorReply>(&message);
  if (reply == nullptr || !needs_commit(reply->id)) return;
  for (const ReservationView& view : reply->reservations) reservations_.told_done(view);
  if (reply->outcome == Outcome::kNotLeader || reply->outcome == Outcome::kRefused ||
      reply->outcome == Outcome::kInvalid)
    --unrefused_attempts_[reply->id];
}

bool History::leaves_circuits(RequestId id) const {
  return std::ranges::any_of(drains_, [&](const auto& drain) {
    const auto covered = [&](const Circuit& circuit) { return drain.first.covers(site_.cabling, circuit); };
    return drain.second == id && std::ranges::any_of(steps_.back().wiring.circuits(), covered);
  });
}

void History::forbid_refilling(RequestId id) {
  for (const auto& [part, request] : drains_) {
    if (request == id) called_safe_.set(part, true);
  }
}

void History::commit(Token term, std::string_view payload) {
  const Result<Entry> entry = decode_entry(payload, site_.id_limits());
  require(entry.has_value(), Check::kLog, "an entry that cannot be read has committed");
  std::visit(Overloaded{
                 [&](const StageEntry& staged) {
                   if (staged.step) require_current(staged.step->schedule);
                   Step& step = next_epoch(term);
                   step.stage = staged.stage;
                   for (const Change& change : staged.stage.changes) {
                     step.wiring.apply(change);
                     require(
                         change.dst == kNoTor ||
                             !called_safe_.covering(site_.cabling, {change.spine, change.src, change.dst}),
                         Check::kLog, "a drained port of spine {} was given a circuit", change.spine);
                   }
                   reservations_.require_kept_by(step.wiring);
                 },
                 [&](const ReservationEntry& reserved) {
                   const bool asked = reserved.request != RequestId();
                   if (asked) add_request(reserved.request, term, {});
                   reservations_.commit(reserved.change,
                                        asked ? &std::get<Reserve>(sent_.at(reserved.request).body) : nullptr,
                                        limits_of_jobs(term));
                   last_schedule_stands_ &= reserved.change.standing.empty();
                 },
                 [&](const DrainEntry& drain) {
                   add_request(drain.request, term, {});
                   const auto& [part, drained, last_tor] = drain.change;
                   last_schedule_stands_ &= !drained;
                   drains_[part] = drain.request;
                   if (drained) return;
                   drains_.erase(part);
                   called_safe_.set(part, false);
                 },
                 [&](const AdmitEntry& admit) { next_epoch(term).admitted[admit.spine] = admit.boot; },
                 [&](const TargetEntry& target) { require_current(target.step.schedule); },
                 [&](const ScheduleEntry& apply) {
                   const Schedule whole = whole_schedule(apply.request, apply.schedule);
                   require_clear_of_orders(apply.request, whole);
                   add_request(apply.request, term, final_circuits(site_.fabric, whole));
                   last_schedule_ = apply.request;
                   last_steps_ = whole;
                   paused_ |= apply.pause_planning;
                   last_schedule_stands_ = paused_;
                 },
                 [&](const SettingEntry& setting) {
                   add_request(setting.request, term, {});
                   if (const auto* set = std::get_if<SetPaused>(&setting.change)) paused_ = set->paused;
                   const auto* change = std::get_if<SetPins>(&setting.change);
                   last_schedule_stands_ &= paused_ && (change == nullptr || change->pin.empty());
                   if (change == nullptr) return;
                   for (const Circuit& circuit : change->unpin) pins_.erase(circuit);
                   pins_.insert(change->pin.begin(), change->pin.end());
                 },
                 [&](const HeldEntry& held) {
                   if (held.request == last_schedule_) last_steps_ = {};
                 },
                 [](const HaltEntry& halt) {
                   require(false, Check::kLog, "the controller halted: {}", halt.reason);
                 },
                 [](const auto& /*progress of a target*/) {},
             },
             *entry);
}

// A drain's moves commit ahead of it, so every drain that may yet commit counts.
ReservationCheck::Limits History::limits_of_jobs(Token term) const {
  const auto is_open = [this, term](const Circuit& circuit) {
    const auto drains_it = [&](const OperatorRequest& request) {
      const auto* drain = std::get_if<SetDrained>(&request.body);
      return drain != nullptr && drain->drained && drain->part.covers(site_.cabling, circuit) &&
             (has(request.id) ? drains_.contains(drain->part) : unrefused_attempts_.at(request.id) > 0);
    };
    const auto changes_its_spine = [&](const ScheduleStep& step) {
      return std::ranges::count(step.stage.changes, circuit.spine, &Change::spine) > 0 || step.stage.blackout;
    };
    return steady_.has(term, circuit.spine) && std::ranges::none_of(sent_ | std::views::values, drains_it) &&
           std::ranges::none_of(last_steps_.steps, changes_its_spine);
  };
  return {steps_.back().wiring, pins_, paused_, is_open};
}

Schedule History::whole_schedule(RequestId id, const Schedule& last_steps) const {
  Schedule whole{.staged = last_steps.staged};
  if (const auto parts = parts_.find(id); parts != parts_.end()) {
    for (const Schedule& part : parts->second | std::views::values)
      std::ranges::copy(part.steps, std::back_inserter(whole.steps));
  }
  std::ranges::copy(last_steps.steps, std::back_inserter(whole.steps));
  return whole;
}

void History::require_clear_of_orders(RequestId id, const Schedule& schedule) const {
  for (const ScheduleStep& step : schedule.steps) {
    for (const Change& change : step.stage.changes) {
      const auto displaced = [&](const Circuit& pin) {
        return pin.spine == change.spine && (pin.src == change.src) != (pin.dst == change.dst);
      };
      const auto used = [&](const Drain& part) {
        return change.dst != kNoTor && part.covers(site_.cabling, {change.spine, change.src, change.dst});
      };
      require(std::ranges::none_of(pins_, displaced) &&
                  std::ranges::none_of(reservations_.circuits(), displaced) &&
                  std::ranges::none_of(drains_ | std::views::keys, used),
              Check::kLog, "schedule {} committed against a pin or a drain", id);
    }
  }
}

void History::require_current(RequestId schedule) const {
  require(schedule == last_schedule_, Check::kLog, "a step of schedule {} committed after it was replaced",
          schedule);
}

History::Step& History::next_epoch(Token term) {
  Step next{.term = term, .wiring = steps_.back().wiring, .admitted = steps_.back().admitted};
  return steps_.emplace_back(std::move(next));
}

void History::add_request(RequestId id, Token term, std::vector<Circuit> circuits) {
  require(unrefused_attempts_[id] > 0, Check::kNoMajority,
          "request {} committed, though every attempt was refused", id);
  require(!has(id), Check::kLog, "request {} committed twice", id);
  requests_[id] = {term, epoch(), std::move(circuits)};
}

bool History::ever_had(const Circuit& circuit, Epoch first, Epoch last) const {
  return std::ranges::any_of(id_range<Epoch>(first.value, last.value + 1) | std::views::reverse,
                             [&](Epoch each) { return at(each).wiring.has(circuit); });
}

bool History::keeps(const Circuit& circuit, Epoch since) const {
  return std::ranges::none_of(steps_ | std::views::drop(since.value + 1), [&](const Step& step) {
    return std::ranges::any_of(step.stage.changes, [&](const Change& change) {
      const bool one_port_in_common = (change.src == circuit.src) != (change.dst == circuit.dst);
      return change.spine == circuit.spine && (step.stage.blackout || one_port_in_common);
    });
  });
}

std::vector<Circuit> History::standing_circuits() const {
  return last_schedule_ && last_schedule_stands_ ? requests_.at(*last_schedule_).circuits
                                                 : std::vector<Circuit>();
}

std::vector<Circuit> History::operators_circuits() const {
  std::vector<Circuit> all = paused_ ? steps_.back().wiring.circuits() : std::vector<Circuit>();
  for (const ScheduleStep& step : last_steps_.steps)
    std::ranges::copy(final_circuits(site_.fabric, {.steps = {step}}), std::back_inserter(all));
  return all;
}

bool History::waits_for_fibre() const {
  const auto lacks_fibres = [&](std::span<const Change> changes) {
    Wiring with = steps_.back().wiring;
    for (const auto& [spine, src, dst] : changes) {
      if (dst != kNoTor) with.apply({spine, src, dst});
      if (dst != kNoTor && site_.fabric.demand_aware.duplex) with.apply({spine, dst, src});
    }
    std::map<BundleId, std::size_t> taken;
    return std::ranges::any_of(with.circuits(), [&](const Circuit& each) {
      return ++taken[site_.cabling.bundle(each)] > site_.cabling.capacity(site_.cabling.bundle(each));
    });
  };
  // A staged step needs its fibres all at once.
  std::vector<std::vector<Change>> wanted;
  wanted.reserve(pins_.size());
  for (const auto& [spine, src, dst] : pins_) wanted.push_back({{spine, src, dst}});
  for (const ScheduleStep& step : last_steps_.steps) {
    if (last_steps_.staged) wanted.push_back(step.stage.changes);
    for (const Change& change : step.stage.changes) wanted.push_back({change});
  }
  return paused_ && std::ranges::any_of(wanted, lacks_fibres);
}

std::vector<OperatorRequest> History::wiring_requests() const {
  std::vector<OperatorRequest> all;
  for (const auto& [id, request] : sent_) {
    const auto* pins = std::get_if<SetPins>(&request.body);
    const bool has_pinned =
        pins != nullptr && has(id) && !pins->pin.empty() && pins_.contains(pins->pin.front());
    if (has_pinned || id == last_schedule_) all.push_back(request);
  }
  return all;
}

bool History::carried_out(RequestId id) const {
  const Request& request = requests_.at(id);
  const Epoch first = id == last_schedule_ && last_schedule_stands_ ? epoch() : request.after;
  return std::ranges::all_of(request.circuits,
                             [&](const Circuit& circuit) { return ever_had(circuit, first, epoch()); });
}

}  // namespace heliostat::faults
