#include "experiment/results/conduct/state_setter.h"

#include <set>

#include "control/controller/reservations/job_links.h"
#include "experiment/results/conduct/drain_sender.h"
#include "fabric/lit_ports.h"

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

// Those whose circuits the state has. On other equipment, the rest would take ports that the state needs.
std::vector<StandingJob> jobs_in_place(const Fabric& fabric, const FabricState& state) {
  std::vector<StandingJob> jobs;
  std::ranges::copy_if(state.jobs, std::back_inserter(jobs), [&](const StandingJob& job) {
    std::multiset<JobLink> held;
    for (const Circuit& link : first_halves(fabric, job.circuits)) held.emplace(link.src, link.dst);
    return std::ranges::includes(held, links_for(fabric, job.request.pairs));
  });
  return jobs;
}

// No request names a job's spines, but a job takes the circuits that its pairs have already. So each job of a
// pair is given its circuits in a round of its own, and the pair's other circuits and pins come last.
class StateRequests {
 public:
  StateRequests(const Fabric& fabric, const FabricState& state) : jobs_(jobs_in_place(fabric, state)) {
    const bool all_in_place = jobs_.size() == state.jobs.size();
    add(SetPaused{true});
    // Such a planner has lit circuits already, on ports and fibres that the state needs or leaves dark.
    if (keeps_ports_lit(fabric) && fabric.planner.policy != Policy::kNone && fabric.demand_aware.spines > 0)
      add(darken_all(fabric));
    // Where ports keep failing, a job may move at once, and onto the ports of what is held back.
    if (fabric.demand_aware.port_failure_period == 0s) hold_back_jobs_pairs(state.circuits);
    std::vector<Circuit> first_pins = state.pins;
    std::vector<Circuit> last_pins;
    std::ranges::copy_if(state.pins, std::back_inserter(last_pins),
                         [&](const Circuit& pin) { return held_back_.contains(pin); });
    std::erase_if(first_pins, [&](const Circuit& pin) { return held_back_.contains(pin); });
    std::vector<Circuit> first;
    std::ranges::set_difference(state.circuits, held_back_, std::back_inserter(first));
    light(first);
    if (!first_pins.empty()) add(SetPins{.pin = first_pins});
    for (const SetDrained& run : requests_that_drain(state.drains)) add(run);
    while (!jobs_.empty()) reserve_round();
    light({held_back_.begin(), held_back_.end()});
    if (!last_pins.empty()) add(SetPins{.pin = last_pins});
    if (!all_in_place) place_anew(state.jobs);
  }

  std::vector<OperatorRequest> take() { return std::move(requests_); }

 private:
  void add(decltype(OperatorRequest::body) body) { requests_.push_back({.body = std::move(body)}); }

  void light(const std::vector<Circuit>& circuits) {
    ScheduleStep step;
    for (const auto [spine, src, dst] : circuits) step.stage.changes.push_back({spine, src, dst});
    if (!circuits.empty()) add(ApplySchedule{.schedule = {.staged = true, .steps = {std::move(step)}}});
  }

  // Nothing renews it, as a scheduler would, so it must outlast the run.
  void reserve(Reserve request) {
    request.ttl = kLongestReservation;
    add(std::move(request));
  }

  // A job may end those of a lower priority. So all are asked for, and those come later and learn of it.
  void place_anew(std::vector<StandingJob> jobs) {
    std::ranges::stable_sort(jobs, std::greater(),
                             [](const StandingJob& job) { return job.request.priority; });
    for (StandingJob& job : jobs) reserve(std::move(job.request));
  }

  static void add_pairs(const StandingJob& job, std::set<JobLink>& pairs) {
    for (const Circuit& circuit : job.circuits) pairs.emplace(circuit.src, circuit.dst);
  }

  void hold_back_jobs_pairs(const std::vector<Circuit>& circuits) {
    std::set<JobLink> pairs;
    for (const StandingJob& job : jobs_) add_pairs(job, pairs);
    std::ranges::copy_if(circuits, std::inserter(held_back_, held_back_.end()),
                         [&](const Circuit& each) { return pairs.contains({each.src, each.dst}); });
  }

  void reserve_round() {
    std::set<JobLink> pairs;
    std::vector<Circuit> circuits;
    std::vector<Reserve> round;
    for (StandingJob& job : std::exchange(jobs_, {})) {
      const auto is_shared = [&](const Circuit& each) { return pairs.contains({each.src, each.dst}); };
      if (std::ranges::any_of(job.circuits, is_shared)) {
        jobs_.push_back(std::move(job));
        continue;
      }
      add_pairs(job, pairs);
      for (const Circuit& circuit : job.circuits) {
        if (held_back_.erase(circuit) > 0) circuits.push_back(circuit);
      }
      round.push_back(std::move(job.request));
    }
    std::ranges::sort(circuits);
    light(circuits);
    for (Reserve& request : round) reserve(std::move(request));
  }

  std::vector<StandingJob> jobs_;  // That have yet to be reserved.
  std::set<Circuit> held_back_;
  std::vector<OperatorRequest> requests_;
};

}  // namespace

std::vector<OperatorRequest> requests_that_set(const Fabric& fabric, const FabricState& state) {
  return StateRequests(fabric, state).take();
}

bool finds_no_room(const OperatorRequest& request, const OperatorReply& reply) {
  return std::holds_alternative<Reserve>(request.body) &&
         (reply.reason == Reason::kNoPort || reply.reason == Reason::kNoFibre ||
          reply.reason == Reason::kDrained || reply.reason == Reason::kLimit ||
          (reply.outcome == Outcome::kInvalid && reply.reason != Reason::kScheduleRunning));
}

void JobOutcomes::take(const OperatorRequest& request, const OperatorReply& reply) {
  if (const auto* job = std::get_if<Reserve>(&request.body))
    replies_[job->job] = finds_no_room(request, reply) ? reply : OperatorReply{.outcome = Outcome::kDone};
}

void JobOutcomes::conclude(const FabricState& state, Ending& ending) const {
  for (const StandingJob& job : state.jobs) {
    const auto reply = replies_.find(job.request.job);
    if (reply == replies_.end()) continue;
    add_request({.action = FaultAction::kReserve, .reservation = std::make_shared<Reserve>(job.request)},
                reply->second, 0s, ending);
  }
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
  if (reply.outcome == Outcome::kDone || lit_enough || is_dropped ||
      finds_no_room(requests_.front(), reply)) {
    jobs_.take(requests_.front(), reply);
    return go_on();
  }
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
