#pragma once

#include "control/consensus/raft.h"
#include "control/controller/cluster/member_requests.h"
#include "control/controller/cluster/switch_quorum.h"

namespace heliostat {

// Has the leader replace a voter that makes no progress with a spare, which is any controller that is no
// member.
//
// A replica that has rebooted cannot vouch for its disk, and only a trusted majority can admit it again. So
// with one of three voters down, the reboot of another stops the controller until the first returns. Merely
// not counting the silent one would be worse: if it returned and another died, two sound replicas would have
// to refuse. A spare restores the margin, and the voter that returns is a spare in its turn.
class VoterUpkeep {
 public:
  VoterUpkeep(const ConsensusSettings& settings, const Boot& boot)
      : replace_after_(settings.replace_after),
        read_machines_(boot.replica_machines),
        read_settings_(boot.settings_in_file) {}

  // For a leader. It acts only while the switches accept it, as one that a forced resume gave up must take no
  // spare.
  void advance(Time now, const SwitchQuorum& quorum, const CommittedState& state, Proposer& proposer,
               Raft& raft);
  void describe(Time now, const Membership& members, ControllerStatus& status) const;
  [[nodiscard]] std::vector<std::string> present_machines() const { return read_machines_(); }

 private:
  void end_calls();
  // The controllers on the machine of that one, which is among them.
  [[nodiscard]] ReplicaSet beside(ReplicaId id) const;
  [[nodiscard]] bool may_replace(Raft::Swap swap, const Membership& members, const Keyring& keyring) const;
  [[nodiscard]] std::vector<Raft::Swap> possible_swaps(const Membership& members,
                                                       const Keyring& keyring) const;
  [[nodiscard]] std::string why_none_comes(Time now, const Membership& members) const;

  Duration replace_after_;
  std::function<std::vector<std::string>()> read_machines_;
  std::function<std::uint32_t()> read_settings_;
  std::vector<std::string> machines_;  // Current while a voter is overdue.

  // The rest is of the last term in which it led.
  Token term_;
  ReplicaSet overdue_;
  ReplicaSet called_;  // A call outlasts the spare's turn, which may be too short for its supervisor to see.
  ReplicaSet unlike_;  // Those of them that run with other settings.
  Time calling_since_ = kNever;
  std::array<Time, kMaxReplicas> called_at_;  // When its last turn began.
  std::optional<Raft::Swap> swap_;
  ReplicaSet replaced_;
  Time look_at_ = kLongAgo;
};

}  // namespace heliostat
