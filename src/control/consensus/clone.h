// Carries a stopped cluster's log over to a new cluster with other voters.
#pragma once

#include <map>

#include "base/disk.h"
#include "base/result.h"
#include "protocol/membership.h"

namespace heliostat {

// The data folder for each of the new cluster's first `replicas` controllers. It has the best log among
// `disks`, in which the new voters take the place of every earlier membership, so no prefix of it lets the
// old voters act alone. `founders` is how many the old cluster began with. Fails unless every old voter's
// disk is there and sound, which is what a unanimous election would ask.
Result<DiskImage> clone_log(const std::map<ReplicaId, DiskImage>& disks, std::size_t founders,
                            std::size_t replicas);

}  // namespace heliostat
