#include "faults/clients.h"

namespace heliostat::faults {
namespace {

constexpr Duration kRepeatAfter = 15ms;
constexpr std::size_t kFewestVoters = 3;

}  // namespace

Operator::Operator(const Site& site, Staffing staffing, const LogCheck& log, const History& history,
                   Random& random, Time stop_at)
    : site_(site),
      staffing_(staffing),
      log_(log),
      history_(history),
      random_(random),
      stop_at_(stop_at),
      longest_rest_(staffing.outgrows || staffing.forced || random.chance(0.5) ? 10ms : 150ms),
      changes_members_(random.chance(0.4) && !staffing.forced),
      drains_(random.chance(0.2) && !staffing.forced) {}

void Operator::receive(Time now, NodeId /*from*/, Message message, Outbox& /*out*/) {
  const auto& reply = std::get<OperatorReply>(message);
  if (!request_ || reply.id != request_->id || reply.outcome == Outcome::kCommitted) return;
  if (reply.outcome == Outcome::kNotLeader || reply.outcome == Outcome::kUnknown) {
    leader_ = reply.leader;
    act_at_ = now + 2ms;
    return;
  }
  last_outcome_ = reply.outcome;
  request_.reset();
  act_at_ = now + random_.between(0ns, longest_rest_);
}

Time Operator::tick(Time now, Outbox& out) {
  if (now < act_at_) return act_at_;
  if (now >= give_up_at_) request_.reset();
  if (!request_ && now < stop_at_)
    start(draw_request(), std::min(stop_at_, now + random_.between(5ms, 200ms)));
  if (request_ && give_up_at_ == kNever) {
    // The last schedule must not depend on luck to find the leader.
    for (const ReplicaId id : ReplicaSet::first(staffing_.controllers).ids())
      out.send(node_of(id), *request_);
  } else if (request_) {
    const ReplicaId any(random_.below(staffing_.controllers));
    out.send(node_of(leader_ && random_.chance(0.7) ? *leader_ : any), *request_);
  }
  return act_at_ = now + kRepeatAfter;
}

void Operator::start(decltype(OperatorRequest::body) body, Time give_up_at) {
  last_id_ = last_id_.next();
  request_ = {last_id_, std::move(body)};
  last_outcome_.reset();
  give_up_at_ = give_up_at;
}

void Operator::apply_last_schedule() {
  last_schedule_ = draw_schedule(random_, site_.fabric);
  // Only in a pause can it be blocked for a fibre, which few seeds would otherwise reach.
  last_schedule_.pause_planning |= !site_.cabling.plain() && random_.chance(0.6);
  spare_pins();
  start(last_schedule_, kNever);
}

void Operator::yield_to_late_pins() {
  if (last_outcome_ == Outcome::kInvalid && spare_pins()) start(last_schedule_, kNever);
}

bool Operator::spare_pins() {
  std::size_t dropped = 0;
  for (ScheduleStep& step : last_schedule_.schedule.steps) {
    dropped += std::erase_if(step.stage.changes, [&](const Change& change) {
      const auto covers = [&](const Drain& part) {
        return part.covers(site_.cabling, {change.spine, change.src, change.dst});
      };
      return std::ranges::any_of(history_.drains() | std::views::keys, covers) ||
             std::ranges::any_of(history_.pins(), [&](const Circuit& pin) {
               return pin.spine == change.spine && (pin.src == change.src || pin.dst == change.dst);
             });
    });
  }
  return dropped + spare_fibres() > 0;
}

// Keeps the changes that fit whatever the order of the steps: no ToR has two links, and every circuit has a
// fibre of its own, beside those of the pins.
std::size_t Operator::spare_fibres() {
  const bool duplex = site_.fabric.demand_aware.duplex;
  std::map<BundleId, std::size_t> taken;
  std::set<std::pair<SpineId, TorId>> named;
  for (const Circuit& pin : history_.pins()) ++taken[site_.cabling.bundle(pin)];
  const auto takes_fibre = [&](const Circuit& circuit) {
    const BundleId bundle = site_.cabling.bundle(circuit);
    return has_both_ports(site_.fabric, circuit) && ++taken[bundle] <= site_.cabling.capacity(bundle);
  };
  std::size_t dropped = 0;
  for (ScheduleStep& step : last_schedule_.schedule.steps) {
    dropped += std::erase_if(step.stage.changes, [&](const Change& change) {
      const auto [spine, src, dst] = change;
      if (duplex &&
          (!named.insert({spine, src}).second || (dst != kNoTor && !named.insert({spine, dst}).second)))
        return true;
      return dst != kNoTor &&
             (!takes_fibre({spine, src, dst}) || (duplex && !takes_fibre({spine, dst, src})));
    });
  }
  return dropped;
}

decltype(OperatorRequest::body) Operator::draw_request() {
  const ReplicaSet to_add = ReplicaSet::first(staffing_.controllers) - log_.members().all() - removed_;
  if (staffing_.outgrows && !to_add.empty() && random_.chance(0.8))
    return ChangeMembers{*to_add.ids().begin(), true};
  if (changes_members_ && random_.chance(0.4)) return draw_membership_change();
  if (drains_ && random_.chance(0.4)) return draw_drain();
  if (random_.chance(0.5)) return draw_schedule(random_, site_.fabric);
  if (random_.chance(0.4)) return SetPaused{random_.chance(0.2)};
  if (random_.chance(0.4)) return ShowWiring{};
  SetPins pins{.pin = {draw_circuit(random_, site_.fabric)}};
  std::ranges::copy_if(history_.pins(), std::back_inserter(pins.unpin),
                       [&](const Circuit& /*pin*/) { return random_.chance(0.7); });
  if (random_.chance(0.4)) pins.pin.clear();
  return pins;
}

ApplySchedule draw_schedule(Random& random, const Fabric& fabric) {
  ApplySchedule apply{.schedule = {.staged = random.chance(0.3)}, .pause_planning = random.chance(0.25)};
  Duration at{};
  for (std::int64_t steps = random.chance(0.1) ? 0 : random.between(1, 3); steps > 0;
       --steps, at += 1us * random.between(1, 15'000)) {
    Stage stage{.blackout = apply.schedule.staged && random.chance(0.2)};
    for (std::int64_t changes = random.between(1, 6); changes > 0; --changes) {
      const Circuit circuit = draw_circuit(random, fabric);
      stage.changes.push_back({circuit.spine, circuit.src, random.chance(0.15) ? kNoTor : circuit.dst});
    }
    apply.schedule.steps.push_back({at, std::move(stage)});
  }
  return apply;
}

// Few are on ports that a ToR lacks, since one of those has its whole request refused.
Circuit draw_circuit(Random& random, const Fabric& fabric) {
  while (true) {
    const auto [src, dst] = draw_pair(random, fabric);
    const Circuit circuit{
        SpineId(fabric.first_spine(SpineKind::kDemandAware) + random.below(fabric.demand_aware.spines)), src,
        dst};
    if (has_both_ports(fabric, circuit) || random.chance(0.05)) return circuit;
  }
}

// Of demand-aware spines and ports only, since the checks of reachability probe every static and rotor path.
SetDrained Operator::draw_drain() {
  if (!history_.drains().empty() && random_.chance(0.4)) return {history_.drains().begin()->first, false};
  const Circuit circuit = draw_circuit(random_, site_.fabric);
  if (!site_.cabling.plain() && random_.chance(0.6))
    return {Drain::of_device(site_.cabling, draw_from(random_, site_.cabling.devices(circuit.spine)).value)
                .value(),
            true};
  return {{circuit.spine, random_.chance(0.6) ? std::optional(circuit.src) : std::nullopt}, true};
}

decltype(OperatorRequest::body) Operator::draw_membership_change() {
  const ReplicaId replica(random_.below(staffing_.controllers));
  const Membership& members = log_.members();
  if (!members.all().has(replica)) return ChangeMembers{replica, true};
  // Earlier removals may yet take effect, so each counts against the voters for good.
  if (members.voters.has(replica) &&
      (members.voters - removed_ - ReplicaSet::of(replica)).size() < kFewestVoters)
    return ShowWiring{};
  removed_.add(replica);
  return ChangeMembers{replica, false};
}

Time Unblocker::tick(Time now, Outbox& out) {
  if (now < send_at_) return send_at_;
  for (const ReplicaId id : ReplicaSet::first(controllers_).ids()) {
    if (resumes_) out.send(node_of(id), OperatorRequest{resume_id_, SetPaused{false}});
    for (OperatorRequest request : resumes_ ? std::vector<OperatorRequest>() : history_.wiring_requests()) {
      request.force = true;
      out.send(node_of(id), std::move(request));
    }
  }
  return send_at_ = now + kRepeatAfter;
}

void Inspector::receive(Time /*now*/, NodeId from, Message message, Outbox& /*out*/) {
  if (const auto* record = std::get_if<Record>(&message))
    cursors_[from] = {record->incarnation, record->first_event + record->events.size()};
}

Time Inspector::tick(Time now, Outbox& out) {
  if (now < ask_at_) return ask_at_;
  for (const NodeId node : nodes_) {
    if (node.role == Role::kCollector) continue;
    out.send(node, RecordRequest{cursors_[node].incarnation, cursors_[node].next_event, true});
    if (node.role == Role::kController) out.send(node, OperatorRequest{RequestId(), ShowStatus{}});
    if (node.role == Role::kSwitch && site_.fabric.kind_of(SpineId(node.index)) == SpineKind::kDemandAware)
      out.send(node, ReadOptics{});
  }
  return ask_at_ = now + kPeriod;
}

}  // namespace heliostat::faults
