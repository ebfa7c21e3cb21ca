#include "control/consensus/kinship.h"

#include <xxhash.h>

#include <algorithm>

#include "protocol/generation.h"

namespace heliostat {
namespace {

// An upgrade starts from the best log of all the voters. A better one of the earlier format is from another
// cluster, or from going back to the earlier release.
bool goes_past_upgrade(const Ancestry& log, const Ancestry& upgraded) {
  return upgraded.upgraded_after && log.upgraded_after.value_or(log.last) > *upgraded.upgraded_after;
}

// An operator who forces a resume gives up whatever came before. A log with no settled
// identity is from before `named` got its own, or from elsewhere.
bool prevails(const Ancestry& named, const Ancestry& other) {
  const std::pair later(named.resumed_at, generation_of(named.last.term));
  const std::pair earlier(other.resumed_at, generation_of(other.last.term));
  return named.settled &&
         (later > earlier || (later == earlier && !other.settled && !goes_past_upgrade(other, named)));
}

// A later leader holds every change of voters that has committed, unless replaced voters elected it.
bool went_on_after_replacement(const Ancestry& stale, const Ancestry& other) {
  return stale.last > other.last && lacks_change_of_voters(stale, other);
}

// `stale` was forced too, but earlier, and the resume that gave it up did not hear of its generation.
bool was_forced_unheard(const Ancestry& stale, const Ancestry& other) {
  return stale.resumed_at < other.resumed_at &&
         generation_of(stale.last.term) > generation_of(other.last.term);
}

// Only payloads differ between clusters. Their starts hold times and nonces.
std::optional<std::uint64_t> digest_at(const RaftLog& log, LogIndex index) {
  constexpr std::size_t kBytesHashed = 256;
  const auto* fragment = std::get_if<Fragment>(&log.at(index).content);
  if (fragment == nullptr) return std::nullopt;
  const std::string& bytes = fragment->bytes;
  return XXH3_64bits_withSeed(bytes.data(), std::min(bytes.size(), kBytesHashed), bytes.size());
}

// From the end backwards, ever further apart, so that a log which overlaps this one likely holds some.
std::vector<EntryDigest> sample(const RaftLog& log) {
  std::vector<EntryDigest> samples;
  LogIndex gap = 1;
  for (LogIndex index = log.last().index; index > log.base().index;) {
    const std::optional<std::uint64_t> digest = digest_at(log, index);
    if (digest) samples.push_back({log.position(index), *digest});
    const LogIndex left = index - log.base().index;
    if (digest) gap = std::clamp<LogIndex>(left / 2, 1, 2 * gap);
    index -= digest ? gap : 1;
  }
  return samples;
}

Kinship kinship_by_content(const RaftLog& log, const Ancestry& theirs) {
  bool overlaps = log.holds(theirs.last) || (theirs.base.index > 0 && log.holds(theirs.base));
  for (const auto& [position, digest] : theirs.samples) {
    if (position.index <= log.base().index || !log.holds(position)) continue;
    if (digest_at(log, position.index) != digest) return Kinship::kStrangers;
    overlaps = true;
  }
  const bool holds_nothing = theirs.samples.empty() && theirs.base.index == 0;
  return overlaps || holds_nothing || theirs.last > log.last() ? Kinship::kSame : Kinship::kUnproven;
}

Ancestry without_samples(const RaftLog& log, LogId settled, LogIndex commit) {
  if (log.last().index == 0) return {};
  const Membership& members = log.members();
  const bool known = settled != LogId();
  return {log.last(),
          known ? settled : members.log,
          known,
          members.upgraded_after,
          members.voter_changes,
          !members.former.empty(),
          members.resumed_at,
          members.resume,
          members.branches,
          commit >= members.branches.last().first.index ? commit : std::max(commit, log.last_proposal())};
}

// Whether `other` is so far behind that the branches which `log` lists cannot show what the two share.
bool is_out_of_sight(const Ancestry& log, const Ancestry& other) {
  const std::optional<Branch>& oldest = log.branches.newest_first.back();
  return oldest && oldest->first.index <= log.branches_committed && other.branches.lacks(*oldest);
}

// Generations and changes of voters order two histories first, as the switches go by those.
Kinship kinship_by_branches(const Ancestry& ours, const Ancestry& theirs) {
  if (generation_of(ours.last.term) != generation_of(theirs.last.term) ||
      lacks_change_of_voters(ours, theirs) || lacks_change_of_voters(theirs, ours))
    return Kinship::kSame;
  const auto may_be_later = [](const Ancestry& log, const Ancestry& other) {
    return has_branched_from(log, other) || (is_out_of_sight(other, log) && log.branches.last() != Branch());
  };
  if (may_be_later(ours, theirs)) return may_be_later(theirs, ours) ? Kinship::kForked : Kinship::kPrevails;
  return may_be_later(theirs, ours) ? Kinship::kGivesWay : Kinship::kSame;
}

}  // namespace

bool lacks_change_of_voters(const Ancestry& stale, const Ancestry& other) {
  return stale.log == other.log && generation_of(stale.last.term) == generation_of(other.last.term) &&
         other.voter_changes > stale.voter_changes + (other.voters_changing ? 1 : 0);
}

LogIndex fork_between(const Ancestry& one, const Ancestry& other) {
  if (one.branches == other.branches) return kMostCount;
  if (is_out_of_sight(one, other) || is_out_of_sight(other, one)) return 1;
  return std::min(one.branches.first_lacked_by(other.branches), other.branches.first_lacked_by(one.branches));
}

bool has_branched_from(const Ancestry& log, const Ancestry& other) {
  return other.last.index >= fork_between(log, other) &&
         log.branches.first_lacked_by(other.branches) <= log.branches_committed;
}

bool shows_as_start(const Ancestry& witness, const Ancestry& earlier, const Ancestry& later) {
  const auto leads_on_to_later = [&](const std::optional<Branch>& branch) {
    return branch && earlier.branches.lacks(*branch) &&
           std::ranges::count(later.branches.newest_first, branch) > 0;
  };
  return earlier.last.index < fork_between(witness, earlier) &&
         std::ranges::any_of(witness.branches.newest_first, leads_on_to_later);
}

Ancestry ancestry_of(const RaftLog& log, LogId settled, LogIndex commit) {
  Ancestry ancestry = without_samples(log, settled, commit);
  if (!ancestry.settled) {
    ancestry.base = log.base();
    ancestry.samples = sample(log);
  }
  return ancestry;
}

Kinship kinship(const RaftLog& log, LogId settled, const Ancestry& theirs, LogIndex commit) {
  const Ancestry ours = without_samples(log, settled, commit);
  if (ours.last.index == 0 || theirs.last.index == 0) return Kinship::kSame;
  if (ours.log != LogId() && ours.log == theirs.log) {
    if (was_forced_unheard(theirs, ours)) return Kinship::kPrevails;
    // With more resumes behind it, ours may be the later after all, and the date that of a wrong clock.
    if (was_forced_unheard(ours, theirs) && are_rivals(ours.last.term, theirs.last.term))
      return Kinship::kGivesWay;
    if (went_on_after_replacement(ours, theirs)) return Kinship::kGivesWay;
    return went_on_after_replacement(theirs, ours) ? Kinship::kPrevails : kinship_by_branches(ours, theirs);
  }
  if (prevails(ours, theirs)) return Kinship::kPrevails;
  if (prevails(theirs, ours)) return Kinship::kGivesWay;
  const bool differ =
      ours.settled || theirs.settled || goes_past_upgrade(ours, theirs) || goes_past_upgrade(theirs, ours);
  return differ ? Kinship::kStrangers : kinship_by_content(log, theirs);
}

}  // namespace heliostat
