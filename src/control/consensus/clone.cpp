#include "control/consensus/clone.h"

#include "control/consensus/ballot.h"
#include "control/consensus/disk_format.h"
#include "control/consensus/recovery.h"
#include "protocol/generation.h"

namespace heliostat {
namespace {

LogRecord whole_log(const Recovered& state) {
  return {.term = state.term,
          .damaged = !state.damage.empty(),
          .previous = state.log.base(),
          .entries = state.log.copy(state.log.base().index, state.log.last().index)};
}

DiskImage with_members(Recovered state, const Membership& members) {
  state.damage.clear();
  LogRecord record = whole_log(state);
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
  std::set<ClusterId> clusters;
  Token term;
  for (const auto& [id, disk] : disks) {
    Recovered state = HELIO_TRY(recover(disk, {.voters = ReplicaSet::first(founders)}));
    if (state.damage.empty() && !disk.empty()) sound.add(id);
    term = std::max(term, state.term);
    clusters.insert(state.clusters.begin(), state.clusters.end());
    if (clusters.size() > 1 || (best && best->log.ancestry().contradicts(state.log.ancestry())))
      return failed(
          "the data of replica {} and of one before it are from different clusters. Move the wrong one away",
          id);
    if (!best || state.log.last() > best->log.last()) best = std::move(state);
  }
  const ReplicaSet lacking = (best ? best->log.members().electorate() : ReplicaSet::first(founders)) - sound;
  if (!best || !lacking.empty()) {
    return failed(
        "the data of {} is missing or damaged, and may hold what the rest lack. Copy it here, or start the "
        "cluster until every voter has caught up or been removed",
        name_replicas(lacking));
  }
  // A generation that came to nothing would keep the clone from electing anyone.
  const Token last = best->log.last().term;
  best->term = generation_of(term) == generation_of(last) ? term : last;
  return with_members(*std::move(best), {.voters = ReplicaSet::first(replicas),
                                         .fewest = static_cast<std::uint8_t>(replicas),
                                         .upgraded_after = LogPosition()});
}

Result<DiskImage> adopt_log(const DiskImage& disk, std::size_t founders, ClusterId cluster) {
  Recovered state = HELIO_TRY(recover(disk, {.voters = ReplicaSet::first(founders)}));
  if (state.log.lone_voter_may_have_grown()) {
    Membership members = state.log.members();
    members.fewest = 1;
    state.term = state.term.next();
    state.log.append({state.term, members});
  }
  LogRecord record = whole_log(state);
  record.cluster = cluster;
  DiskImage files{{kLogFiles[state.spare_file], write_frame(state.cycle + 1, record)}};
  if (state.snapshot.last.index > 0) files[kSnapshotFile] = write_frame(state.term, state.snapshot, cluster);
  return files;
}

}  // namespace heliostat
