#include "runtime/log_finder.h"

#include "control/consensus/recovery.h"
#include "runtime/cluster/cluster.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

// A log that is there and cannot be read may be later.
bool may_have_log_after(const fs::path& folder, ClusterId cluster, LogPosition after) {
  DiskImage disk;
  for (const char* name : {kLogFiles[0], kLogFiles[1], kSnapshotFile}) {
    if (std::error_code ignored; !fs::exists(folder / name, ignored)) continue;
    Result<std::string> bytes = read_whole_file(folder / name);
    if (!bytes) return true;
    disk[name] = std::move(*bytes);
  }
  const Result<Recovered> state = recover(disk, {});
  if (!state) return true;
  return state->log.last() > after && (state->clusters.empty() || state->clusters.contains(cluster));
}

}  // namespace

LogFinder::LogFinder(const fs::path& own_folder, ClusterId cluster)
    : parent_((own_folder / "..").lexically_normal()), cluster_(cluster) {}

void LogFinder::search(ReplicaSet replicas, LogPosition after, OnFound on_found) {
  if (search_.valid() && search_.wait_for(0s) != std::future_status::ready) return;
  search_ = std::async(std::launch::async, [this, replicas, after, on_found = std::move(on_found)] {
    ReplicaSet found;
    for (const ReplicaId id : replicas.ids()) {
      if (may_have_log_after(parent_ / file_stem(node_of(id)), cluster_, after)) found.add(id);
    }
    on_found(found);
  });
}

}  // namespace heliostat
