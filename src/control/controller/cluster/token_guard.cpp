#include "control/controller/cluster/token_guard.h"

namespace heliostat {

void TokenGuard::take(Raft& raft, SpineId spine, Token token, Outbox& out) {
  if (generation_of(token) != generation_of(raft.term())) return;
  Credit& credit = credits_[spine];
  if (credit == Credit::kUnused && token.value - raft.term().value <= kLongestJump) {
    if (!claim_) claim_ = {spine, token, raft.request_confirmation()};
  } else if (std::exchange(credit, Credit::kRefused) != Credit::kRefused) {
    out.notes.push_back(fmt::format(
        "switch {} claims token {} in term {}, and is not believed; if it stays out of service, restart it",
        spine, term_count(token), term_count(raft.term())));
  }
}

void TokenGuard::advance(Raft& raft) {
  if (claim_ && raft.confirmed(claim_->ticket)) {
    credits_[claim_->spine] = Credit::kUsed;
    raft.observe_term(claim_->token);
  }
  if (!raft.leading()) claim_.reset();
}

}  // namespace heliostat
