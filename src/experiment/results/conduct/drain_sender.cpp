#include "experiment/results/conduct/drain_sender.h"

#include <algorithm>

#include "control/operator/drain_view.h"
#include "experiment/results/distribution.h"

namespace heliostat {
namespace {

constexpr Duration kLongestDrain = 10s;

}  // namespace

void DrainSender::start(Time now, const Fault& fault) {
  const RequestId id(now.time_since_epoch().count() + std::ssize(requests_) + 1);
  const SetDrained change{fault.part.value(), fault.action == FaultAction::kDrain};
  requests_.push_back({fault, now, OperatorCall(replicas_, {id, change}, kLongestDrain)});
}

void DrainSender::receive(Time now, NodeId from, const OperatorReply& reply, Outbox& out) {
  for (Request& request : requests_) request.call.receive(now, from, reply, out);
}

Time DrainSender::tick(Time now, Outbox& out) {
  Time next = kNever;
  for (Request& request : requests_) {
    next = std::min(next, request.call.tick(now, out));
    if (request.call.result() && !request.ended_at) request.ended_at = now;
  }
  return next;
}

bool DrainSender::finished() const {
  return std::ranges::all_of(requests_, [](const Request& request) { return request.ended_at.has_value(); });
}

Json DrainSender::history(std::vector<std::string>& warnings) const {
  Json all = Json::array();
  for (const auto& [fault, asked_at, call, ended_at] : requests_) {
    const OperatorReply reply =
        call.result().value_or(OperatorReply{.outcome = Outcome::kUnknown, .text = "the run ended first"});
    const bool done = reply.outcome == Outcome::kDone && ended_at;
    const Drain& part = fault.part.value();
    Json entry = drain_json(part);
    entry.update({{"action", name_of(fault.action)},
                  {"at_ms", rounded(in_ms(fault.at), 3)},
                  {"outcome", name_of(reply.outcome)},
                  {"done_ms", done ? Json(rounded(in_ms(fault.at + (*ended_at - asked_at)), 3)) : Json()}});
    all.push_back(std::move(entry));
    if (!done)
      warnings.push_back(
          fmt::format("the {} of {} was not done: {}", name_of(fault.action), part.name(), reply.text));
  }
  return all;
}

}  // namespace heliostat
