#include "deploy/new_mark.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <sstream>

#include "deploy/shares.h"
#include "runtime/clients/member_key.h"
#include "runtime/clients/operator_client.h"
#include "runtime/cluster/credentials.h"
#include "runtime/system/clock.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

constexpr Duration kGiveLeaveEvery = 250ms;
constexpr Duration kCheckRecordEvery = 1s;
constexpr Duration kMarkLasts = 1h;

fs::path original_file(const Cluster& cluster) { return cluster.folder / kFoundingFolderName / "original"; }

// Named for the cluster, since a machine's folder may later be given the share of another.
fs::path founded_file(ClusterId id) {
  return fs::path(kFoundingFolderName) / fmt::format("done-{:016x}", id.value);
}

Result<fs::path> founded_file(const Cluster& cluster) {
  return founded_file(HELIO_TRY(cluster_id(cluster.credentials())));
}

Result<std::string> identity_of_mark(const Cluster& cluster) {
  return identity_of_file(cluster.folder / Cluster::kNewMarkName);
}

bool has_original_mark(const Cluster& cluster) {
  const Result<std::string> identity = identity_of_mark(cluster);
  return identity && read_whole_file(original_file(cluster)).value_or("") == *identity;
}

bool is_writable(const fs::path& path) { return access(path.c_str(), W_OK) == 0; }

Result<> record_founding(const fs::path& file) {
  HELIO_TRY(make_private_folder(file.parent_path()));
  HELIO_TRY(open_file(file, O_WRONLY | O_CREAT | O_NOFOLLOW, kPublicFile));
  return sync_path(file.parent_path());
}

// A service may be allowed to write the mark, and not its folder.
void spend_mark_in(const fs::path& folder, const Result<fs::path>& founded) {
  if (founded) std::ignore = record_founding(folder / *founded);
  const fs::path mark = folder / Cluster::kNewMarkName;
  if (unlink(mark.c_str()) == 0) {
    std::ignore = sync_path(folder);
  } else if (const Result<Descriptor> file = open_file(mark, O_WRONLY | O_NOFOLLOW)) {
    if (write_at(*file, mark, 0, "The cluster is no longer new.\n")) std::ignore = sync_path(mark);
  }
}

// The date at which this machine started.
std::optional<Time> date_of_boot() {
  constexpr std::string_view kKey = "\nbtime ";
  const std::string text = read_whole_file("/proc/stat").value_or("");
  const std::size_t at = text.find(kKey);
  std::int64_t seconds = 0;
  if (at == std::string::npos || !(std::istringstream(text.substr(at + kKey.size())) >> seconds))
    return std::nullopt;
  return Time(std::chrono::seconds(seconds));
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

// Gives leave now and then, until there is a log.
std::function<Result<>()> giving_leave(const Cluster& cluster) {
  return [&cluster, due = clock_now() + kGiveLeaveEvery]() mutable -> Result<> {
    if (clock_now() < due) return {};
    const bool founded = give_leave_to_found(cluster);
    if (founded) unmark_new(cluster);
    due = founded ? kNever : clock_now() + kGiveLeaveEvery;
    return {};
  };
}

}  // namespace

Result<std::string> identity_of_file(const fs::path& path) {
  struct statx file{};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME, &file) != 0)
    return system_failure("examine", path.string());
  if ((file.stx_mask & STATX_BTIME) == 0) file.stx_btime = {};
  return fmt::format("{} {}.{:09}\n", file.stx_ino, file.stx_btime.tv_sec, file.stx_btime.tv_nsec);
}

Result<> note_original_mark(const Cluster& cluster) {
  const fs::path file = original_file(cluster);
  HELIO_TRY(make_private_folder(file.parent_path()));
  return replace_whole_file(file, HELIO_TRY(identity_of_mark(cluster)), kPublicFile);
}

bool is_marked_new(const Cluster& cluster) {
  std::error_code ignored;
  if (fs::file_size(cluster.folder / Cluster::kNewMarkName, ignored) != 0) return false;
  const Result<fs::path> founded = founded_file(cluster);
  return founded && !fs::exists(cluster.folder / *founded, ignored);
}

void unmark_new(const Cluster& cluster) {
  if (!is_marked_new(cluster)) return;
  const Result<fs::path> founded = founded_file(cluster);
  std::error_code ignored;
  for (const auto& share : fs::directory_iterator(shares_folder(cluster), ignored))
    spend_mark_in(share, founded);
  spend_mark_in(cluster.folder, founded);
}

bool can_unmark_new(const Cluster& cluster) {
  const fs::path records = cluster.folder / kFoundingFolderName;
  if (std::error_code ignored; !fs::exists(records, ignored)) return is_writable(cluster.folder);
  return is_writable(records) &&
         (is_writable(cluster.folder) || is_writable(cluster.folder / Cluster::kNewMarkName));
}

bool needs_leave_to_found(const Cluster& cluster) {
  const std::optional<Time> issued = date_of_issue(cluster.credentials());
  return !can_unmark_new(cluster) || !issued || std::chrono::abs(date_now() - *issued) > kMarkLasts ||
         date_of_boot() > issued;
}

void keep_founding_recorded(const fs::path& folder, ClusterId id, const std::stop_token& stop) {
  const fs::path record = folder / founded_file(id);
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  do {
    std::error_code ignored;
    if (!fs::exists(record, ignored) && fs::exists(folder / Cluster::kFileName, ignored))
      std::ignore = record_founding(record);
  } while (!stopped.wait_for(lock, stop, kCheckRecordEvery, [&] { return stop.stop_requested(); }));
}

std::function<Result<>()> attend_founding(const Cluster& cluster) {
  if (!is_marked_new(cluster) || !can_unmark_new(cluster) || !has_original_mark(cluster)) return nullptr;
  return [&cluster, step = giving_leave(cluster)] { return is_marked_new(cluster) ? step() : Result<>(); };
}

Result<std::function<Result<>()>> attend_founding_by_order(const Cluster& cluster) {
  HELIO_TRY(with_member_key(cluster));
  return giving_leave(cluster);
}

}  // namespace heliostat
