#include "control/consensus/kinship.h"

#include "protocol/generation.h"

namespace heliostat {
namespace {

// An upgrade starts from the best log of all the voters. A better one of the earlier format is from another
// cluster, or from going back to the earlier release.
bool goes_past_upgrade(const Ancestry& log, const Ancestry& upgraded) {
  return upgraded.upgraded_after && log.upgraded_after.value_or(log.last) > *upgraded.upgraded_after;
}

// Only an operator starts a later generation, and so gives up whatever came before. A log with no settled
// identity is from before `named` got its own, or from elsewhere.
bool prevails(const Ancestry& named, const Ancestry& other) {
  const Generation later = generation_of(named.last.term);
  const Generation earlier = generation_of(other.last.term);
  return named.settled &&
         (later > earlier || (later == earlier && !other.settled && !goes_past_upgrade(other, named)));
}

}  // namespace

Ancestry ancestry_of(const RaftLog& log, LogId settled) {
  if (log.last().index == 0) return {};
  const bool known = settled != LogId();
  return {log.last(), known ? settled : log.members().log, known, log.members().upgraded_after};
}

Kinship kinship(const Ancestry& ours, const Ancestry& theirs) {
  if (ours.last.index == 0 || theirs.last.index == 0 || (ours.log != LogId() && ours.log == theirs.log))
    return Kinship::kSame;
  if (prevails(ours, theirs)) return Kinship::kPrevails;
  if (prevails(theirs, ours)) return Kinship::kGivesWay;
  const bool differ =
      ours.settled || theirs.settled || goes_past_upgrade(ours, theirs) || goes_past_upgrade(theirs, ours);
  return differ ? Kinship::kStrangers : Kinship::kSame;
}

}  // namespace heliostat
