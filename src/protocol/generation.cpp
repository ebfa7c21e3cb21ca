#include "protocol/generation.h"

namespace heliostat {

Origin Origin::of(const Membership& members) {
  return {members.log,    members.voter_changes, members.resumed_at,
          members.voters, members.resume,        members.branches.last()};
}

bool Origin::has_replaced(const Origin& other) const { return resumed_at > other.resumed_at; }

bool Origin::rules_out(Token held, const Origin& other, Token token) const {
  if (generation_of(token) == generation_of(held))
    return log != LogId() && (log != other.log || voter_changes > other.voter_changes);
  // Of two resumes that knew nothing of each other, the switch stays with the first. The other must be forced
  // again.
  if (other.resume.lists_any()) return other.resume.missed(generation_of(held));
  return has_replaced(other) || (log == other.log && are_rivals(held, token));
}

bool Origin::has_superseded(Token held, const Origin& other, Token token) const {
  if (generation_of(token) == generation_of(held))
    return log == other.log && voter_changes > other.voter_changes;
  return held > token && resumed_at != Time() && !resume.pending && resume.knows_of(generation_of(token));
}

}  // namespace heliostat
