#include "control/controller/switch_queue.h"

namespace heliostat {

SwitchQueue::SwitchQueue(const Site& site, Token token, const CommittedState& state)
    : fabric_(site.fabric), token_(token), state_(state), queues_(site.fabric.spine_count()) {}

void SwitchQueue::proposed(Time now, const Stage& stage, const std::function<bool(SpineId)>& follows,
                           Outbox& out) {
  uncommitted_.push_back(now);
  const std::uint64_t number = stages_committed_ + uncommitted_.size();
  // While commits are overdue, prepares would only take circuits from their ToRs and give them back.
  const bool prepares = fabric_.control.prepare_moves && !stage.blackout &&
                        now < uncommitted_.front() + fabric_.control.stuck_after;
  for (const auto& [spine, src, dst] : stage.changes) {
    Queue& queue = queues_[spine];
    const Matching& matching = state_.wiring()[spine];
    const bool turns = dst == kNoTor || (fabric_.demand_aware.overlapping_moves &&
                                         matching.dst_of(src) == kNoTor && matching.src_of(dst) == kNoTor);
    if (!prepares || !turns) queue.urgent_through = number;
    if (prepares && dst != kNoTor) queue.circuits.push_back({spine, src, dst});
  }
  for (const SpineId spine : state_.wiring().spines()) {
    Queue& queue = queues_[spine];
    if (queue.circuits.empty()) continue;
    SwitchPrepare prepare{token_, state_.spine(spine).last.epoch, std::exchange(queue.circuits, {})};
    if (follows(spine)) {
      send(spine, std::move(prepare), out);
    } else {
      queue.urgent_through = number;
    }
  }
}

void SwitchQueue::committed() {
  ++stages_committed_;
  if (uncommitted_.empty()) return;
  // Half is left for the command to be late in, before the mirror is ready or the prepare is undone.
  hold_until_ =
      uncommitted_.front() + std::min(fabric_.demand_aware.reconfiguration, fabric_.control.stuck_after) / 2;
  uncommitted_.pop_front();
}

void SwitchQueue::send_or_hold(SpineId spine, SwitchCommand command, Outbox& out) {
  Queue& queue = queues_[spine];
  // With no later stage under way, no prepare is likely soon, and packets are not scarce.
  if (stages_committed_ <= queue.urgent_through || uncommitted_.empty())
    return send(spine, std::move(command), out);
  queue.held.push_back(std::move(command));
  queue.due = std::min(queue.due, hold_until_);
}

void SwitchQueue::send(SpineId spine, Message message, Outbox& out) {
  flush(spine, out);
  out.send(node_of(spine), std::move(message));
}

Time SwitchQueue::advance(Time now, Outbox& out) {
  Time next = kNever;
  for (const SpineId spine : state_.wiring().spines()) {
    if (queues_[spine].due <= now) flush(spine, out);
    next = std::min(next, queues_[spine].due);
  }
  return next;
}

void SwitchQueue::flush(SpineId spine, Outbox& out) {
  Queue& queue = queues_[spine];
  for (SwitchCommand& command : queue.held) out.send(node_of(spine), std::move(command));
  queue.held.clear();
  queue.due = kNever;
}

}  // namespace heliostat
