// The count of one election or pre-vote.
#pragma once

#include <array>
#include <map>
#include <string>

#include "consensus/messages.h"

namespace heliostat {

using Incarnations = std::array<Incarnation, kMaxReplicas>;

// A trusted candidate wins with a majority of trusted voters. Any candidate wins with all the voters: then
// the log of every replica has been compared with its own, so one sound disk among those that acknowledged an
// entry is enough to keep it. During a change of voters, both rules cover the former voters too.
//
// All of those voters may have been left behind by a larger membership, which is among the controllers that
// the cluster file has in service. So a unanimous election also limits how many of these outsiders hold out.
class Ballot {
 public:
  struct Vote {
    Verdict verdict = Verdict::kGranted;
    Standing standing = Standing::kRestarted;
    Incarnation voter;
    Waiver waiver;
    Time at;
    ReplicaSet in_service;
  };

  // The votes may name more outsiders than those known at the start.
  Ballot(Membership members, Standing candidate, ReplicaSet outsiders = {})
      : members_(members), candidate_(candidate), known_outsiders_(outsiders) {}

  void record(ReplicaId from, const Vote& vote) { votes_[from] = vote; }
  void forget_before(Time time);

  [[nodiscard]] bool won() const { return won_by_majority() || won_unanimously(); }
  [[nodiscard]] bool won_by_majority() const;
  // The controllers in service beyond the electorate.
  [[nodiscard]] ReplicaSet outsiders() const;
  // The electorate, and the outsiders if there are enough of them to matter.
  [[nodiscard]] ReplicaSet audience() const;
  // The incarnation of each voter that granted its vote, and 0 for the rest.
  [[nodiscard]] Incarnations backers() const;
  // The membership for the winner to start with: without any voters that it had to do without.
  [[nodiscard]] Membership members_after() const;
  // Why it has not been won, and what would help.
  [[nodiscard]] std::string explain() const;

 private:
  template <class Test>
  [[nodiscard]] ReplicaSet anyone_where(Test test) const;
  template <class Test>
  [[nodiscard]] ReplicaSet voters_where(Test test) const {
    return anyone_where(test) & members_.electorate();
  }
  [[nodiscard]] ReplicaSet granted() const;
  [[nodiscard]] ReplicaSet with(Standing standing) const;
  [[nodiscard]] Waiver waiver() const;
  [[nodiscard]] bool too_damaged() const;
  [[nodiscard]] bool won_unanimously() const;
  // The outsiders that have not granted their vote, if they are too many. Otherwise none.
  [[nodiscard]] ReplicaSet blocking_outsiders() const;
  [[nodiscard]] std::string explain_outsiders(ReplicaSet blocking) const;
  [[nodiscard]] std::string remedy_for_silent(ReplicaSet silent) const;
  [[nodiscard]] std::string force_command(ReplicaSet silent) const;

  Membership members_;
  Standing candidate_;
  ReplicaSet known_outsiders_;
  std::map<ReplicaId, Vote> votes_;
};

// How many outsiders may hold out against a unanimous election among this many voters.
std::size_t most_holdouts(std::size_t voters);

// Such as "replica 3" or "replicas 0, 2".
std::string name_replicas(ReplicaSet set);

}  // namespace heliostat
