// Watches a whole cluster from outside, and remembers the first breach of safety.
#pragma once

#include <map>
#include <string>

#include "control/consensus/raft.h"

namespace heliostat {

class Referee {
 public:
  // Election safety: a term has one leader.
  void saw_leader(Token term, Incarnation leader);
  // Log matching: an index and term name one entry, with one predecessor.
  void saw_append(const Append& append);
  // State machine safety: all replicas apply the same history. Since a digest covers all that came before, a
  // lost commit shows at the next entry that is applied.
  void saw_applied(LogPosition position, std::uint64_t digest_before, std::uint64_t digest);
  // After a forced resume that holds within each generation. The entry was applied in its own term.
  void saw_committed(Generation generation, std::uint64_t digest);
  void require(bool holds, std::string_view otherwise);

  [[nodiscard]] const std::string& breach() const { return breach_; }
  [[nodiscard]] std::size_t commits() const { return digests_.size(); }
  [[nodiscard]] std::size_t elections() const { return leaders_.size(); }
  [[nodiscard]] std::uint64_t newest_digest() const {
    return digests_.empty() ? 0 : digests_.rbegin()->second;
  }
  [[nodiscard]] Token newest_committed_term() const { return newest_committed_term_; }

 private:
  [[nodiscard]] bool descends(std::uint64_t digest, std::uint64_t from) const;

  bool forced_ = false;
  std::map<std::uint64_t, std::uint64_t> parents_;  // Of digests.
  std::map<Generation, std::uint64_t> tips_;
  std::map<Token, Incarnation> leaders_;
  std::map<LogPosition, std::pair<Token, LogEntry>> entries_;
  std::map<LogIndex, std::uint64_t> digests_;
  Token newest_committed_term_;
  std::string breach_;
};

// A state machine whose state is a digest of all that it has applied.
class History : public StateMachine {
 public:
  explicit History(Referee& referee) : referee_(referee) {}

  Result<> apply(LogPosition position, std::string_view payload) override;
  [[nodiscard]] FrozenState snapshot() const override {
    return FrozenState::of(std::to_string(digest) + std::string(padding, ' '));
  }
  [[nodiscard]] std::size_t snapshot_bytes() const override { return claimed_bytes; }
  Result<> restore(std::string_view snapshot) override;

  std::uint64_t digest = 0;
  std::vector<std::string> payloads;  // Since the boot or the last restore.
  std::size_t restores = 0;
  std::size_t claimed_bytes = 0;
  std::size_t padding = 0;  // Of its snapshots. A restore sets it.
  Token term;               // The replica's.

 private:
  Referee& referee_;
};

}  // namespace heliostat
