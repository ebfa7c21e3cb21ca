#include "runtime/log_finder.h"

#include "control/consensus/disk_format.h"
#include "runtime/cluster/cluster.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

std::optional<ReplicaSet> logs_in(const fs::path& parent) {
  ReplicaSet found;
  for (const ReplicaId id : id_range<ReplicaId>(0, kMaxReplicas)) {
    for (const char* name : {kLogFiles[0], kLogFiles[1], kSnapshotFile}) {
      std::error_code error;
      if (fs::exists(parent / file_stem(node_of(id)) / name, error)) found.add(id);
      if (error) return std::nullopt;
    }
  }
  return found;
}

}  // namespace

LogFinder::LogFinder(const fs::path& own_folder) : parent_((own_folder / "..").lexically_normal()) {}

void LogFinder::search(OnFound on_found) {
  if (search_.valid() && search_.wait_for(0s) != std::future_status::ready) return;
  search_ = std::async(std::launch::async,
                       [parent = parent_, on_found = std::move(on_found)] { on_found(logs_in(parent)); });
}

}  // namespace heliostat
