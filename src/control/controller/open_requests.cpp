#include "control/controller/open_requests.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr std::size_t kMostOpenRequests = 64;

}  // namespace

bool admit(const OpenRequests& all, const CommittedState& state, NodeId client,
           const OperatorRequest& request, Outbox& out) {
  const auto same = std::ranges::find_if(
      all, [&](const OpenRequest& open) { return open.client == client && open.request.id == request.id; });
  if (same != all.end()) {
    if (same->phase >= OpenRequest::Phase::kRollingOut)
      out.send(client, OperatorReply{request.id, Outcome::kCommitted});
    return false;
  }
  if (all.size() < kMostOpenRequests) return true;
  // A request that took effect earlier is not "refused", however busy we are.
  const Outcome outcome = state.find_request(request.id) != nullptr ? Outcome::kUnknown : Outcome::kRefused;
  out.send(client,
           OperatorReply{
               request.id, outcome, {}, fmt::format("{} other requests are still open", kMostOpenRequests)});
  return false;
}

void forget_client(OpenRequests& all, NodeId client) {
  for (OpenRequest& open : all) {
    if (open.client == client) open.client.reset();
  }
}

}  // namespace heliostat
