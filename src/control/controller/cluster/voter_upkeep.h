#pragma once

#include "control/consensus/raft.h"
#include "control/controller/cluster/member_requests.h"
#include "control/controller/cluster/switch_quorum.h"

namespace heliostat {

// Has the leader replace a voter that stays silent with a spare, which is any controller that is no member.
//
// A replica that has rebooted cannot vouch for its disk, and only a trusted majority can admit it again. So
// with one of three voters down, the reboot of another stops the controller until the first returns. Merely
// not counting the silent one would be worse: if it returned and another died, two sound replicas would have
// to refuse. A spare restores the margin, and the voter that returns is a spare in its turn.
class VoterUpkeep {
 public:
  // `machines` has that of each controller, and outlives this.
  VoterUpkeep(const ConsensusSettings& settings, ReplicaId self, std::span<const std::string> machines,
              Time now);

  // A follower hears only its leader. So it asks the other voters now and then, or each new leader would
  // count their silence afresh.
  void follow(Time now, const Raft& raft, Outbox& out);
  void heard(Time now, NodeId from);

  // For a leader. It acts only while the switches accept it, as one that a forced resume gave up must take no
  // spare.
  void advance(Time now, const SwitchQuorum& quorum, const CommittedState& state, Proposer& proposer,
               Raft& raft);
  void describe(ControllerStatus& status) const;

 private:
  void take_office(Time now, Token term);
  [[nodiscard]] bool may_replace(Raft::Swap swap, const Membership& members, const Keyring& keyring) const;
  [[nodiscard]] std::vector<Raft::Swap> possible_swaps(Time now, const Membership& members,
                                                       const Keyring& keyring) const;

  Duration replace_after_;
  ReplicaId self_;
  std::span<const std::string> machines_;
  std::array<Time, kMaxReplicas> heard_at_;  // Or when the replica became a voter, or this one started.
  Time ask_at_ = kLongAgo;

  // The rest is of the last term in which it led.
  Token term_;
  std::array<Time, kMaxReplicas> called_at_;
  std::optional<Raft::Swap> swap_;
  ReplicaSet replaced_;
  Time look_at_ = kLongAgo;
};

}  // namespace heliostat
