#include "faults/watched_node.h"

#include "faults/violation.h"

namespace heliostat::faults {

void WatchedNode::receive(Time now, NodeId from, Message message, Outbox& out) {
  wire_.clear();
  encode_message(message, wire_);
  Result<Message> decoded = decode_message(wire_, limits_);
  if (!decoded)
    require(false, Check::kWire, "{} sent {} a message of kind {} with {}", from, life_.node, message.index(),
            decoded.error().message);
  witnesses_.tell(&Witness::received, now, life_, from, *decoded);
  const ReleaseScope scope(release_);
  inner_->receive(clock_.own_time(now), from, *std::move(decoded), out);
}

Time WatchedNode::tick(Time now, Outbox& out) {
  const Time own_now = clock_.own_time(now);
  const Time next = [&] {
    const ReleaseScope scope(release_);
    return inner_->tick(own_now, out);
  }();
  witnesses_.tell(&Witness::ticked, now, life_);
  for (const Envelope& envelope : out.messages)
    witnesses_.tell(&Witness::sent, now, life_, envelope.peer, envelope.message);
  return next <= own_now ? now : clock_.true_time(next);
}

void WatchedNode::jump_clock(Time now, Duration forward) {
  clock_.jump(forward);
  witnesses_.tell(&Witness::clock_jumped, now, life_.node);
  witnesses_.tell(&Witness::clock_set, now, life_, clock_);
}

void WatchedNode::take_last_words(Time now) {
  if (life_.node.role != Role::kTor && life_.node.role != Role::kSwitch) return;
  constexpr NodeId kCoroner{Role::kClient, 9999};
  Outbox out;
  receive(now, kCoroner, RecordRequest{.incarnation = life_.incarnation, .next_event = UINT64_MAX}, out);
  tick(now, out);
  const auto answer = std::ranges::find(out.messages, kCoroner, &Envelope::peer);
  require(answer != out.messages.end(), Check::kBytes, "{} gave no record when asked", life_.node);
  witnesses_.tell(&Witness::died, now, life_, std::get<Record>(answer->message));
}

}  // namespace heliostat::faults
