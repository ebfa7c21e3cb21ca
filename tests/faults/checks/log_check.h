#pragma once

#include <functional>
#include <map>
#include <set>

#include "faults/checks/history.h"
#include "faults/coverage.h"
#include "faults/witness.h"

namespace heliostat::faults {

// Promise 2, for the replicas: whatever anyone treats as committed is on the disks of a majority, and no
// later leader lacks it. It rebuilds every leader's log from the messages and the disk writes, and passes
// what commits to the history.
class LogCheck : public Witness {
 public:
  LogCheck(std::size_t replicas, History& history, Coverage& coverage);

  void booted(Time now, Life life, const DiskImage& disk) override;
  void synced(NodeId node, const DiskOp& op) override;
  void sent(Time now, Life from, NodeId to, const Message& message) override;

  [[nodiscard]] const Membership& members() const { return members_; }
  [[nodiscard]] LogIndex committed() const { return committed_.size(); }
  [[nodiscard]] bool has_stored(ReplicaId replica, LogIndex committed_index) const;
  // Also what a majority has acknowledged, which its leader may not know yet.
  [[nodiscard]] bool has_all_that_committed(ReplicaId replica) const;
  // Of the highest term. It may have died since.
  [[nodiscard]] std::optional<NodeId> latest_leader() const;

 private:
  struct Entry {
    LogEntry entry;
    Token previous_term;
  };
  struct Committed {
    Token term;
    Token known_in;  // Every leader from this term on must hold it.
  };
  struct Reign {
    Life leader;
    LogPosition tip;
    std::map<ReplicaId, LogIndex> stored;  // As acknowledged, or for the leader as synced.
    bool was_alone = false;
  };
  struct Replaced {
    ReplicaSet voters;
    LogPosition by;
  };
  // All that a disk has held since its replica booted.
  struct Stored {
    std::set<LogPosition> entries;
    LogIndex snapshot = 0;

    [[nodiscard]] bool has(LogPosition position) const {
      return position.index <= snapshot || entries.contains(position);
    }
  };

  void learn(ReplicaId replica, std::string_view file);
  // A sole voter leads without a word to anyone, so its log is taken from its writes.
  void follow_sole_voter(Life writer, std::string_view bytes);
  Reign& reign_of(Life leader, const RaftMessage& message);
  void appended(Life leader, const RaftMessage& message, const Append& append);
  // Every copy of an entry, sent or stored, must be the same. Returns whether this is the first.
  bool note_entry(LogPosition position, const LogEntry& entry, Token previous_term);
  void acknowledged(ReplicaId replica, Token term, LogIndex stored);
  void require_forgot_nothing(ReplicaId replica) const;
  void require_committed(Life replica, Epoch epoch, std::string_view deed);
  void require_keeps_committed(Token term, LogPosition position) const;
  // The uncommitted end of a leader's log, as far back as it is known, in rising order.
  [[nodiscard]] std::vector<LogPosition> tail(Token term) const;
  [[nodiscard]] bool on_a_majority(LogPosition position, const Membership& members) const;
  // Commits entries of the leader's log until `done`. Returns false if they lack a majority before that.
  bool commit_until(Token term, const std::function<bool()>& done);
  void commit(LogPosition position, Token known_in);
  // However a minority loses its disks, each earlier set of voters keeps one that knows it has been replaced.
  void require_no_way_back() const;

  History& history_;
  Coverage& coverage_;
  Membership members_;
  std::vector<Replaced> replaced_;
  std::map<LogPosition, Entry> entries_;
  std::vector<Committed> committed_;
  std::map<Token, Reign> reigns_;
  std::map<NodeId, Life> lives_;
  std::set<Life> has_spoken_;
  std::map<Life, Token> last_led_;
  std::map<Life, Standing> stood_as_;  // In its last campaign.
  std::map<ReplicaId, Stored> stored_;
  std::map<ReplicaId, LogIndex> furthest_snapshot_;  // On any disk that the replica has had.
  LogIndex highest_index_ = 0;
  std::multimap<LogIndex, RequestId> drains_done_;  // By where their leader's log then ended.
  Token payload_term_;
  std::string payload_;  // The committed pieces of an unfinished one.
};

}  // namespace heliostat::faults
