#include "experiment/results/conduct/drain_sender.h"

#include <algorithm>

#include "control/operator/drain_view.h"
#include "experiment/results/distribution.h"

namespace heliostat {
namespace {

constexpr Duration kAskAgainAfter = 5s;  // A drain has no deadline, but an answer says what it waits for.

}  // namespace

decltype(OperatorRequest::body) request_of(const Fault& fault) {
  if (fault.reservation) return *fault.reservation;
  return SetDrained{fault.part.value(), fault.action == FaultAction::kDrain};
}

OperatorCall DrainSender::call_for(RequestId id, const Fault& fault) const {
  return {replicas_, {.id = id, .body = request_of(fault), .force = fault.force}, kAskAgainAfter};
}

void DrainSender::start(Time now, const Fault& fault) {
  const RequestId id(now.time_since_epoch().count() + std::ssize(requests_) + 1);
  requests_.push_back({fault, id, call_for(id, fault)});
}

void DrainSender::receive(Time now, NodeId from, const OperatorReply& reply, Outbox& out) {
  for (Request& request : requests_) {
    if (!request.begun) break;
    request.call.receive(now, from, reply, out);
    request.in_log |= reply.id == request.id && reply.outcome == Outcome::kCommitted;
  }
}

// Calls that run side by side may reach the log in any order, which matters between a drain and an undrain,
// and between any two reservations.
Time DrainSender::tick(Time now, Duration elapsed, Outbox& out) {
  Time next = kNever;
  std::optional<FaultAction> on_its_way;
  for (Request& request : requests_) {
    if (on_its_way && (on_its_way != request.fault.action || request.fault.reservation)) break;
    request.begun = true;
    next = std::min(next, request.call.tick(now, out));
    const std::optional<OperatorReply>& result = request.call.result();
    const bool settled = result && result->outcome != Outcome::kUnknown;
    request.in_log |= settled && result->outcome == Outcome::kCommitted;
    if (!request.in_log && !settled) on_its_way = request.fault.action;
    if (!result || request.ended_at) continue;
    // Once it is committed, a later call that finds no leader does not undo that.
    const bool was_committed = request.reply.outcome == Outcome::kCommitted;
    const bool unanswered = result->outcome == Outcome::kUnknown || result->outcome == Outcome::kRefused;
    if (!was_committed || !unanswered) request.reply = *result;
    if (request.reply.outcome == Outcome::kCommitted || request.reply.outcome == Outcome::kUnknown) {
      request.call = call_for(request.id, request.fault);
      next = now;
    } else {
      request.ended_at = elapsed;
    }
  }
  return next;
}

bool DrainSender::finished() const {
  return std::ranges::all_of(requests_, [](const Request& request) { return request.ended_at.has_value(); });
}

void DrainSender::conclude(Ending& ending) const {
  for (const Request& request : requests_)
    add_request(request.fault, request.reply, request.ended_at, ending);
}

void add_request(const Fault& fault, const OperatorReply& reply, std::optional<Duration> ended_at,
                 Ending& ending) {
  const bool done = reply.outcome == Outcome::kDone && ended_at;
  const std::string job = fault.reservation ? fault.reservation->job : "";
  Json entry = fault.part ? drain_json(*fault.part) : Json{{"job", job}, {"text", reply.text}};
  entry.update({{"action", name_of(fault.action)},
                {"at_ms", rounded(in_ms(fault.at), 3)},
                {"outcome", name_of(reply.outcome)},
                {"done_ms", done ? Json(rounded(in_ms(*ended_at), 3)) : Json()}});
  if (!done) {
    ending.warnings.push_back(fault.part ? fmt::format("the {} of {} was not done: {}", name_of(fault.action),
                                                       fault.part->name(), reply.text)
                                         : fmt::format("job {} could not {} its circuits: {}", job,
                                                       name_of(fault.action), reply.text));
  }
  (fault.part ? ending.drains : ending.reservations).push_back(std::move(entry));
  ending.requests.push_back({fault.part
                                 ? fmt::format("the {} of {}", name_of(fault.action), fault.part->name())
                                 : fmt::format("the request of job {} to {}", job, name_of(fault.action)),
                             fault.at, ended_at});
}

}  // namespace heliostat
