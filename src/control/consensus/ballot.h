// The count of one election or pre-vote.
#pragma once

#include <array>
#include <map>
#include <string>

#include "protocol/raft_messages.h"

namespace heliostat {

using Incarnations = std::array<Incarnation, kMaxReplicas>;

// A trusted candidate wins with a majority of trusted voters. Any candidate wins with all the voters: then
// the log of every replica has been compared with its own, so one sound disk among those that acknowledged an
// entry is enough to keep it. That is no longer sure if most are empty, and they may have been replaced long
// ago, so then an operator must give leave. During a change of voters, both rules cover the former voters
// too.
class Ballot {
 public:
  struct Vote {
    Verdict verdict = Verdict::kGranted;
    Standing standing = Standing::kRestarted;
    Incarnation voter;
    Override operator_override;
    Time at;
    bool bars_founding = false;
  };

  // If `objection` is not empty, it says why a unanimous election needs an operator's leave.
  Ballot(Membership members, Standing candidate, std::string objection)
      : members_(members), candidate_(candidate), objection_(std::move(objection)) {}

  void disregard_overrides() { heeds_overrides_ = false; }
  // Whether the voters may all be empty, as those of a new cluster are. Any of them can still bar that.
  void allow_founding(bool allowed) { founding_ = allowed; }
  void record(ReplicaId from, const Vote& vote) { votes_[from] = vote; }
  // Its answer does not count. Any other that it gives, earlier or later, does.
  void rule_out(ReplicaId voter) { votes_.try_emplace(voter, Vote{.verdict = Verdict::kTermTaken}); }
  void forget_before(Time time);

  [[nodiscard]] bool won() const { return won_by_majority() || won_unanimously(); }
  [[nodiscard]] bool won_by_majority() const;
  // Whether it cannot be won, whatever those say who have yet to answer.
  [[nodiscard]] bool lost() const;
  // Whether a win rests on an operator's leave, and so must start a generation.
  [[nodiscard]] bool forced() const { return !won_by_majority() && all_overrides().given; }
  // The incarnation of each voter that granted its vote, and 0 for the rest.
  [[nodiscard]] Incarnations backers() const;
  // The winner's first entry. After a unanimous election it starts `branch`, drops any voters that the winner
  // had to do without, and gives a new lineage to those that have no memo.
  [[nodiscard]] Membership members_after(Branch branch) const;
  // Why it has not been won, and what would help.
  [[nodiscard]] std::string explain() const;

 private:
  template <class Test>
  [[nodiscard]] ReplicaSet voters_where(Test test) const;
  [[nodiscard]] ReplicaSet granted() const;
  [[nodiscard]] ReplicaSet with(Standing standing) const;
  [[nodiscard]] Override all_overrides() const;
  [[nodiscard]] bool too_damaged() const;
  [[nodiscard]] ReplicaSet without_data() const;
  [[nodiscard]] bool too_empty() const;
  [[nodiscard]] bool won_unanimously() const;
  [[nodiscard]] std::string remedy_for_silent(ReplicaSet silent) const;

  Membership members_;
  Standing candidate_;
  std::string objection_;
  bool heeds_overrides_ = true;
  bool founding_ = false;
  std::map<ReplicaId, Vote> votes_;
};

// Such as "replica 3" or "replicas 0, 2".
std::string name_replicas(ReplicaSet set);

}  // namespace heliostat
