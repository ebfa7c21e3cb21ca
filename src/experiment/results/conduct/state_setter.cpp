#include "experiment/results/conduct/state_setter.h"

namespace heliostat {
namespace {

constexpr Duration kLongestSetUpCall = 60s;
// This is short because ports also fail while the state is set up, which counts against the run.
constexpr Duration kTimeToStage = 50ms;
// A switch may have to end a move under way, free a fibre, and then make the move and repeat it.
constexpr std::int64_t kMovesToLight = 4;

bool continues(const SetDrained& run, const Drain& part) {
  const std::optional<TorId> last = run.last_tor ? run.last_tor : run.part.tor;
  return last && part == Drain{run.part.spine, last->next()};
}

// Each request takes a round of every host, so neighbouring ToRs, as absent racks are, share one.
std::vector<SetDrained> requests_that_drain(const DrainSet& drains) {
  std::vector<SetDrained> runs;
  for (const Drain& part : drains.parts) {
    if (!runs.empty() && continues(runs.back(), part)) {
      runs.back().last_tor = part.tor;
    } else {
      runs.push_back({part, true});
    }
  }
  return runs;
}

ApplySchedule darken_all(const Fabric& fabric) {
  ScheduleStep step;
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware)) {
    for (const TorId src : id_range<TorId>(0, fabric.tors))
      step.stage.changes.push_back({spine, src, kNoTor});
  }
  return {.schedule = {.staged = true, .steps = {std::move(step)}}};
}

}  // namespace

std::vector<OperatorRequest> requests_that_set(const Fabric& fabric, const FabricState& state) {
  std::vector<OperatorRequest> requests;
  const auto add = [&](auto body) { requests.push_back({.body = std::move(body)}); };
  add(SetPaused{true});
  // Such a planner has lit circuits already, on ports and fibres that the state needs or leaves dark.
  if (fabric.planner.fill_from_percent == 0 && fabric.planner.policy != Policy::kNone &&
      fabric.demand_aware.spines > 0)
    add(darken_all(fabric));
  ScheduleStep step;
  for (const auto [spine, src, dst] : state.circuits) step.stage.changes.push_back({spine, src, dst});
  if (!state.circuits.empty()) add(ApplySchedule{.schedule = {.staged = true, .steps = {std::move(step)}}});
  if (!state.pins.empty()) add(SetPins{.pin = state.pins});
  std::ranges::for_each(requests_that_drain(state.drains), add);
  return requests;
}

std::vector<OperatorRequest> requests_that_follow(const Experiment& experiment) {
  if (!experiment.from) return {};
  const FabricState& state = *experiment.from;
  std::vector<OperatorRequest> requests;
  if (!state.waiting_pins.empty()) requests.push_back({.body = SetPins{.pin = state.waiting_pins}});
  for (const SetDrained& run : requests_that_drain(state.waiting_drains)) requests.push_back({.body = run});
  if (experiment.resumes_planning()) requests.push_back({.body = SetPaused{false}});
  return requests;
}

std::unexpected<Error> state_not_set(const std::string& why) {
  return failed("the recorded state cannot be set up: {}", why);
}

StateSetter::StateSetter(const Fabric& fabric, const FabricState& state, std::vector<NodeId> replicas)
    : replicas_(std::move(replicas)),
      ports_fail_(fabric.demand_aware.port_failure_period > 0s),
      time_to_light_(kTimeToStage + kMovesToLight * fabric.demand_aware.longest_dark()) {
  for (OperatorRequest& request : requests_that_set(fabric, state)) add(std::move(request.body));
}

// Their ids are far below those of the run's other requests, which are times.
void StateSetter::add(decltype(OperatorRequest::body) body) {
  constexpr std::uint64_t kIdsApart = 16;
  requests_.push_back({RequestId(++added_ * kIdsApart), std::move(body)});
}

void StateSetter::commit_at(Time at, std::vector<OperatorRequest> requests) {
  sets_up_ = false;
  due_ = at;
  for (OperatorRequest& request : requests) add(std::move(request.body));
}

void StateSetter::receive(Time now, NodeId from, const OperatorReply& reply, Outbox& out) {
  if (!call_) return;
  call_->receive(now, from, reply, out);
  if (!sets_up_ && reply.id == requests_.front().id && reply.outcome == Outcome::kCommitted) go_on();
}

Time StateSetter::tick(Time now, Outbox& out) {
  if (finished() || failure_) return kNever;
  if (now < due_) return due_;
  first_asked_at_ = first_asked_at_.value_or(now);
  const Duration timeout = time_to_light_ + (ports_fail_ ? 0s : kLongestSetUpCall);
  OperatorCall& call = call_ ? *call_ : call_.emplace(replicas_, requests_.front(), timeout);
  const Time next = call.tick(now, out);
  const std::optional<OperatorReply> reply = call.result();
  if (!reply) return next;
  call_.reset();
  take_result(now, *reply);
  return now;
}

void StateSetter::take_result(Time now, const OperatorReply& reply) {
  // Where ports keep failing, there may never be a moment at which all circuits are lit.
  const bool lit_enough = ports_fail_ && reply.outcome == Outcome::kCommitted &&
                          !std::holds_alternative<SetDrained>(requests_.front().body);
  // Another fabric may refuse a drain that waited. The run goes on, and its results say so.
  const bool is_dropped = !sets_up_ && reply.outcome == Outcome::kInvalid;
  if (reply.outcome == Outcome::kDone || lit_enough || is_dropped) return go_on();
  // Once the trace has begun, its faults may keep the cluster from answering for a while.
  const bool too_late = sets_up_ && now - first_asked_at_.value_or(now) >= time_to_light_ + kLongestSetUpCall;
  const bool is_final = reply.outcome == Outcome::kInvalid && reply.reason != Reason::kScheduleRunning;
  if (is_final || too_late) failure_ = state_not_set(reply.text).error();
  refused_ = reply.outcome == Outcome::kRefused;
  due_ = now + 10ms;
}

void StateSetter::go_on() {
  call_.reset();
  first_asked_at_.reset();
  refused_ = false;
  requests_.pop_front();
}

}  // namespace heliostat
