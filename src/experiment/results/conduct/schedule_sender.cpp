#include "experiment/results/conduct/schedule_sender.h"

#include "control/operator/health.h"
#include "experiment/results/summary.h"

namespace heliostat {
namespace {

constexpr Duration kAfterRefusal = 20ms;
constexpr Duration kGiveUpAfter = 10s;

}  // namespace

ScheduleSender::ScheduleSender(Schedule schedule, Time start, std::vector<NodeId> replicas,
                               std::optional<NodeId> leader, bool pause_planning)
    : schedule_(std::move(schedule)),
      pause_planning_(pause_planning),
      start_(start),
      replicas_(std::move(replicas)),
      patience_(lead_time(schedule_)),
      id_(start.time_since_epoch().count()),
      asking_(leader.value_or(replicas_.front()).index) {}

Duration ScheduleSender::lead_time(const Schedule& schedule) {
  Duration lead = 250ms;
  for (const ScheduleStep& step : schedule.steps) lead += 2us * (1 + std::ssize(step.stage.changes));
  return lead;
}

Time ScheduleSender::last_step_at() const {
  return start_ + (schedule_.steps.empty() ? 0s : schedule_.steps.back().at);
}

Time ScheduleSender::tick(Time now, Outbox& out) {
  if (!committed_at_ && now > start_ + kGiveUpAfter) {
    failure_ = failed("the schedule was not committed: {}", refusal_).error();
  }
  if (ended_at_ || failure_) return kNever;
  if (now < next_attempt_) return next_attempt_;
  if (awaiting_reply_) {
    const auto next = std::ranges::upper_bound(replicas_, node_of(asking_));
    asking_ = ReplicaId((next == replicas_.end() ? replicas_.front() : *next).index);
  }
  out.send(node_of(asking_), OperatorRequest{id_, ApplySchedule{.schedule = schedule_,
                                                                .start = start_,
                                                                .pause_planning = pause_planning_,
                                                                .by_leaders_clock = true}});
  awaiting_reply_ = true;
  return next_attempt_ = now + patience_;
}

void ScheduleSender::receive(Time now, const OperatorReply& reply) {
  if (reply.id != id_) return;
  switch (reply.outcome) {
    case Outcome::kDone:
    case Outcome::kReplaced:
    case Outcome::kCommitted:
      if (reply.outcome != Outcome::kCommitted) ended_at_ = ended_at_.value_or(now);
      undone_ |= reply.outcome == Outcome::kReplaced;
      committed_at_ = committed_at_.value_or(now);
      awaiting_reply_ = false;
      // The leader says when it is done. Asking again covers a leader that dies first.
      next_attempt_ = std::max(now, last_step_at()) + patience_;
      break;
    case Outcome::kInvalid:
      failure_ = schedule_rejected(reply.text).error();
      break;
    case Outcome::kNotLeader:
    case Outcome::kRefused:
    case Outcome::kUnknown:
      if (!reply.text.empty()) refusal_ = reply.text;
      awaiting_reply_ = !reply.leader;
      asking_ = reply.leader.value_or(asking_);
      next_attempt_ = now + kAfterRefusal;
      break;
  }
}

std::unexpected<Error> schedule_rejected(const std::string& why) {
  return bad_input("the controller rejected the schedule: {}", why);
}

}  // namespace heliostat
