#include "deploy/spare_questions.h"

namespace heliostat {
namespace {

constexpr Duration kTimeToAnswerAboutSpare = 300ms;

auto recency_of_voters(const Origin& origin) { return std::pair(origin.resumed_at, origin.voter_changes); }

bool lists_member(const ControllerStatus& status, ReplicaId id) {
  return std::ranges::count(status.replicas, id, &ReplicaView::id) > 0;
}

}  // namespace

SpareQuestions::SpareQuestions(const Fabric& fabric, std::vector<NodeId> replicas, NodeId spare,
                               std::string machine, bool was_called)
    : replicas_(std::move(replicas)),
      spare_(spare.index),
      machine_(std::move(machine)),
      was_called_(was_called) {
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware)) switches_.push_back(node_of(spine));
}

void SpareQuestions::receive(Time /*now*/, NodeId from, Message message, Outbox& /*out*/) {
  if (const auto* record = std::get_if<Record>(&message); record != nullptr && !record->origin.voters.empty())
    answers_.switches[from] = record->origin;
  auto* reply = std::get_if<OperatorReply>(&message);
  if (reply == nullptr || !reply->status) return;
  answers_.spare_runs = answers_.spare_runs || from == node_of(spare_);
  answers_.votes_for_here += expects_elsewhere(*reply->status) ? -1 : 1;
  const auto rank = [](const ControllerStatus& status) {
    return std::tuple(status.leading, recency_of_voters(status.origin), status.last_entry);
  };
  if (!reply->fenced && (!answers_.best || rank(*reply->status) > rank(*answers_.best)))
    answers_.best = *std::move(reply->status);
}

Time SpareQuestions::tick(Time now, Outbox& out) {
  if (now >= judge_at_) {
    judge();
    judge_at_ = kNever;
  }
  if (now < ask_at_) return std::min(ask_at_, judge_at_);
  for (const NodeId replica : replicas_) out.send(replica, OperatorRequest{.body = ShowStatus{}});
  if (!has_leader()) {
    for (const NodeId each : switches_) out.send(each, RecordRequest{.events = false});
  }
  answers_ = {};
  ask_at_ = now + kRound;
  return judge_at_ = now + kTimeToAnswerAboutSpare;
}

bool SpareQuestions::is_needed() const {
  const std::optional<ControllerStatus>& best = answers_.best;
  if (best && best->leading) return best->spares_called.has(spare_) || best->origin.voters.has(spare_);
  Origin last = best ? best->origin : Origin();
  // Until a change has ended, an election may need the former voters too.
  if (best && best->voters_changing && lists_member(*best, spare_)) last.voters.add(spare_);
  for (const Origin& origin : answers_.switches | std::views::values)
    last = std::ranges::max(last, origin, {}, recency_of_voters);
  // A first voter is marked spare when it is removed, so a list that knows of no change is older than the
  // mark.
  const bool witnessed =
      !switches_.empty() && 2 * answers_.switches.size() >= switches_.size() && last.voter_changes > 0;
  return last.voters.has(spare_) && (witnessed || was_called_);
}

bool SpareQuestions::expects_elsewhere(const ControllerStatus& status) const {
  return spare_.value < status.replica_machines.size() && status.replica_machines[spare_.value] != machine_;
}

void SpareQuestions::judge() {
  const std::optional<ControllerStatus>& best = answers_.best;
  if (best && (best->leading ? expects_elsewhere(*best) : answers_.votes_for_here < 0)) {
    if (best->leading && std::exchange(was_called_, false)) verdict_ = false;
    return;
  }
  is_no_voter_ = best && best->leading && !best->voters_changing && !best->origin.voters.has(spare_);
  const bool needed = is_needed();
  was_removed_ = !needed && best && !answers_.switches.empty();
  const bool idle = was_called_ && !needed && best && best->leading && !lists_member(*best, spare_);
  idle_rounds_ = idle ? idle_rounds_ + 1 : 0;
  // One that runs without a call was started by hand.
  if ((needed && !answers_.spare_runs) || idle_rounds_ == kIdleRounds) verdict_ = was_called_ = needed;
}

}  // namespace heliostat
