#include "experiment/fast/requests.h"

#include "control/controller/requests/equipment.h"
#include "control/controller/requests/request_checks.h"
#include "experiment/results/conduct/drain_sender.h"
#include "experiment/results/conduct/schedule_sender.h"
#include "experiment/results/conduct/state_setter.h"
#include "protocol/request_kinds.h"

namespace heliostat::fast {
namespace {

// A call finds the leader and sends it the request, and the leader confirms that it leads.
constexpr std::int64_t kHopsOfCall = 5;
constexpr Duration kScheduleLead = 20ms;
constexpr Duration kRecordedAfterTraffic = 100ms;

}  // namespace

Requests::Requests(const LeaderView& view, const Experiment& experiment, Time ready_at, Rollout& rollout,
                   const DrainWatch& drains, Proposer& proposer)
    : site_(view.site),
      experiment_(experiment),
      state_(view.state),
      rollout_(rollout),
      drains_(drains),
      proposer_(proposer),
      counts_(site_),
      watch_(state_, view.switches, rollout, drains, proposer),
      reservations_(view, proposer, ready_at) {
  const Time start =
      kTraceStart + kHopsOfCall * (site_.fabric.rehearsal.hop + site_.fabric.rehearsal.message);
  if (experiment.from) {
    for (OperatorRequest& request : requests_that_set(site_.fabric, *experiment.from))
      add(ready_at, std::move(request.body)).sets_state = true;
  }
  const Time whole_at = start + experiment.until_state_is_whole();
  for (OperatorRequest& request : requests_that_follow(experiment))
    add(whole_at, std::move(request.body)).follows_state = true;
  if (experiment.has_waiting_requests()) judged_at_.push_back(whole_at);
  if (experiment.schedule)
    add_schedule(experiment.has_waiting_requests() ? whole_at : kTraceStart - kScheduleLead,
                 *experiment.schedule);
  for (const Fault& fault : experiment.faults) {
    Call& call = add(start + fault.at, request_of(fault));
    call.fault = &fault;
    call.open.request.force = fault.force;
    judged_at_.push_back(start + fault.at);
  }
  std::ranges::stable_sort(calls_, {}, &Call::at);
  std::ranges::sort(judged_at_);
}

Requests::Call& Requests::add(Time at, decltype(OperatorRequest::body) body) {
  last_due_ = std::max(last_due_, at);
  return calls_.emplace_back(Call{at, {.request = {RequestId(calls_.size() + 1), std::move(body)}}});
}

// A recording ends where its run did, with its last stages still under way, and so must its replay.
void Requests::add_schedule(Time at, const Schedule& schedule) {
  add(at, ApplySchedule{.schedule = schedule,
                        .start = kTraceStart,
                        .pause_planning = !experiment_.plans_beside_schedule,
                        .by_leaders_clock = true});
  const Duration length = schedule.steps.empty() ? 0s : schedule.steps.back().at;
  last_due_ = std::max(last_due_, kTraceStart + length);
  schedule_is_awaited_ = !schedule.staged || length > experiment_.trace.length() + kRecordedAfterTraffic;
  if (schedule.staged) return;
  for (const ScheduleStep& step : schedule.steps) judged_at_.push_back(kTraceStart + step.at);
}

bool Requests::is_committing(const Call& call) const {
  const OpenRequest& open = call.open;
  if (open.phase != OpenRequest::Phase::kCommitting) return false;
  return open.checked_at ? open.checked_at == state_.facts().revision
                         : state_.find_request(open.request.id) == nullptr;
}

Time Requests::next_due() const {
  if (begun_ == calls_.size() || reservations_.is_changing()) return kNever;
  const auto holds_up = [&](const Call* call) { return call->sets_state || is_committing(*call); };
  return std::ranges::any_of(open_, holds_up) ? kNever : std::max(calls_[begun_].at, held_until_);
}

Result<> Requests::advance(Time now) {
  for (Call* call : open_) {
    if (is_committing(*call)) continue;
    call->open.phase = std::max(call->open.phase, OpenRequest::Phase::kRollingOut);
    if (std::optional<OperatorReply> reply = outcome(now, call->open)) {
      HELIO_TRY(answer(now, *call, *std::move(reply)));
    } else if (call->sets_state && now >= kTraceStart - kScheduleLead) {
      return state_not_set("the switches do not all hold it");
    }
  }
  std::erase_if(open_, [](const Call* call) { return call->reply.has_value(); });
  keep_reservations(now);
  HELIO_TRY(begin_due(now));
  pass_on_force();
  slice_due_ = reservations_.next_slice(now);
  return {};
}

void Requests::keep_reservations(Time now) {
  if (state_.reservations().standing().empty() ||
      std::ranges::any_of(open_, [&](const Call* call) { return is_committing(*call); }))
    return;
  reservations_.set_steps_in_flight(rollout_.has_steps_in_flight());
  reservations_.advance(now);
  if (reservations_.is_taking_steps_ports()) rollout_.hold_steps_for_jobs();
}

// A drain is forced for as long as its caller waits for it.
void Requests::pass_on_force() {
  Forced forced;
  for (const Call* call : open_) {
    const auto* drain = std::get_if<SetDrained>(&call->open.request.body);
    if (drain != nullptr && call->open.request.force && call->open.phase >= OpenRequest::Phase::kRollingOut)
      forced.drains.add(drain->parts());
  }
  reservations_.set_forced(forced.drains);
  rollout_.executor().force(std::move(forced));
}

Result<> Requests::begin_due(Time now) {
  while (next_due() <= now) {
    Call& call = calls_[begun_];
    if (!reservations_.prepare(now, call.open.request)) {
      held_until_ = std::min(reservations_.next_slice(now), now + site_.fabric.control.report_period);
      break;
    }
    ++begun_;
    std::optional<OperatorReply> refusal = submit(now, call.open);
    if (reservations_.searching_for()) reservations_.drop_search();
    if (refusal) {
      HELIO_TRY(answer(now, call, *std::move(refusal)));
    } else {
      open_.push_back(&call);
    }
  }
  return {};
}

Checked<Entry> Requests::entry_for(Time now, OperatorRequest& request) {
  if (std::holds_alternative<Reserve>(request.body)) return reservations_.entry_for(now, request);
  for (;;) {
    counts_.begin_check();
    Checked<Entry> entry = steering_entry(site_, counts_, state_, now, request);
    if (counts_.end_check()) return entry;
    while (!counts_.advance()) continue;
  }
}

std::optional<OperatorReply> Requests::outcome(Time now, OpenRequest& open) {
  if (!std::holds_alternative<Reserve>(open.request.body)) return watch_.outcome(now, open);
  return rollout_.winding_down() ? std::nullopt
                                 : reservations_.outcome(now, open.request, open.awaited.cursor);
}

std::optional<OperatorReply> Requests::submit(Time now, OpenRequest& open) {
  watch_.note_ports(open);
  Checked<Entry> entry = entry_for(now, open.request);
  if (!entry) return refusal_for(entry.error());
  if (const Checked<> fits = check_equipment(site_, state_, *entry); !fits) return refusal_for(fits.error());
  if (const Checked<> moved = reservations_.make_way_for(now, *entry); !moved)
    return refusal_for(moved.error());
  if (CheckedAt* checked_at = checked_at_of(*entry)) open.checked_at = *checked_at = state_.facts().revision;
  proposer_.propose(*entry);
  open.phase = OpenRequest::Phase::kCommitting;
  return std::nullopt;
}

Result<> Requests::answer(Time now, Call& call, OperatorReply reply) {
  const bool undone = !call.sets_state && reply.outcome == Outcome::kReplaced;  // By a drain or reservation.
  if (call.fault == nullptr && !call.follows_state && reply.outcome != Outcome::kDone && !undone &&
      !finds_no_room(call.open.request, reply))
    return call.sets_state ? state_not_set(reply.text) : schedule_rejected(reply.text);
  call.reply = std::move(reply);
  call.answered_at = now + site_.fabric.rehearsal.hop;
  return {};
}

bool Requests::is_awaited(const Call& call) const {
  return !call.reply && !call.follows_state &&
         (schedule_is_awaited_ || !std::holds_alternative<ApplySchedule>(call.open.request.body));
}

bool Requests::awaited() const {
  return begun_ < calls_.size() ||
         std::ranges::any_of(open_, [&](const Call* call) { return is_awaited(*call); });
}

OperatorReply Requests::last_word_on(const Call& call) const {
  if (call.reply) return *call.reply;
  const auto view = std::ranges::find(drains_.views(), call.fault->part, &DrainView::part);
  if (view == drains_.views().end()) return {.outcome = Outcome::kUnknown, .text = "the run ended first"};
  return {.outcome = Outcome::kCommitted, .text = view->waits};
}

void Requests::conclude(Ending& ending) const {
  if (experiment_.from) {
    std::ranges::transform(experiment_.from->drains.parts, std::back_inserter(ending.drained), &Drain::name);
    JobOutcomes jobs;
    for (const Call& call : calls_) {
      if (call.sets_state && call.reply) jobs.take(call.open.request, *call.reply);
    }
    jobs.conclude(*experiment_.from, ending);
  }
  for (const Call& call : calls_) {
    if (call.fault != nullptr) {
      const auto ended_at = call.reply ? std::optional(call.answered_at - kTraceStart) : std::nullopt;
      add_request(*call.fault, last_word_on(call), ended_at, ending);
    } else if (is_awaited(call) ||
               (!call.follows_state && call.reply && call.reply->outcome == Outcome::kReplaced)) {
      ending.warnings.emplace_back(kScheduleUnfinished);
    }
  }
}

}  // namespace heliostat::fast
