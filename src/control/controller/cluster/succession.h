// Moves the lead to a replica whose links are clearly better, or that stalls much less.
#pragma once

#include <map>

#include "control/consensus/raft.h"
#include "control/controller/cluster/link_gauge.h"
#include "control/controller/cluster/own_stalls.h"

namespace heliostat {

// A leader cannot tell a slow or dead node from a bad link of its own. So it times its links, and while any
// is late it has every voter do the same. The rule: it hands over to a voter whose worst of the last second
// is clearly better than what the leader has now: it reaches more nodes, or much sooner, or loses fewer
// packets. Losses show in the kernels' counts, and, if something on the way makes up for them, as stragglers.
//
// The lead belongs with the replica that loses its processor least. A leader hands over to a voter on another
// machine once it has lost half as much again, and the price of a hand-over besides. That price rises with
// each leader that goes while it stalls, so where all replicas have spells, the lead comes to rest. Whatever
// the reason for a change, the calmest voter that will do is chosen, and the calmest stand first in
// elections.
//
// A node that is itself slow or down is so for every replica, and moves nothing. A replica that has given up
// the lead takes its bad figures with it, so two never alternate. Only liveness rests on any of this, as a
// leader may step down at any time.
class Succession {
 public:
  Succession(const Site& site, ReplicaId self, const Boot& boot);

  // For every replica, at the start of each tick. Returns when to call it next.
  Time note_turn(Time now) { return stalls_.note_turn(now); }
  // For every replica. A leader may hand over.
  void take(Time now, NodeId from, const Echo& echo, Raft& raft, Outbox& out);
  // Only for a leader. Returns when to call it next.
  Time advance(Time now, const Raft& raft, Outbox& out);

  // What the links add to a retarget, as last measured.
  [[nodiscard]] Duration delay() const { return own_.delay; }
  // The same, if it has been too much for a while, which means that no voter is better placed.
  [[nodiscard]] std::optional<Duration> lasting_delay(Time now) const;
  [[nodiscard]] Duration distance_to_switches() const { return distance_; }

 private:
  // A figure for which the last leader left. It stands until this one has done twice as well for a second.
  template <typename Figure>
  struct Inherited {
    Figure figure{};
    Time did_no_better_at;

    void compare(Time now, Figure own);
  };

  // For one sign of losses: by how many percent this leader was worse than each voter, summed over rounds.
  struct LossEvidence {
    Inherited<int> inherited;
    std::map<ReplicaId, int> sums;

    // Returns whether the sum is now a proof.
    bool add(ReplicaId rival, int own_percent, int rivals_percent);
  };

  // A voter's last answer.
  struct Heard {
    Time at;
    Reach reach;
  };

  void follow_terms(Time now, const Raft& raft);
  [[nodiscard]] Duration price(Time now) const;
  [[nodiscard]] ReplicaSet calmer_voters(Time now) const;
  [[nodiscard]] ReplicaId calmest_like(Time now, ReplicaId rival, const Raft& raft) const;
  [[nodiscard]] bool shares_machine_with(ReplicaId id) const;
  void take_office(Time now, Token term);
  void judge_round(Time now);
  void try_links_for_leader(Time now, const Raft& raft, Outbox& out);
  void note(Time now, Reach reach);
  [[nodiscard]] std::optional<Reach> worst() const;
  // For how long the rival must stay so much better. Empty if it is not better.
  [[nodiscard]] std::optional<Duration> proof_needed(Reach own, Reach rival) const;
  bool proves_less_lossy(ReplicaId id, Reach own, Reach rival);
  [[nodiscard]] bool stalls_much_less(Time now, ReplicaId id, Reach own, Reach rival) const;
  [[nodiscard]] bool is_slower(Duration one, Duration other) const;
  void weigh(Time now, ReplicaId rival, const Echo& answer, Raft& raft);

  ReplicaId self_;
  std::function<std::vector<std::string>()> machines_;  // As in Boot.
  std::size_t switches_;
  Duration round_;      // While some link has lately turned late.
  Duration margin_;     // A smaller gain is noise.
  Duration tolerance_;  // An answer that is later than that may have been sent twice.
  Duration too_slow_;   // For lasting_delay().
  LinkGauge gauge_;
  OwnStalls stalls_;
  std::deque<std::pair<Time, Reach>> recent_;  // Its own, of the last second.
  Time leader_asked_at_ = kLongAgo;
  Reach leaders_reach_;  // In that question.
  std::map<ReplicaId, Heard> voters_;
  Token seen_term_;
  bool leader_stalls_ = false;  // The leader of that term, when it last said.
  Duration raised_price_{};
  Time price_raised_at_;

  // The rest is for a leader.
  Token term_;
  Reach own_;
  bool judged_ = false;  // The last round.
  Time compare_until_ = kLongAgo;
  Time hurry_until_ = kLongAgo;
  std::deque<std::pair<Time, Reach>> asked_;  // Its own, when it asked each of the last questions.
  std::map<ReplicaId, Time> better_since_;
  LossEvidence straggling_;
  LossEvidence resending_;
  Inherited<Duration> inherited_delay_;
  Inherited<Duration> inherited_stalls_;
  Time took_office_at_;
  Duration stalls_as_follower_{};
  Time stays_until_ = kLongAgo;
  Time slow_since_ = kNever;
  Duration distance_{};
  Duration write_cycle_{};
  Duration own_lag_{};  // How late its turns have lately been, which delays answers as a link would.
};

}  // namespace heliostat
