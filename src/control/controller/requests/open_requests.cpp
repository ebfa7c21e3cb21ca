#include "control/controller/requests/open_requests.h"

#include <algorithm>
#include <set>

#include "protocol/request_kinds.h"

namespace heliostat {
namespace {

// For each credential. Repeats of one request count once.
constexpr std::size_t kMostOpenChanges = 64;
constexpr std::size_t kMostOpenRenewals = kMostReservations;
constexpr std::size_t kMostOpenReads = 1024;
constexpr std::size_t kMostWaitingRefusals = 64;
constexpr std::size_t kMostCopiesAnswered = 64;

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

// A job's life depends on its renewals, so they have places of their own. Those of dark jobs may wait for
// hours, but hold no place once they have committed.
bool competes(const OpenRequest& open, const OperatorRequest& request, bool renews) {
  return open.request.by == request.by && only_reads(open.request) == only_reads(request) &&
         open.renews == renews &&
         (open.phase <= OpenRequest::Phase::kCommitting || (open.client && !renews && !is_remedy(request)));
}

}  // namespace

std::optional<OpenRequest> admit(OpenRequests& all, const CommittedState& state, NodeId client,
                                 OperatorRequest request, Outbox& out) {
  const auto same = std::ranges::find_if(
      all, [&](const OpenRequest& open) { return open.client == client && open.request.id == request.id; });
  if (same != all.end()) {
    same->copies = std::min(same->copies + 1, kMostCopiesAnswered);
    if (same->phase >= OpenRequest::Phase::kRollingOut)
      out.send(client, OperatorReply{request.id, Outcome::kCommitted});
    return std::nullopt;
  }
  const auto* asked = std::get_if<Reserve>(&request.body);
  const bool renews = asked != nullptr && state.reservations().is_renewed_by(*asked);
  std::set<RequestId> rivals;
  std::size_t refusals = 0;
  for (const OpenRequest& open : all) {
    if (!competes(open, request, renews)) continue;
    if (open.refusal) {
      ++refusals;
    } else {
      rivals.insert(open.request.id);
    }
  }
  const std::size_t most_changes = renews ? kMostOpenRenewals : kMostOpenChanges;
  const std::size_t most = only_reads(request) ? kMostOpenReads : most_changes;
  if (rivals.size() < most || rivals.contains(request.id))
    return OpenRequest{.client = client, .request = std::move(request), .renews = renews};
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

// A client believes a refusal only if each of its attempts has been answered, and a long check sees several.
void answer_client(const OpenRequest& open, OperatorReply reply, Outbox& out) {
  if (!open.client) return;
  reply.id = open.request.id;
  const bool refuses = reply.outcome == Outcome::kRefused || reply.outcome == Outcome::kInvalid;
  for (std::size_t left = refuses ? open.copies : 0; left > 0; --left)
    out.send(*open.client, OperatorReply{reply.id, Outcome::kNotLeader});
  out.send(*open.client, std::move(reply));
}

}  // namespace heliostat
