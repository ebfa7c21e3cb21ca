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
};

// In both, `settled` is our log's identity, if that is known to have committed.
Ancestry ancestry_of(const RaftLog& log, LogId settled);
Kinship kinship(const RaftLog& log, LogId settled, const Ancestry& theirs);

// Whether `other` holds a committed change of voters that `stale` lacks, in the same log and generation. Then
// `stale` can lead only voters that have been replaced.
bool lacks_change_of_voters(const Ancestry& stale, const Ancestry& other);

}  // namespace heliostat
