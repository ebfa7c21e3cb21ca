#include "control/controller/requests/open_requests.h"

#include <algorithm>
#include <set>

#include "protocol/request_kinds.h"

namespace heliostat {
namespace {

// For each credential. Repeats of one request count once.
constexpr std::size_t kMostOpenChanges = 64;
constexpr std::size_t kMostOpenReads = 1024;
constexpr std::size_t kMostWaitingRefusals = 64;

// Requests that have committed may wait for hours, and these are how an operator ends that.
bool is_remedy(const OperatorRequest& request) {
  const auto* apply = std::get_if<ApplySchedule>(&request.body);
  const auto* pins = std::get_if<SetPins>(&request.body);
  const auto* drain = std::get_if<SetDrained>(&request.body);
  const auto* members = std::get_if<ChangeMembers>(&request.body);
  const auto* reserve = std::get_if<Reserve>(&request.body);
  return (reserve != nullptr && reserve->pairs.empty()) ||
         (apply != nullptr && apply->schedule.steps.empty()) || (pins != nullptr && pins->pin.empty()) ||
         (drain != nullptr && !drain->drained) || (members != nullptr && !members->add) ||
         std::holds_alternative<ChangeCredential>(request.body);
}

bool competes(const OpenRequest& open, const OperatorRequest& request) {
  return open.request.by == request.by && only_reads(open.request) == only_reads(request) &&
         (open.phase <= OpenRequest::Phase::kCommitting || (open.client && !is_remedy(request)));
}

}  // namespace

std::optional<OpenRequest> admit(const OpenRequests& all, const CommittedState& state, NodeId client,
                                 OperatorRequest request, Outbox& out) {
  const auto same = std::ranges::find_if(
      all, [&](const OpenRequest& open) { return open.client == client && open.request.id == request.id; });
  if (same != all.end()) {
    if (same->phase >= OpenRequest::Phase::kRollingOut)
      out.send(client, OperatorReply{request.id, Outcome::kCommitted});
    return std::nullopt;
  }
  std::set<RequestId> rivals;
  std::size_t refusals = 0;
  for (const OpenRequest& open : all) {
    if (!competes(open, request)) continue;
    if (open.refusal) {
      ++refusals;
    } else {
      rivals.insert(open.request.id);
    }
  }
  const std::size_t most = only_reads(request) ? kMostOpenReads : kMostOpenChanges;
  if (rivals.size() < most || rivals.contains(request.id)) return OpenRequest{client, std::move(request)};
  const std::string why = fmt::format("{} other requests with this credential are still open", most);
  const auto answer = [&](Outcome outcome) {
    out.send(client,
             OperatorReply{.id = request.id, .outcome = outcome, .text = why, .reason = Reason::kBusy});
    return std::nullopt;
  };
  if (only_reads(request)) return answer(Outcome::kRefused);
  // A request that took effect earlier is not "refused", however busy we are. It may have done so under a
  // later leader, so the refusal waits until this one is confirmed.
  if (state.find_request(request.id) != nullptr) return answer(Outcome::kUnknown);
  if (refusals >= kMostWaitingRefusals) return answer(Outcome::kNotLeader);  // Speaks only of this attempt.
  return OpenRequest{
      .client = client, .request = std::move(request), .refusal = Rejection({.message = why}, Reason::kBusy)};
}

}  // namespace heliostat
