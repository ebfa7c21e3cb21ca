#include "deploy/seen_log.h"

#include <unistd.h>

#include "base/atomic_file.h"
#include "base/codec.h"
#include "deploy/new_mark.h"
#include "runtime/cluster/credentials.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

Result<std::filesystem::path> seen_file(const std::filesystem::path& folder) {
  const ClusterId id = HELIO_TRY(cluster_id(Cluster{.folder = folder}.credentials()));
  return folder / kFoundingFolderName / fmt::format("seen-{:016x}", id.value);
}

}  // namespace

void note_seen(const std::filesystem::path& folder, const LogMark& mark) {
  if (mark.position.index == 0) return;
  // It is not synced, since no command's answer should wait for a disk.
  std::ignore = [&]() -> Result<> {
    const auto path = HELIO_TRY(seen_file(folder));
    const auto file =
        HELIO_TRY(AtomicFile::create(path, fmt::format(".{}{}", getpid(), kUnfinishedSuffix), kPublicFile));
    HELIO_TRY(file->append(encode(mark)));
    return file->commit_unsynced();
  }();
}

Result<> check_has_all_seen(const std::filesystem::path& folder, const LogMark& end) {
  const std::filesystem::path file = HELIO_TRY(seen_file(folder));
  const Result<LogMark> seen = decode<LogMark>(read_whole_file(file).value_or(""));
  if (!seen || (seen->log == end.log && seen->position <= end.position)) return {};
  return failed(
      "this data lacks entries that the cluster had when a command last reached it from {}. Gather every "
      "voter's data/controller-N again, now that the cluster has stopped. If no later data is left, delete "
      "{} to clone this",
      folder.string(), file.string());
}

}  // namespace heliostat
