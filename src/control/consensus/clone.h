// Carries a stopped cluster's log over to a new cluster, or to new credentials.
#pragma once

#include <map>

#include "base/disk.h"
#include "base/result.h"
#include "protocol/membership.h"

namespace heliostat {

// Leaves out the disks that a clone began with, and that no replica has run on: the replicas run on copies.
// Fails if those are all, or if one is of another cluster.
Result<std::map<ReplicaId, DiskImage>> disks_in_use(std::map<ReplicaId, DiskImage> disks, ClusterId cluster);

// Those of the log that clone_log() would take.
Result<Membership> members_to_clone(const std::map<ReplicaId, DiskImage>& disks, std::size_t founders);

// The data folder for each of the new cluster's first `replicas` controllers. It has the best log among
// `disks`, in which the new voters take the place of every earlier membership, so no prefix of it lets the
// old voters act alone. It is a log of its own, `id`, and names no cluster until it is first run. `founders`
// is how many the old cluster began with. Fails unless every old voter's disk is there, sound and of one
// history, as a unanimous election would.
Result<DiskImage> clone_log(const std::map<ReplicaId, DiskImage>& disks, std::size_t founders,
                            std::size_t replicas, LogId id);

// The files to replace so that `disk` opens in `cluster`, on an operator's word that it is that cluster's.
Result<DiskImage> adopt_log(const DiskImage& disk, std::size_t founders, ClusterId cluster);

}  // namespace heliostat
