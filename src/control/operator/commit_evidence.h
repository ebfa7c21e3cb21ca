#pragma once

#include <map>

#include "protocol/node.h"

namespace heliostat {

// Decides whether a request has committed when no leader says so.
//
// A replica may remember it, but cannot know that a forced resume has given up its log. The demand-aware
// switches can. So its word counts only if as many of them still obey that log as a leader would need.
class CommitEvidence {
 public:
  // A replica's answer to a ShowStatus about the request.
  void take_status(const OperatorReply& reply);
  void take_record(NodeId spine, const Record& record);
  // Answers to any other `asked_at` than the last do not count.
  void ask_switches(Time asked_at, Outbox& out);

  // Whether any replica has remembered it, in whatever log.
  [[nodiscard]] bool remembered() const { return !memories_.empty(); }
  [[nodiscard]] bool proven() const;

 private:
  struct LogName {
    Token term;
    Origin origin;
    bool left_behind = false;  // Its replica has heard of a later generation.
  };

  std::map<ReplicaId, LogName> memories_;
  std::vector<SpineId> witnesses_;
  std::map<NodeId, LogName> obeyed_;  // By switch.
  std::optional<Time> asked_at_;
  Time last_resume_;  // Of any replica's log.
};

}  // namespace heliostat
