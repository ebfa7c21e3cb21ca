#include "experiment/fast/requests.h"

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

Requests::Requests(LeaderCore& core, const Experiment& experiment, Time ready_at,
                   std::span<const TimedRequest> others)
    : core_(core), site_(core.view().site), experiment_(experiment) {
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
    call.request.force = fault.force;
    judged_at_.push_back(start + fault.at);
  }
  for (const auto& [at, request] : others) {
    calls_.push_back({.at = start + at, .request = request, .follows_state = true});
    judged_at_.push_back(start + at);
  }
  std::ranges::stable_sort(calls_, {}, &Call::at);
  std::ranges::sort(judged_at_);
}

Requests::Call& Requests::add(Time at, decltype(OperatorRequest::body) body) {
  last_due_ = std::max(last_due_, at);
  return calls_.emplace_back(Call{at, {RequestId(calls_.size() + 1), std::move(body)}});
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

bool Requests::is_setting_state() const {
  return begun_ > 0 && calls_[begun_ - 1].sets_state && !calls_[begun_ - 1].reply;
}

Time Requests::next_due() const {
  return begun_ == calls_.size() || is_setting_state() ? kNever : calls_[begun_].at;
}

Result<> Requests::advance(Time now) {
  if (calls_.empty()) return {};
  Outbox unread;
  do {
    for (; next_due() <= now; ++begun_) {
      Call& call = calls_[begun_];
      core_.requests().open().push_back({NodeId{Role::kClient, static_cast<std::uint32_t>(begun_)},
                                         call.sets_state ? call.request : std::move(call.request)});
    }
    queue_due_ = core_.serve(now, *this, unread);
  } while (next_due() <= now && verdict_);
  if (verdict_ && is_setting_state() && now >= kTraceStart - kScheduleLead)
    return state_not_set("the switches do not all hold it");
  return verdict_;
}

std::optional<OperatorReply> Requests::progress(Time now, OpenRequest& open, Outbox& out) {
  return core_.requests().progress(now, open, *this, out);
}

void Requests::answer(Time now, const OpenRequest& open, OperatorReply reply, Outbox& /*out*/) {
  if (!open.client) return;
  Call& call = calls_[open.client->index];
  const bool undone = !call.sets_state && reply.outcome == Outcome::kReplaced;  // By a drain or reservation.
  if (call.fault == nullptr && !call.follows_state && reply.outcome != Outcome::kDone && !undone &&
      !finds_no_room(open.request, reply))
    verdict_ = call.sets_state ? state_not_set(reply.text) : schedule_rejected(reply.text);
  call.reply = std::move(reply);
  call.answered_at = now + site_.fabric.rehearsal.hop;
}

bool Requests::is_awaited(const Call& call) const {
  return !call.reply && !call.follows_state &&
         (schedule_is_awaited_ || !std::holds_alternative<ApplySchedule>(call.request.body));
}

bool Requests::awaited() const {
  return begun_ < calls_.size() ||
         std::ranges::any_of(
             core_.requests().open(),
             [&](const OpenRequest& open) { return open.client && is_awaited(calls_[open.client->index]); });
}

std::optional<OperatorReply> Requests::reply_to(RequestId id) const {
  const auto call = std::ranges::find(calls_, id, [](const Call& each) { return each.request.id; });
  return call != calls_.end() ? call->reply : std::nullopt;
}

OperatorReply Requests::last_word_on(const Call& call) const {
  if (call.reply) return *call.reply;
  const auto view = std::ranges::find(core_.drains().views(), call.fault->part, &DrainView::part);
  if (view == core_.drains().views().end())
    return {.outcome = Outcome::kUnknown, .text = "the run ended first"};
  return {.outcome = Outcome::kCommitted, .text = view->waits};
}

void Requests::conclude(Ending& ending) const {
  if (experiment_.from) {
    std::ranges::transform(experiment_.from->drains.parts, std::back_inserter(ending.drained), &Drain::name);
    JobOutcomes jobs;
    for (const Call& call : calls_) {
      if (call.sets_state && call.reply) jobs.take(call.request, *call.reply);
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
