#include "faults/forcer.h"

#include "faults/violation.h"
#include "protocol/generation.h"

namespace heliostat::faults {
namespace {

// Forces whenever there is no leader, since so few voters also need that after a power cut.
class ForcingClient : public Node {
 public:
  ForcingClient(NodeSet kept, const NodeSet& gone) : kept_(std::move(kept)) {
    for (const NodeId id : gone) without_.gone.emplace_back(id.index);
  }

  void receive(Time /*now*/, NodeId /*from*/, Message /*message*/, Outbox& /*out*/) override {}
  Time tick(Time now, Outbox& out) override {
    if (now < force_at_) return force_at_;
    for (const NodeId id : kept_) {
      out.send(id, OperatorRequest{.body = ForceResume{}});
      out.send(id, OperatorRequest{.body = without_});  // Replaces that, while they are members.
    }
    return force_at_ = now + 25ms;
  }

 private:
  NodeSet kept_;
  ForceResume without_;
  Time force_at_;
};

}  // namespace

Forcer::Forcer(Cluster& cluster, const LogCheck& log, const History& history, Random& random,
               Coverage& coverage, Time heal_at)
    : cluster_(cluster),
      log_(log),
      random_(random),
      coverage_(coverage),
      warden_(history, coverage),
      heal_at_(heal_at),
      strike_at_(cluster.simulator().now() + random.between(30ms, 150ms)) {
  wardens_.join(warden_);
  for (const SpineId spine : cluster.site().fabric.spines(SpineKind::kDemandAware))
    unfenced_.insert(node_of(spine));
}

void Forcer::sent(Time /*now*/, Life from, NodeId /*to*/, const Message& message) {
  if (const auto* command = std::get_if<SwitchCommand>(&message); command != nullptr && !gone_.empty()) {
    require(forced_resumes(command->token) > 0 || log_.members().voters.size() > kept_.size(), Check::kLog,
            "{} leads those that were forced to resume, in the generation of those given up", from.node);
  }
  const auto* status = std::get_if<SwitchStatus>(&message);
  if (status != nullptr && forced_resumes(status->token) > 0 && status->remembers) unfenced_.erase(from.node);
}

void Forcer::received(Time /*now*/, Life /*to*/, NodeId /*from*/, const Message& message) {
  const auto* request = std::get_if<OperatorRequest>(&message);
  if (request != nullptr && gone_.empty()) warden_.asked_before.insert(request->id);
}

Time Forcer::act() {
  const Time now = cluster_.simulator().now();
  if (gone_.empty() && now >= strike_at_ && now < heal_at_) strike();
  if (gone_.empty()) return now < heal_at_ ? strike_at_ : kNever;
  if (const bool run = unfenced_.empty() && now < heal_at_; std::exchange(running_, run) != run) let_run(run);
  return now < heal_at_ ? heal_at_ : kNever;
}

void Forcer::strike() {
  strike_at_ = cluster_.simulator().now() + 3ms;
  if (log_.committed() == 0) return;
  std::vector<ReplicaId> voters;
  std::ranges::copy(log_.members().voters.ids(), std::back_inserter(voters));
  random_.shuffle(voters);
  const auto end_of_kept = voters.begin() + random_.between(1, std::ssize(voters) / 2);
  if (!std::all_of(voters.begin(), end_of_kept,
                   [&](ReplicaId id) { return log_.has_all_that_committed(id); }))
    return;
  for (auto id = voters.begin(); id != voters.end(); ++id)
    (id < end_of_kept ? kept_ : gone_).insert(node_of(*id));
  ++coverage_.rare[Rare::kForcedResume];
  let_run(false);
  cluster_.give_up(gone_, wardens_);
  cluster_.simulator().add(kNode,
                           [this](const Boot&) { return std::make_unique<ForcingClient>(kept_, gone_); });
}

void Forcer::let_run(bool run) {
  if (run && random_.chance(0.7)) {
    const Time until = std::min(heal_at_, cluster_.simulator().now() + random_.between(20ms, 300ms));
    cluster_.afflict({.from = gone_, .to = kept_, .until = until, .loss = 1});
    cluster_.afflict({.from = kept_, .to = gone_, .until = until, .loss = 1});
  }
  for (const NodeId id : gone_) cluster_.keep_off(id, !run);
}

void Forcer::Warden::received(Time /*now*/, Life /*to*/, NodeId /*from*/, const Message& message) {
  const auto* request = std::get_if<OperatorRequest>(&message);
  if (request != nullptr && History::is_write(*request)) writes_.insert(request->id);
}

void Forcer::Warden::sent(Time /*now*/, Life from, NodeId /*to*/, const Message& message) {
  if (const auto* command = std::get_if<SwitchCommand>(&message)) {
    require(forced_resumes(command->token) == 0, Check::kLog, "{} was given up, yet leads a later generation",
            from.node);
  }
  const auto* reply = std::get_if<OperatorReply>(&message);
  if (reply == nullptr || !writes_.contains(reply->id) || history_.has(reply->id)) return;
  if (reply->outcome == Outcome::kUnknown && asked_before.contains(reply->id)) return;
  require(reply->outcome == Outcome::kNotLeader || reply->outcome == Outcome::kRefused, Check::kLog,
          "{} was given up, yet its answer to request {} was \"{}\"", from.node, reply->id,
          name_of(reply->outcome));
  if (reply->outcome == Outcome::kRefused) ++coverage_.rare[Rare::kRefusedByOneGivenUp];
}

}  // namespace heliostat::faults
