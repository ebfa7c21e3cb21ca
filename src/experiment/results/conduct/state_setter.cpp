#include "experiment/results/conduct/state_setter.h"

namespace heliostat {
namespace {

bool continues(const SetDrained& run, const Drain& part) {
  const std::optional<TorId> last = run.last_tor ? run.last_tor : run.part.tor;
  return last && part == Drain{run.part.spine, last->next()};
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
  if (fabric.planner.fill_from_percent == 0 && fabric.demand_aware.spines > 0) add(darken_all(fabric));
  ScheduleStep step;
  for (const auto [spine, src, dst] : state.circuits) step.stage.changes.push_back({spine, src, dst});
  if (!state.circuits.empty()) add(ApplySchedule{.schedule = {.staged = true, .steps = {std::move(step)}}});
  if (!state.pins.empty()) add(SetPins{.pin = state.pins});
  // Each request takes a round of every host, so neighbouring ToRs, as absent racks are, share one.
  std::vector<SetDrained> runs;
  for (const Drain& part : state.drains.parts) {
    if (!runs.empty() && continues(runs.back(), part)) {
      runs.back().last_tor = part.tor;
    } else {
      runs.push_back({part, true});
    }
  }
  std::ranges::for_each(runs, add);
  return requests;
}

std::unexpected<Error> state_not_set(const std::string& why) {
  return failed("the recorded state cannot be set up: {}", why);
}

StateSetter::StateSetter(const Fabric& fabric, const FabricState& state, std::vector<NodeId> replicas)
    : replicas_(std::move(replicas)) {
  for (OperatorRequest& request : requests_that_set(fabric, state)) add(std::move(request.body));
}

// Their ids are far below those of the run's other requests, which are times.
void StateSetter::add(decltype(OperatorRequest::body) body) {
  constexpr std::uint64_t kIdsApart = 16;
  requests_.push_back({RequestId(++added_ * kIdsApart), std::move(body)});
}

void StateSetter::resume_at(Time at) {
  due_ = at;
  add(SetPaused{false});
}

void StateSetter::receive(Time now, NodeId from, const OperatorReply& reply, Outbox& out) {
  if (call_) call_->receive(now, from, reply, out);
}

Time StateSetter::tick(Time now, Outbox& out) {
  constexpr Duration kLongestCall = 60s;
  if (finished() || failure_) return kNever;
  if (now < due_) return due_;
  OperatorCall& call = call_ ? *call_ : call_.emplace(replicas_, requests_.front(), kLongestCall);
  const Time next = call.tick(now, out);
  const std::optional<OperatorReply> reply = call.result();
  if (!reply) return next;
  call_.reset();
  // Once the trace has begun, its faults may keep the cluster from answering for a while.
  if (reply->outcome == Outcome::kDone) {
    requests_.pop_front();
  } else if (due_ == kLongAgo) {
    failure_ = state_not_set(reply->text).error();
  } else {
    due_ = now + 10ms;
  }
  return now;
}

}  // namespace heliostat
