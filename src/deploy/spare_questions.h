#pragma once

#include <map>

#include "protocol/node.h"

namespace heliostat {

// A client that asks, twice a second, whether a spare controller is needed.
//
// A leader that the switches accept has the last word. Without one, the latest list of voters counts. The
// logs that answer may all be old copies, and name a replica that an operator has removed since. So that list
// is believed only if half of the demand-aware switches have had their say in it, or the spare `was_called`.
//
// This share may have missed a move of the spare, so it runs only where the leader expects it. Without one,
// it starts only where half of the replicas that answer do.
class SpareQuestions final : public Node {
 public:
  static constexpr Duration kRound = 500ms;
  // Leaves time for a removed replica to store its removal, and for a spare to have another turn.
  static constexpr int kIdleRounds = 20;

  SpareQuestions(const Fabric& fabric, std::vector<NodeId> replicas, NodeId spare, std::string machine,
                 bool was_called);

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  Time tick(Time now, Outbox& out) override;

  // Of the last round: true if the spare has to be started, and false if it can be stopped.
  std::optional<bool> take_verdict() { return std::exchange(verdict_, std::nullopt); }
  // Whether a leader said so in the round of that verdict.
  [[nodiscard]] bool is_no_voter() const { return is_no_voter_; }
  // Whether the answers of the last round showed that it is not needed. Silence shows nothing.
  [[nodiscard]] bool was_removed() const { return was_removed_; }

 private:
  struct Answers {
    std::optional<ControllerStatus> best;
    std::map<NodeId, Origin> switches;
    bool spare_runs = false;
    int votes_for_here = 0;  // The replicas that expect the spare on this machine, less those that do not.
  };

  [[nodiscard]] bool has_leader() const { return answers_.best && answers_.best->leading; }
  [[nodiscard]] bool is_needed() const;
  [[nodiscard]] bool expects_elsewhere(const ControllerStatus& status) const;
  void judge();

  std::vector<NodeId> replicas_;
  std::vector<NodeId> switches_;
  ReplicaId spare_;
  std::string machine_;  // Where this share places it.
  bool was_called_;
  Answers answers_;  // In this round.
  int idle_rounds_ = 0;
  std::optional<bool> verdict_;
  bool is_no_voter_ = false;
  bool was_removed_ = false;
  Time ask_at_ = kLongAgo;
  Time judge_at_ = kNever;
};

}  // namespace heliostat
