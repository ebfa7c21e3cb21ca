#include "protocol/generation.h"

namespace heliostat {

bool Origin::has_replaced(const Origin& other) const { return resumed_at > other.resumed_at; }

bool Origin::rules_out(Token held, const Origin& other, Token token) const {
  // A clock may be wrong, so the switch stays with the first of two rivals. The other must be forced again.
  if (has_replaced(other) || (log == other.log && are_rivals(held, token))) return true;
  return generation_of(token) == generation_of(held) && log != LogId() &&
         (log != other.log || voter_changes > other.voter_changes);
}

}  // namespace heliostat
