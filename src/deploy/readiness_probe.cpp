#include "deploy/readiness_probe.h"

#include "control/operator/drain_view.h"

namespace heliostat {
namespace {

constexpr Duration kProbePause = 50ms;
constexpr Duration kProbeAgainAfter = 1s;  // With no answer.
// Thousands of hosts may be off, and dialling each every kProbePause would take all of the client's time.
constexpr Duration kTimeToRedialHost = 250us;

// Answers that come slowly show a cluster that has no packets or processors to spare for our questions.
// `again_at` is when the question would have been repeated.
Time next_question(Time now, Time again_at) {
  const Duration took = now - (again_at - kProbeAgainAfter);
  return now + std::clamp<Duration>(4 * took, kProbePause, kProbeAgainAfter / 2);
}

}  // namespace

ReadinessProbe::ReadinessProbe(const Site& site, const std::vector<NodeId>& replicas, const Boots& excluded)
    : site_(site) {
  for (const NodeId replica : replicas) status_due_[replica] = {};
  for (const auto& [id, boot] : excluded) {
    awaited_[id] = {.excluded = boot};
    awaits_members_ |= id.role == Role::kController;
  }
}

void ReadinessProbe::receive(Time now, NodeId from, Message message, Outbox& /*out*/) {
  if (const auto* reply = std::get_if<OperatorReply>(&message); reply != nullptr && reply->status) {
    status_due_[from] = next_question(now, status_due_[from]);
    reply->status->disk_stalled ? void(hung_.insert(from)) : void(hung_.erase(from));
    refusals_[from] = reply->status->refusal;
    if (refusals_[from].empty()) refusals_.erase(from);
    if (reply->status->leading && !reply->fenced) {
      committed_ = reply->committed;
      if (reply->id == trial_id_) trial_ = reply->status->last_entry;
      if (reply->status->term > trial_.term) trial_ = {};
    }
    take(from, *reply->status,
         {reply->status->term, reply->status->origin, reply->fenced, reply->log_in_doubt});
  }
  const auto* record = std::get_if<Record>(&message);
  const auto found = awaited_.find(from);
  if (record == nullptr || found == awaited_.end()) return;
  Awaited& node = found->second;
  node.ask_at = next_question(now, node.ask_at);
  if (record->incarnation == node.excluded) return;
  answered_[from] = record->incarnation;
  node.starting = from.role == Role::kSwitch && !record->ready && record->faults.empty() &&
                  record->device_troubles.empty();
  const bool routes_matter = awaits_routes_ && record->ready;
  node.unconnected = from.role != Role::kTor || routes_matter ? record->unconnected : std::vector<SpineId>();
  node.said_ready =
      (record->ready && node.unconnected.empty()) || (node.said_ready && from.role != Role::kController);
}

bool ReadinessProbe::Standing::is_below(const Standing& other) const {
  if (origin.log == other.origin.log && generation_of(term) == generation_of(other.term))
    return term < other.term;
  const auto rank = [](const Standing& each) {
    return std::tuple(!each.fenced, !each.refused, each.origin.resumed_at, each.term);
  };
  return rank(*this) < rank(other);
}

void ReadinessProbe::take(NodeId leader, const ControllerStatus& status, const Standing& standing) {
  if (ready_but_for_drains_ == leader) ready_but_for_drains_.reset();
  if (!status.leading || (believed_ && standing.is_below(*believed_))) return;
  believed_ = standing;
  drained_ = drained_nodes(site_, status.drains);
  members_.clear();
  out_of_step_.clear();
  for (const ReplicaView& member : status.replicas) {
    members_.insert(node_of(member.id));
    const bool untried = trial_id_ && (trial_.term != status.term || member.stored < trial_.index);
    if (untried || (member.id != status.replica && !(member.heard && member.trusted)))
      out_of_step_.insert(node_of(member.id));
    if (awaits_members_) awaited_.try_emplace(node_of(member.id));
  }
  const auto is_settled = [&](const SwitchView& view) {
    return view.serving || drained_.contains(node_of(view.spine));
  };
  if (!drained_.empty() && std::ranges::all_of(status.switches, is_settled)) ready_but_for_drains_ = leader;
}

void ReadinessProbe::disconnected(Time now, NodeId peer) {
  if (const auto found = awaited_.find(peer); found != awaited_.end()) {
    const Duration round = peer.role == Role::kTor ? kTimeToRedialHost * std::ssize(awaited_) : 0s;
    found->second.ask_at = now + std::max(kProbePause, round);
    found->second.said_ready = false;
    found->second.unconnected.clear();
  }
  if (ready_but_for_drains_ == peer) ready_but_for_drains_.reset();
  hung_.erase(peer);
  if (const auto found = status_due_.find(peer); found != status_due_.end())
    found->second = now + kProbePause;
}

Time ReadinessProbe::tick(Time now, Outbox& out) {
  for (auto& [id, node] : awaited_) {
    if ((node.said_ready && id.role != Role::kController) || now < node.ask_at) continue;
    out.send(id, RecordRequest{.events = false});
    node.ask_at = now + kProbeAgainAfter;
  }
  for (auto& [id, due] : status_due_) {
    if (now < due) continue;
    const bool tries = trial_id_ && trial_ == LogPosition();
    out.send(id, OperatorRequest{tries ? *trial_id_ : RequestId(), ShowStatus{.tries_disks = tries}});
    due = now + kProbeAgainAfter;
  }
  return now + kProbePause;
}

bool ReadinessProbe::is_ready(NodeId id, const Awaited& node) const {
  const auto is_drained = [&](SpineId spine) { return drained_.contains(node_of(spine)); };
  if (!node.said_ready && !node.unconnected.empty()) return std::ranges::all_of(node.unconnected, is_drained);
  const bool is_no_member = id.role == Role::kController && !members_.empty() && !members_.contains(id);
  if (is_no_member || drained_.contains(id))
    return (answered_.contains(id) && !node.starting) || node.excluded == Incarnation();
  if (hung_.contains(id) || out_of_step_.contains(id)) return false;
  return node.said_ready || (answered_.contains(id) && id == ready_but_for_drains_);
}

bool ReadinessProbe::finished() const {
  return (!awaits_members_ || !members_.empty()) &&
         std::ranges::all_of(awaited_, [&](const auto& node) { return is_ready(node.first, node.second); });
}

Boots ReadinessProbe::ready() const {
  Boots boots = answered_;
  std::erase_if(boots, [&](const auto& boot) { return !is_ready(boot.first, awaited_.at(boot.first)); });
  return boots;
}

std::string ReadinessProbe::laggards(const Transport& transport) const {
  constexpr std::size_t kMostNamed = 8;
  std::vector<std::string> names;
  std::size_t late = 0;
  for (const auto& [id, node] : awaited_) {
    if (is_ready(id, node) || ++late > kMostNamed) continue;
    const std::string trouble = hung_.contains(id) ? "its disk hangs" : transport.trouble(id);
    names.push_back(trouble.empty() ? id.name() : fmt::format("{} ({})", id.name(), trouble));
  }
  if (late > kMostNamed) names.push_back(fmt::format("{} more", late - kMostNamed));
  std::string text = names.empty() ? "the leader" : fmt::to_string(fmt::join(names, ", "));
  if (!believed_ && !refusals_.empty()) text += ".\nThe replicas say: " + refusals_.begin()->second;
  return text;
}

}  // namespace heliostat
