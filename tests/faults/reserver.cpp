#include "faults/reserver.h"

#include "faults/scenario.h"

namespace heliostat::faults {

void Reserver::receive(Time now, NodeId /*from*/, Message message, Outbox& /*out*/) {
  const auto& reply = std::get<OperatorReply>(message);
  if (reply.id == request_.id && reply.outcome != Outcome::kNotLeader && reply.outcome != Outcome::kCommitted)
    give_up_at_ = now;
}

Time Reserver::tick(Time now, Outbox& out) {
  if (now >= stop_at_) return kNever;
  if (now < send_at_) return send_at_;
  if (now >= give_up_at_) {
    Reserve asked{fmt::format("job{}", random_.below(4)),
                  {},
                  static_cast<std::uint32_t>(random_.below(3)),
                  longer_ + 1ms * random_.between(5, 400)};
    for (std::uint64_t pairs = random_.below(4); pairs > 0; --pairs) {
      const auto [src, dst] = draw_pair(random_, fabric_);
      asked.pairs.push_back({src, dst, fabric_.circuit_rate(src, dst) * random_.between(10, 120) / 100});
    }
    request_ = {request_.id.next(), std::move(asked)};
    give_up_at_ = now + 100ms;
  }
  for (const NodeId replica : first_replicas(controllers_)) out.send(replica, request_);
  return send_at_ = now + 8ms;
}

}  // namespace heliostat::faults
