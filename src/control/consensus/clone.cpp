#include "control/consensus/clone.h"

#include "control/consensus/ballot.h"
#include "control/consensus/disk_format.h"
#include "control/consensus/kinship.h"
#include "control/consensus/recovery.h"
#include "protocol/generation.h"

namespace heliostat {
namespace {

LogRecord whole_log(const Recovered& state) {
  return {.term = state.term,
          .damaged = !state.damage.empty(),
          .previous = state.log.base(),
          .entries = state.log.copy(state.log.base().index, state.log.last().index),
          .log = state.log_id};
}

DiskImage with_members(Recovered state, const Membership& members) {
  state.damage.clear();
  state.log_id = members.log;
  LogRecord record = whole_log(state);
  for (LogEntry& entry : record.entries) {
    if (std::holds_alternative<Membership>(entry.content)) entry.content = members;
  }
  state.snapshot.members = members;
  // Every file, so that nothing is left of a folder that these are copied over.
  return {{kLogFiles[0], write_frame(1, record)},
          {kLogFiles[1], ""},
          {kSealFile, ""},
          {kSnapshotFile, write_frame(state.term, state.snapshot)}};
}

Result<Recovered> best_of_all_voters(const std::map<ReplicaId, DiskImage>& disks, std::size_t founders) {
  std::map<ReplicaId, Recovered> states;
  for (const auto& [replica, disk] : disks)
    states.emplace(replica, HELIO_TRY(recover(disk, {.voters = ReplicaSet::first(founders)})));
  const auto kinship_of = [](const Recovered& ours, const Recovered& theirs) {
    return kinship(ours.log, ours.log_id, ancestry_of(theirs.log, theirs.log_id));
  };
  Recovered* best = nullptr;
  ReplicaId holder;
  std::set<ClusterId> clusters;
  for (auto& [replica, state] : states) {
    clusters.insert(state.clusters.begin(), state.clusters.end());
    Kinship kin = best == nullptr ? Kinship::kPrevails : kinship_of(state, *best);
    // The folder of a former voter may be too many branches behind to be compared, and has no say.
    if (kin == Kinship::kForked) {
      const bool votes = best->log.members().electorate().has(replica);
      if (votes != state.log.members().electorate().has(holder))
        kin = votes ? Kinship::kPrevails : Kinship::kGivesWay;
    }
    if (clusters.size() > 1 || kin == Kinship::kStrangers || kin == Kinship::kForked) {
      return failed(
          "the data of replica {} and of one before it are from different clusters or logs. Move the wrong "
          "one "
          "away",
          replica);
    }
    if (kin == Kinship::kPrevails || (kin != Kinship::kGivesWay && state.log.last() > best->log.last() &&
                                      kinship_of(*best, state) != Kinship::kPrevails)) {
      best = &state;
      holder = replica;
    }
  }
  ReplicaSet sound;
  Token term;
  for (const auto& [replica, state] : states) {
    if (kinship_of(*best, state) != Kinship::kSame) continue;
    if (state.damage.empty() && state.log.last().index > 0) sound.add(replica);
    term = std::max(term, state.term);
  }
  const ReplicaSet lacking =
      (best != nullptr ? best->log.members().electorate() : ReplicaSet::first(founders)) - sound;
  if (best == nullptr || !lacking.empty()) {
    return failed(
        "the data of {} is missing or damaged, and may hold what the rest lack. Copy it here, or start the "
        "cluster until every voter has caught up or been removed",
        name_replicas(lacking));
  }
  // A generation that came to nothing would keep the clone from electing anyone.
  const Token last = best->log.last().term;
  best->term = generation_of(term) == generation_of(last) ? term : last;
  return std::move(*best);
}

}  // namespace

Result<std::map<ReplicaId, DiskImage>> disks_in_use(std::map<ReplicaId, DiskImage> disks, ClusterId cluster) {
  ReplicaSet unused;
  for (const auto& [replica, disk] : disks) {
    const Recovered state = HELIO_TRY(recover(disk, {.voters = ReplicaSet::of(replica)}));
    if (std::ranges::any_of(state.clusters, [&](ClusterId named) { return named != cluster; })) {
      return failed(
          "the data of replica {} was written by a cluster with other credentials, such as one that this was "
          "cloned "
          "from. Gather this cluster's data; or if you have replaced its credentials, run `heliostat replica "
          "adopt` first",
          replica);
    }
    // Logs of 0.4.0 and earlier name no cluster either, but nor do they say where that format ended.
    if (state.clusters.empty() && state.log.members().upgraded_after) unused.add(replica);
  }
  for (const ReplicaId id : unused.ids()) disks.erase(id);
  if (unused.empty() || !disks.empty()) return disks;
  return failed(
      "this data is as `cluster clone` wrote it, and lacks all that the cluster has done since. Gather every "
      "voter's "
      "data/controller-N from its machine, and name that folder with --data. If this cluster has never run, "
      "clone "
      "the one that it came from");
}

Result<Membership> members_to_clone(const std::map<ReplicaId, DiskImage>& disks, std::size_t founders) {
  return HELIO_TRY(best_of_all_voters(disks, founders)).log.members();
}

Result<DiskImage> clone_log(const std::map<ReplicaId, DiskImage>& disks, std::size_t founders,
                            std::size_t replicas, LogId id) {
  return with_members(HELIO_TRY(best_of_all_voters(disks, founders)),
                      {.voters = ReplicaSet::first(replicas),
                       .fewest = static_cast<std::uint8_t>(replicas),
                       .upgraded_after = LogPosition(),
                       .log = id});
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
