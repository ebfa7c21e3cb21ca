#include "control/controller/cluster/founding.h"

namespace heliostat {
namespace {

constexpr Duration kAnswerLasts = 2s;
constexpr Duration kLeaveLasts = 2s;
constexpr Duration kExplainFirstAfter = 3s;
constexpr Duration kExplainEvery = 30s;

}  // namespace

Founding::Founding(const Fabric& fabric, const Boot& boot)
    : seems_new_(!boot.founded),
      unmark_(boot.unmark_new),
      member_changes_(boot.member_changes),
      note_members_(boot.note_members),
      leave_until_(boot.needs_leave ? kLongAgo : kNever),
      ask_every_(fabric.consensus.election_timeout / 4),
      ask_at_(boot.now),
      explain_at_(boot.now + kExplainFirstAfter) {
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware)) heard_at_[spine] = kLongAgo;
}

void Founding::take(Time now, SpineId spine, const Record& record) {
  if (!heard_at_.contains(spine)) return;
  heard_at_[spine] = now;
  if (record.term != Token()) knows_of_log_ = true;
}

void Founding::give_leave(Time now) { leave_until_ = std::max(leave_until_, now + kLeaveLasts); }

void Founding::advance(Time now, Raft& raft, Outbox& out) {
  knows_of_log_ = knows_of_log_ || !raft.unfounded();
  seems_new_ = seems_new_ && !knows_of_log_;
  raft.allow_founding(seems_new_ && now < leave_until_ && silent(now).empty());
  if (!seems_new_) raft.bar_founding();
  if (knows_of_log_ && unmark_) std::exchange(unmark_, nullptr)();
  const ReplicaSet members = raft.last_entry().index > 0 ? raft.latest_members().all() : noted_;
  if (std::exchange(noted_, members) != members && note_members_) note_members_(members);
  if (!seems_new_ || now < ask_at_) return;
  if (std::string why = now < explain_at_ ? "" : why_waiting(now); !why.empty()) {
    out.notes.push_back("no leader can be elected: " + why);
    explain_at_ = now + kExplainEvery;
  }
  ask_at_ = now + ask_every_;
  for (const auto& [spine, heard_at] : heard_at_) {
    if (heard_at < now - kAnswerLasts / 2) out.send(node_of(spine), RecordRequest{.events = false});
  }
}

std::vector<SpineId> Founding::silent(Time now) const {
  std::vector<SpineId> spines;
  for (const auto& [spine, heard_at] : heard_at_) {
    if (heard_at < now - kAnswerLasts) spines.push_back(spine);
  }
  return spines;
}

std::string Founding::why_waiting(Time now) const {
  if (!seems_new_) return "";
  if (now >= leave_until_) {
    return "the log is missing from this replica's data folder, and its share is read-only, over an hour "
           "old, or from before its machine started. If the cluster is new, run `heliostat cluster wait "
           "--new` once. If it is not new, put the data back; or "
           "if it is gone, run `heliostat replica force-resume`";
  }
  if (silent(now).empty()) return "";
  return fmt::format(
      "a new cluster starts once every demand-aware switch has answered, and these have not: {}. Start or "
      "reconnect them. To go on without them, run `heliostat replica force-resume`",
      fmt::join(silent(now), ", "));
}

}  // namespace heliostat
