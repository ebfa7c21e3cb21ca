// Tells whether two replicas hold the same log, and if not, which must give way.
#pragma once

#include "control/consensus/log.h"

namespace heliostat {

enum class Kinship : std::uint8_t {
  kSame,       // Their entries can be compared by term and index. An empty log is the start of any.
  kUnproven,   // As far as anyone can see. But neither has an identity, and ours is ahead and overlaps
               // nowhere.
  kGivesWay,   // Ours counts as an empty disk, and their leader replaces it.
  kPrevails,   // The same the other way round.
  kStrangers,  // Neither side can tell which is the right one, so they have nothing to do with each other.
  kForked,     // Each may have a branch that the other lacks, so only the voters can say which stands.
};

// `settled` is the log's identity, if that is known to have committed.
Ancestry ancestry_of(const RaftLog& log, LogId settled, LogIndex commit = 0);
Kinship kinship(const RaftLog& log, LogId settled, const Ancestry& theirs, LogIndex commit = 0);

// From this index on the two logs share no entry, whatever their terms say. kMostCount if they are on one
// branch.
LogIndex fork_between(const Ancestry& one, const Ancestry& other);
// Whether `log` has a committed branch that `other` lacks, and `other` has gone on without it.
bool has_branched_from(const Ancestry& log, const Ancestry& other);
// Whether `witness` shows that `earlier` is only the start of `later`, which may list too few branches to see
// that itself.
bool shows_as_start(const Ancestry& witness, const Ancestry& earlier, const Ancestry& later);

// Whether `other` holds a committed change of voters that `stale` lacks, in the same log and generation. Then
// `stale` can lead only voters that have been replaced.
bool lacks_change_of_voters(const Ancestry& stale, const Ancestry& other);

}  // namespace heliostat
