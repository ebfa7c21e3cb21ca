#include "deploy/voter_record.h"

#include <fcntl.h>
#include <unistd.h>

#include "deploy/new_mark.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCheckVoterRecordEvery = 1s;

}  // namespace

VoterRecord::VoterRecord(const Cluster& cluster, ClusterId id)
    : folder_(cluster.folder / kFoundingFolderName),
      unchanged_file_(folder_ / fmt::format("first-voters-{:016x}", id.value)),
      changed_file_(folder_ / fmt::format("changed-{:016x}", id.value)),
      first_voters_(cluster.site->fabric.consensus.replicas),
      writer_([this](const std::stop_token& stop) { keep_written(stop); }) {}

// A copy may be from before a change, so the file names itself.
Result<std::string> VoterRecord::proof() const {
  return fmt::format("{} {}", first_voters_, HELIO_TRY(identity_of_file(unchanged_file_)));
}

MemberChanges VoterRecord::read() const {
  if (std::error_code ignored; fs::exists(changed_file_, ignored)) return MemberChanges::kSome;
  const Result<std::string> expected = proof();
  const bool proven = expected && read_whole_file(unchanged_file_).value_or("").starts_with(*expected);
  return proven && access(folder_.c_str(), W_OK) == 0 ? MemberChanges::kNone : MemberChanges::kUnknown;
}

void VoterRecord::note(ReplicaSet members) {
  const bool changed = members != ReplicaSet::first(first_voters_);
  const std::lock_guard lock(mutex_);
  known_ = std::max(known_, changed ? MemberChanges::kSome : MemberChanges::kNone);
  news_.notify_one();
}

// Replicas that run from one folder may do this at once.
Result<> VoterRecord::write(MemberChanges known) const {
  const bool changed = known == MemberChanges::kSome;
  if (changed) unlink(unchanged_file_.c_str());  // First, as this works on a full disk.
  const fs::path& path = changed ? changed_file_ : unchanged_file_;
  HELIO_TRY(make_private_folder(folder_));
  const Descriptor file = HELIO_TRY(open_file(path, O_WRONLY | O_CREAT | O_NOFOLLOW, kPublicFile));
  const std::string text = changed ? "" : HELIO_TRY(proof());
  HELIO_TRY(write_at(file, path, 0, text));
  HELIO_TRY(sync_data(file, path));
  return sync_path(folder_);
}

void VoterRecord::keep_written(const std::stop_token& stop) {
  const fs::path cluster_file = folder_.parent_path() / Cluster::kFileName;
  for (MemberChanges known = MemberChanges::kUnknown; !stop.stop_requested();) {
    {
      std::unique_lock lock(mutex_);
      news_.wait_for(lock, stop, kCheckVoterRecordEvery, [&] { return known_ != known; });
      known = known_;
    }
    if (std::error_code ignored; read() < known && fs::exists(cluster_file, ignored))
      std::ignore = write(known);
  }
}

}  // namespace heliostat
