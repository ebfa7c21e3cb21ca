// What a replica's share remembers of the members, for the day when every data folder is lost.
//
// One of the first voters, at least, stores the first change of members. So if all of their shares have
// recorded none, no spare has a log that a forced resume could lose.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "protocol/membership.h"
#include "runtime/cluster/cluster.h"

namespace heliostat {

// Belongs to one thread. It writes on another, since a disk may hang, and again if a copy deletes its files.
class VoterRecord {
 public:
  VoterRecord(const Cluster& cluster, ClusterId id);

  // kUnknown from a share that may have missed a change: a new one, a copy, or one that is read-only.
  [[nodiscard]] MemberChanges read() const;
  // Takes the members of the replica's log, whenever they change.
  void note(ReplicaSet members);

 private:
  [[nodiscard]] Result<std::string> proof() const;
  [[nodiscard]] Result<> write(MemberChanges known) const;
  void keep_written(const std::stop_token& stop);

  std::filesystem::path folder_;
  std::filesystem::path unchanged_file_;
  std::filesystem::path changed_file_;
  std::size_t first_voters_;
  std::mutex mutex_;
  std::condition_variable_any news_;
  MemberChanges known_ = MemberChanges::kUnknown;
  std::jthread writer_;
};

}  // namespace heliostat
