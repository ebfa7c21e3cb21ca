#include "faults/checks/majority_check.h"

#include "faults/violation.h"

namespace heliostat::faults {
namespace {

// A second, with the default election timeout.
constexpr std::int64_t kMostTimeoutsToRefuse = 1s / ConsensusSettings().election_timeout;

// Few faults last that long, so a replica is held to what its backoff allows: it notices that it is alone
// within two timeouts, doubled for each term after its first.
std::int64_t timeouts_to_refuse(std::size_t terms) {
  constexpr std::int64_t kSlack = 3;
  return std::min(kMostTimeoutsToRefuse, (std::int64_t{1} << std::clamp<std::size_t>(terms, 1, 8)) + kSlack);
}

}  // namespace

void MajorityCheck::booted(Time /*now*/, Life life, const DiskImage& /*disk*/) {
  terms_.erase(life.node);
  // They died with the last boot, even if no review saw it down.
  std::erase_if(unanswered_, [&](const auto& entry) { return entry.first.first == life.node; });
}

void MajorityCheck::note_term(NodeId node, const Message& message) {
  if (node.role != Role::kController) return;
  if (const auto* raft = std::get_if<RaftMessage>(&message)) terms_[node].insert(raft->term);
  if (const auto* status = std::get_if<SwitchStatus>(&message)) terms_[node].insert(status->token);
  terms_[node].erase(Token());
}

void MajorityCheck::review(Time now) {
  // A change of members that has not committed yet may have lowered the majority.
  const Membership& members = log_.members();
  const std::size_t voters = members.voters.size();
  const std::size_t least_majority = std::max(voters - 1, std::min<std::size_t>(voters, 3)) / 2 + 1;
  std::size_t present = 0;
  for (const ReplicaId id : members.all().ids()) present += cluster_.is_present(node_of(id)) ? 1 : 0;
  // Between a forced resume and its first commit, the log still names the replicas that it gave up.
  const bool forcing = std::ranges::any_of(members.all().ids(),
                                           [&](ReplicaId id) { return cluster_.is_given_up(node_of(id)); });
  lost_since_ = present < least_majority && !forcing ? std::min(lost_since_, now) : kNever;

  std::erase_if(unanswered_, [&](const auto& entry) {
    return lost_since_ == kNever || !cluster_.is_present(entry.first.first);
  });
  for (const auto& [request, asked_at] : unanswered_) {
    const std::int64_t timeouts = timeouts_to_refuse(terms_[request.first].size());
    require(now < asked_at + timeouts * cluster_.site().fabric.consensus.election_timeout, Check::kNoMajority,
            "{} has no majority, and has not refused request {}", request.first, request.second);
  }
}

void MajorityCheck::received(Time now, Life to, NodeId /*from*/, const Message& message) {
  note_term(to.node, message);
  const auto* request = std::get_if<OperatorRequest>(&message);
  if (request == nullptr || !history_.needs_commit(request->id)) return;
  if (seen_.insert(request->id).second && now > lost_since_) unanswered_[{to.node, request->id}] = now;
}

void MajorityCheck::sent(Time now, Life from, NodeId /*to*/, const Message& message) {
  note_term(from.node, message);
  if (const auto* reply = std::get_if<OperatorReply>(&message)) {
    answered(from, *reply);
  } else if (const auto* down = std::get_if<Downlink>(&message)) {
    told_hosts(from, *down);
  } else if (const auto* frames = std::get_if<Frames>(&message)) {
    if (from.node.role == Role::kTor && !frames->traffic.circuit_frames.empty() &&
        now - cluster_.site().fabric.control.lease > lost_since_)
      ++coverage_.rare[Rare::kCircuitKeptWithoutMajority];
  } else if (const auto* view = std::get_if<OpticsView>(&message)) {
    for (const auto& [src, confirmation] : confirmed_[from]) {
      const Circuit circuit{SpineId(from.node.index), src, confirmation.dst};
      if (cluster_.devices().harmed(circuit.spine, src)) continue;
      require(std::ranges::count(view->lit, circuit) == 1 || !history_.keeps(circuit, confirmation.epoch),
              Check::kNoMajority, "{} let {}->{} go dark with no committed change", from.node, src,
              circuit.dst);
    }
  }
}

void MajorityCheck::answered(Life from, const OperatorReply& reply) {
  if (unanswered_.erase({from.node, reply.id}) == 0) return;
  require(reply.outcome == Outcome::kNotLeader || reply.outcome == Outcome::kRefused, Check::kNoMajority,
          "{} has no majority, yet its answer to request {} was \"{}\"", from.node, reply.id,
          name_of(reply.outcome));
  ++coverage_.rare[Rare::kRefusedWithoutMajority];
}

void MajorityCheck::told_hosts(Life from, const Downlink& downlink) {
  std::map<TorId, Confirmation>& ports = confirmed_[from];
  for (const Confirmation& confirmation : downlink.confirmations) ports[confirmation.src] = confirmation;
}

}  // namespace heliostat::faults
