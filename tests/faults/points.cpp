#include "faults/points.h"

#include <functional>

namespace heliostat::faults {
namespace {

template <class Body, class Variant, class Test>
bool is(const Variant& variant, const Test& test) {
  const Body* body = std::get_if<Body>(&variant);
  return body != nullptr && std::invoke(test, *body);
}

template <class Body, class Test>
bool is_raft(const Message& message, const Test& test) {
  return is<RaftMessage>(message, [&](const RaftMessage& raft) { return is<Body>(raft.body, test); });
}

template <class Content>
bool carries(const Append& append) {
  return std::ranges::any_of(
      append.entries, [](const LogEntry& entry) { return std::holds_alternative<Content>(entry.content); });
}

}  // namespace

bool passes(const Message& message, Point point) {
  switch (point) {
    case Point::kUrgentReport:
      return is<Reports>(message, &Reports::urgent);
    case Point::kDemandUpdate:
      return is<DemandUpdate>(message, [](auto& update) { return !update.changes.empty(); });
    case Point::kProposal:
      return is_raft<Append>(message, carries<Fragment>);
    case Point::kPrepare:
      return std::holds_alternative<SwitchPrepare>(message);
    case Point::kAcknowledgement:
      return is_raft<AppendReply>(message, [](auto& reply) { return !reply.rejected; });
    case Point::kCommand:
      return is<SwitchCommand>(message, [](auto& command) { return !command.changes.empty(); });
    case Point::kWholeCommand:
      return is<SwitchCommand>(message, &SwitchCommand::whole);
    case Point::kReleaseRequest:
      return is<Downlink>(message, [](auto& down) { return !down.release_requests.empty(); });
    case Point::kRelease:
      return is<Uplink>(message, [](auto& up) { return !up.releases.empty(); });
    case Point::kConfirmation:
      return is<Downlink>(message, [](auto& down) { return !down.confirmations.empty(); });
    case Point::kLitStatus:
      return is<SwitchStatus>(message, [](auto& status) { return !status.lit.empty(); });
    case Point::kOperatorRequest:
      return is<OperatorRequest>(
          message, [](auto& request) { return std::holds_alternative<ApplySchedule>(request.body); });
    case Point::kOperatorAnswer:
      return is<OperatorReply>(message, [](auto& reply) { return reply.outcome == Outcome::kCommitted; });
    case Point::kSessionOpening:
      return is<Uplink>(message, [](auto& up) { return up.header.sequence == 0; });
    case Point::kVoteRequest:
      return is_raft<VoteRequest>(message, [](auto& request) { return !request.trial; });
    case Point::kVote:
      return is_raft<VoteReply>(message,
                                [](auto& vote) { return !vote.trial && vote.verdict == Verdict::kGranted; });
    case Point::kMembership:
      return is_raft<Append>(message, carries<Membership>);
    case Point::kAdmission:
      return is_raft<Append>(message, [](auto& append) { return append.trust_at != 0; });
    case Point::kSnapshot:
      return is_raft<SnapshotPiece>(message, [](auto& /*snapshot*/) { return true; });
  }
  return false;
}

}  // namespace heliostat::faults
