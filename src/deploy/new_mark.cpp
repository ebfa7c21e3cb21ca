#include "deploy/new_mark.h"

#include <fcntl.h>
#include <unistd.h>

#include "deploy/shares.h"
#include "runtime/clients/member_key.h"
#include "runtime/clients/operator_client.h"
#include "runtime/system/clock.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

constexpr Duration kGiveLeaveEvery = 250ms;

// A service may be allowed to write that one file, and not its folder.
void spend_mark_in(const std::filesystem::path& folder) {
  const std::filesystem::path mark = folder / Cluster::kNewMarkName;
  if (unlink(mark.c_str()) == 0) {
    std::ignore = sync_path(folder);
  } else if (const Result<Descriptor> file = open_file(mark, O_WRONLY | O_NOFOLLOW)) {
    if (write_at(*file, mark, 0, "The cluster is no longer new.\n")) std::ignore = sync_path(mark);
  }
}

// Returns whether a replica knows of a log.
bool give_leave_to_found(const Cluster& cluster) {
  const std::vector<NodeId> founders = first_replicas(cluster.site->fabric.consensus.replicas);
  Survey survey(500ms);
  for (const NodeId id : founders) survey.ask(id, OperatorRequest{.body = ForceResume{.only_if_new = true}});
  return conduct(with_member_key(cluster).value_or(cluster), survey) &&
         std::ranges::any_of(founders, [&](NodeId id) {
           const auto* reply = survey.answer<OperatorReply>(id);
           return reply != nullptr && reply->outcome == Outcome::kDone;
         });
}

}  // namespace

void unmark_new(const Cluster& cluster) {
  if (!cluster.marked_new()) return;
  std::error_code ignored;
  for (const auto& share : std::filesystem::directory_iterator(shares_folder(cluster), ignored))
    spend_mark_in(share);
  spend_mark_in(cluster.folder);
}

bool can_unmark_new(const Cluster& cluster) {
  return access(cluster.folder.c_str(), W_OK) == 0 ||
         access((cluster.folder / Cluster::kNewMarkName).c_str(), W_OK) == 0;
}

std::function<Result<>()> attend_founding(const Cluster& cluster) {
  // A read-only share keeps its mark for ever, so that of a share proves nothing.
  if (!cluster.marked_new() || !can_unmark_new(cluster) || !require_keys(cluster, cluster.working_nodes()))
    return nullptr;
  return [&cluster, due = clock_now() + kGiveLeaveEvery]() mutable -> Result<> {
    if (clock_now() < due || !cluster.marked_new()) return {};
    if (give_leave_to_found(cluster)) unmark_new(cluster);
    due = clock_now() + kGiveLeaveEvery;
    return {};
  };
}

}  // namespace heliostat
