#pragma once

#include <optional>

#include "protocol/node.h"

namespace heliostat {

// Hands a schedule to whichever replica leads, and follows it until the switches hold its last step.
// Every attempt bears the same id, so the schedule takes effect once.
class ScheduleSender {
 public:
  // The schedule begins at `start`. `replicas` are in order.
  ScheduleSender(Schedule schedule, Time start, std::vector<NodeId> replicas, std::optional<NodeId> leader,
                 bool pause_planning = true);

  // How long before its start a live cluster should get a schedule, so as to have committed it by then.
  static Duration lead_time(const Schedule& schedule);

  Time tick(Time now, Outbox& out);
  void receive(Time now, const OperatorReply& reply);

  [[nodiscard]] Time last_step_at() const;
  [[nodiscard]] std::optional<Time> committed_at() const { return committed_at_; }
  [[nodiscard]] std::optional<Time> ended_at() const { return ended_at_; }
  // Whether a later request, such as a drain, ended it before the switches held its last step.
  [[nodiscard]] bool undone() const { return undone_; }
  // Set if the schedule is invalid, or has long been refused.
  [[nodiscard]] const std::optional<Error>& failure() const { return failure_; }

 private:
  Schedule schedule_;
  bool pause_planning_;
  Time start_;
  std::vector<NodeId> replicas_;
  Duration patience_;
  RequestId id_;
  ReplicaId asking_;
  bool awaiting_reply_ = false;
  Time next_attempt_ = Time::min();
  std::optional<Time> committed_at_;
  std::optional<Time> ended_at_;
  bool undone_ = false;
  std::string refusal_ = "no leader answered";
  std::optional<Error> failure_;
};

std::unexpected<Error> schedule_rejected(const std::string& why);

}  // namespace heliostat
