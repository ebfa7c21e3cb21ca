// Decides whether empty replicas may found a log by themselves.
#pragma once

#include <map>

#include "control/consensus/raft.h"
#include "protocol/node.h"

namespace heliostat {

// Empty disks look the same in a new cluster, in one that has lost them, and in replicas that are about to be
// added to one. So a founding needs two more things: every voter's cluster folder must still be marked as
// new, and every demand-aware switch must have just said that it has never had a leader.
//
// A mark must not outlast the founding, so a replica takes its own away. One that cannot needs the leave of a
// command, whose folder has a mark that can go, or whose operator says that the cluster is new.
class Founding {
 public:
  Founding(const Fabric& fabric, const Boot& boot);

  void take(Time now, SpineId spine, const Record& record);
  void give_leave(Time now);
  // Asks the switches while that can matter, and tells `raft` what they say. Keeps the share informed,
  // and logs what a new cluster waits for.
  void advance(Time now, Raft& raft, Outbox& out);
  // What a new cluster waits for. Empty if nothing, or if the cluster is not new.
  [[nodiscard]] std::string why_waiting(Time now) const;
  [[nodiscard]] MemberChanges member_changes() const { return member_changes_; }

 private:
  [[nodiscard]] std::vector<SpineId> silent(Time now) const;

  bool seems_new_;
  bool knows_of_log_ = false;
  std::function<void()> unmark_;
  MemberChanges member_changes_;
  std::function<void(ReplicaSet)> note_members_;
  ReplicaSet noted_;
  Time leave_until_;
  Duration ask_every_;
  Time ask_at_;
  Time explain_at_;
  std::map<SpineId, Time> heard_at_;
};

}  // namespace heliostat
