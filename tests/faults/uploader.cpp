#include "faults/uploader.h"

#include "control/operator/schedule_parts.h"
#include "faults/clients.h"
#include "protocol/final_ports.h"

namespace heliostat::faults {

Uploader::Uploader(const Fabric& fabric, std::size_t controllers, Coverage& coverage, const Boot& boot,
                   Time stop_at)
    : fabric_(fabric),
      controllers_(controllers),
      coverage_(coverage),
      random_(boot.incarnation.value),
      stop_at_(random_.chance(0.3) ? stop_at : boot.now) {}

void Uploader::receive(Time now, NodeId /*from*/, Message message, Outbox& /*out*/) {
  const auto& reply = std::get<OperatorReply>(message);
  if (reply.id != id_ && reply.id != id_of_parts(id_)) return;
  act_at_ = now + random_.between(0ns, 2ms);
  if (reply.steps_held) {
    held_ = *reply.steps_held;
  } else if (reply.outcome == Outcome::kNotLeader || reply.outcome == Outcome::kUnknown) {
    leader_ = reply.leader;
    act_at_ = now + 2ms;
  } else if (reply.outcome == Outcome::kCommitted) {
    act_at_ = give_up_at_ = now + random_.between(0ns, 40ms);
    if (std::exchange(committed_, true)) return;
    ++coverage_.rare[whole_.schedule.steps.empty() ? Rare::kCancel : Rare::kScheduleInParts];
  } else {
    act_at_ = give_up_at_ = now + random_.between(0ns, 40ms);
  }
}

Time Uploader::tick(Time now, Outbox& out) {
  if (now >= stop_at_) return kNever;
  if (now < act_at_) return act_at_;
  if (now >= give_up_at_) draw(now);
  const ReplicaId any(random_.below(controllers_));
  out.send(node_of(leader_ && random_.chance(0.9) ? *leader_ : any), next_message());
  return act_at_ = now + 15ms;
}

void Uploader::draw(Time now) {
  const bool cancels = committed_ && !whole_.schedule.steps.empty() && random_.chance(0.5);
  whole_ = {.pause_planning = false};
  while (!cancels && whole_.schedule.steps.size() < 2) whole_ = draw_schedule(random_, fabric_);
  id_ = id_.next();
  held_ = 0;
  committed_ = false;
  give_up_at_ = now + 150ms;
}

OperatorRequest Uploader::next_message() const {
  const auto& [staged, steps] = whole_.schedule;
  if (steps.empty()) return {id_, whole_};
  if (held_ + 1 < steps.size()) return {id_of_parts(id_), SchedulePart{id_, held_, {staged, {steps[held_]}}}};
  return {id_, ApplySchedule{.schedule = {staged, {steps.back()}},
                             .pause_planning = whole_.pause_planning,
                             .steps_ahead = steps.size() - 1,
                             .ends_with = final_ports(whole_.schedule)}};
}

}  // namespace heliostat::faults
