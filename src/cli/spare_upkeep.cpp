#include "cli/spare_upkeep.h"

#include <thread>

#include "live/cluster/spare_marks.h"
#include "live/ops/operator_client.h"

namespace heliostat {
namespace {

constexpr Duration kPatienceForLeader = 5s;
constexpr Duration kPauseForLeader = 20ms;

// By the leader's word; or if `any_word` will do, by the best that is to be had at once.
Result<ReplicaSet> non_members(const Cluster& cluster, ReplicaSet among, bool any_word) {
  const std::vector<NodeId> replicas = replicas_of(cluster);
  const Time deadline = clock_now() + kPatienceForLeader;
  while (clock_now() < deadline) {
    Survey survey;
    ask_replicas(replicas, survey);
    HELIO_TRY(conduct(cluster, survey));
    const ControllerStatus* best = best_status(replicas, survey);
    if (best == nullptr && any_word) return among;
    if (best != nullptr && (best->leading || any_word)) {
      for (const ReplicaView& member : best->replicas) among = among - ReplicaSet::of(member.id);
      return among;
    }
    std::this_thread::sleep_for(kPauseForLeader);
  }
  return failed("no replica leads yet. Once one does, `heliostat replica remove` marks it");
}

void note_marks(const Cluster& cluster, ReplicaSet meant, const Result<ReplicaSet>& changed, bool spare) {
  const std::string file = (cluster.folder / Cluster::kFileName).string();
  const std::string_view done = spare ? "now" : "no longer";
  const std::string_view undone = spare ? "not marked" : "still";
  for (const ReplicaId replica : changed.value_or(meant).ids()) {
    fmt::print(stderr, "note: controller {} is {} spare in {}{}\n", replica, changed ? done : undone, file,
               changed ? "" : ": " + changed.error().message);
  }
}

// The members are asked for with the file locked, and `replica add` clears the mark again once it has
// succeeded. So whichever comes first, a voter is not left spare.
void mark_non_members(const Cluster& cluster, ReplicaSet among, bool any_word) {
  note_marks(cluster, among,
             mark_spare(cluster.folder, [&] { return non_members(cluster, among, any_word); }), true);
}

}  // namespace

std::optional<bool> clear_spare(const Cluster& cluster, ReplicaId replica) {
  const Result<ReplicaSet> changed = put_in_service(cluster.folder, replica);
  note_marks(cluster, ReplicaSet::of(replica), changed, false);
  if (!changed) return std::nullopt;
  return !changed->empty();
}

void restore_spare(const Cluster& cluster, ReplicaId replica) {
  mark_non_members(cluster, ReplicaSet::of(replica), true);
}

void mark_gone_spare(const Cluster& cluster, ReplicaSet gone) {
  if (!gone.empty()) mark_non_members(cluster, gone, false);
}

}  // namespace heliostat
