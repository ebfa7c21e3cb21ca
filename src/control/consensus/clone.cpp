#include "control/consensus/clone.h"

#include "control/consensus/ballot.h"
#include "control/consensus/disk_format.h"
#include "control/consensus/recovery.h"

namespace heliostat {
namespace {

DiskImage with_members(Recovered state, const Membership& members) {
  LogRecord record{.term = state.term,
                   .previous = state.log.base(),
                   .entries = state.log.copy(state.log.base().index, state.log.last().index)};
  for (LogEntry& entry : record.entries) {
    if (std::holds_alternative<Membership>(entry.content)) entry.content = members;
  }
  state.snapshot.members = members;
  DiskImage disk{{kLogFiles[0], write_frame(1, record)}};
  if (state.snapshot.last.index > 0) disk[kSnapshotFile] = write_frame(state.term, state.snapshot);
  return disk;
}

}  // namespace

Result<DiskImage> clone_log(const std::map<ReplicaId, DiskImage>& disks, std::size_t founders,
                            std::size_t replicas) {
  std::optional<Recovered> best;
  ReplicaSet sound;
  Token term;
  for (const auto& [id, disk] : disks) {
    Recovered state = HELIO_TRY(recover(disk, {.voters = ReplicaSet::first(founders)}));
    if (state.damage.empty() && !disk.empty()) sound.add(id);
    term = std::max(term, state.term);
    if (!best || state.log.last() > best->log.last()) best = std::move(state);
  }
  const ReplicaSet lacking = (best ? best->log.members().electorate() : ReplicaSet::first(founders)) - sound;
  if (!best || !lacking.empty()) {
    return failed(
        "the data of {} is missing or damaged, and may hold what the rest lack. Copy it here, or start the "
        "cluster until every voter has caught up or been removed",
        name_replicas(lacking));
  }
  best->term = term;
  return with_members(*std::move(best),
                      {.voters = ReplicaSet::first(replicas), .fewest = static_cast<std::uint8_t>(replicas)});
}

}  // namespace heliostat
