#include "faults/checks/convergence_check.h"

#include "faults/violation.h"

namespace heliostat::faults {

void ConvergenceCheck::sent(Time /*now*/, Life from, NodeId /*to*/, const Message& message) {
  if (const auto* reply = std::get_if<OperatorReply>(&message)) {
    if (reply->status) views_.replicas[from.node] = *reply->status;
    if (history_.needs_commit(reply->id)) answered(*reply);
  } else if (const auto* status = std::get_if<SwitchStatus>(&message)) {
    ever_lit_.insert(status->lit.begin(), status->lit.end());
  } else if (const auto* view = std::get_if<OpticsView>(&message)) {
    views_.lit.insert(view->lit.begin(), view->lit.end());
  } else if (const auto* record = std::get_if<Record>(&message); record != nullptr && record->host) {
    for (const CircuitUp& up : record->host->lit) views_.installed.insert(up.circuit);
  }
}

void ConvergenceCheck::answered(const OperatorReply& reply) {
  if (reply.outcome == Outcome::kUnknown) ++coverage_.rare[Rare::kOutcomeUnknown];
  if (reply.outcome == Outcome::kInvalid) ++coverage_.rare[Rare::kRequestInvalid];
  if (reply.outcome != Outcome::kDone) return;
  require(history_.carried_out(reply.id), Check::kConvergence,
          "request {} was reported done, but has not been carried out", reply.id);
  if (reply.id != history_.last_schedule() && reply.reservations.empty()) return;
  for (const Circuit& circuit :
       reply.reservations.empty() ? history_.standing_circuits() : reply.reservations[0].placed) {
    require(ever_lit_.contains(circuit), Check::kConvergence,
            "request {} was reported done before spine {} had lit {}->{}", reply.id, circuit.spine,
            circuit.src, circuit.dst);
  }
  if (!reply.reservations.empty()) return;
  ++coverage_.rare[Rare::kScheduleDone];
  if (history_.term_of(reply.id) < history_.at(history_.epoch()).term)
    ++coverage_.rare[Rare::kRolloutInherited];
}

bool ConvergenceCheck::was_told_of_no_fibre() const {
  const auto names_fibre = [](const BlockedChange& blocked) { return blocked.why.contains("no fibre"); };
  return std::ranges::any_of(views_.replicas | std::views::values, [&](const ControllerStatus& status) {
    return std::ranges::any_of(status.blocked, names_fibre);
  });
}

std::string ConvergenceCheck::take_difference() {
  const Views views = std::exchange(views_, {});
  if (std::string difference = replica_difference(views); !difference.empty()) return difference;
  const std::vector<Circuit> committed = history_.at(history_.epoch()).wiring.circuits();
  if (const auto schedule = history_.last_schedule(); schedule && !history_.carried_out(*schedule))
    return fmt::format("schedule {} committed, but was never carried out", *schedule);
  if (!history_.reservations().circuits().empty()) return "a reservation has not ended by itself";
  if (!std::ranges::includes(committed, history_.pins())) return "a pinned circuit is not in the wiring";
  if (!std::ranges::equal(views.lit, committed)) return "the switches have not lit the committed wiring";
  if (!std::ranges::equal(views.installed, committed))
    return "the ToRs have not installed the committed wiring";
  return {};
}

std::string ConvergenceCheck::replica_difference(const Views& views) const {
  bool has_leader = false;
  for (const ReplicaId id : log_.members().all().ids()) {
    const auto found = views.replicas.find(node_of(id));
    if (found == views.replicas.end()) return fmt::format("replica {} does not answer", id);
    const ControllerStatus& status = found->second;
    if (!status.refusal.empty()) return fmt::format("replica {} says: {}", id, status.refusal);
    if (status.epoch != history_.epoch())
      return fmt::format("replica {} is at epoch {} of {}", id, status.epoch, history_.epoch());
    if (!status.leading) continue;
    has_leader = true;
    if (status.schedule_steps_left > 0) return "a schedule has steps left";
    if (status.target_changes_left > 0) return "a target has changes left";
    if (!status.stale_hosts.empty() || !status.missing_hosts.empty()) return "the leader lacks fresh demand";
    for (const ReplicaView& replica : status.replicas) {
      if (!replica.voter || !replica.trusted)
        return fmt::format("replica {} is not a trusted voter", replica.id);
    }
    for (const SwitchView& view : status.switches) {
      if (!view.serving || view.settled != view.committed)
        return fmt::format("the leader does not see spine {} settled", view.spine);
    }
  }
  return has_leader ? "" : "no replica leads";
}

}  // namespace heliostat::faults
