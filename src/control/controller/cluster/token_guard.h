// Decides when a switch's fencing token may raise the Raft term.
#pragma once

#include <map>

#include "control/consensus/raft.h"
#include "protocol/node.h"

namespace heliostat {

// A token above the leader's term usually means that there is a newer leader, and then the replicas will say
// so. Only if a majority still confirms this leader is the token from a term that they have lost, as when
// every disk was emptied, and then the term must pass it. That is rare, so each switch is believed once, and
// only so far: a faulty one can neither use up the terms nor keep deposing leaders. No switch can change the
// generation: only an operator does.
class TokenGuard {
 public:
  static constexpr std::uint64_t kLongestJump = 1 << 24;

  // Requires a leader, and a token above its term.
  void take(Raft& raft, SpineId spine, Token token, Outbox& out);
  void advance(Raft& raft);

 private:
  enum class Credit : std::uint8_t { kUnused, kUsed, kRefused };
  struct Claim {
    SpineId spine;
    Token token;
    Raft::Ticket ticket;
  };

  std::map<SpineId, Credit> credits_;
  std::optional<Claim> claim_;
};

}  // namespace heliostat
