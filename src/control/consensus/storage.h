// Decides what to write, and knows what is durable.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "base/disk.h"
#include "base/units.h"
#include "control/consensus/recovery.h"
#include "control/consensus/state_machine.h"

namespace heliostat {

// Two log files take turns: once a snapshot is durable, the entries after it start a new cycle in the spare
// file. So nothing is deleted, and syncs overwrite space that is already allocated. Each write is handed to
// the disk at once, which starts it as soon as the last sync has ended.
class Storage {
 public:
  // Each log file is created with room for `file_bytes`.
  Storage(const Recovered& recovered, const DiskImage& disk, std::size_t file_bytes, ClusterId cluster,
          FolderId folder);

  // Starts whatever writes can start.
  void flush(Time now, Token term, bool damaged, const RaftLog& log, std::vector<DiskOp>& out);
  // Notes in a file of its own how much of the log is durable, which takes one more sync. Without that,
  // damage to the last record looks like a write that a power cut tore.
  void seal(std::vector<DiskOp>& out);
  void done(Time now, std::uint64_t id);

  // Later records carry it.
  void name_log(LogId id) { log_id_ = id; }
  // Requires idle(). Copies the log and the snapshot aside, and goes on from `first_members` with neither.
  void start_over(Token term, const RaftLog& log, const Membership& first_members, std::vector<DiskOp>& out);
  // The log's entries after `index` have been dropped.
  void truncated_after(LogIndex index);
  // Requires one that is newer than snapshot().
  void save(FrozenSnapshot snapshot) { snapshot_ = std::move(snapshot); }

  [[nodiscard]] const FrozenSnapshot& snapshot() const { return snapshot_; }
  // It has been encoded already.
  [[nodiscard]] const FrozenSnapshot& durable_snapshot() const { return durable_snapshot_; }
  [[nodiscard]] bool snapshot_durable() const { return durable_snapshot_.last.index == snapshot_.last.index; }
  // Whether a boot from this disk would count it as damaged.
  [[nodiscard]] bool marked_damaged() const { return durable_.damaged; }
  // Whether a write has taken far longer than it should.
  [[nodiscard]] bool stalled(Time now) const;
  [[nodiscard]] ClusterId cluster() const { return cluster_; }
  [[nodiscard]] bool idle() const {
    return log_writes_.empty() && !snapshot_write_ && spare_write_ == 0 && seal_write_ == 0;
  }
  [[nodiscard]] LogId log_id() const { return log_id_; }
  [[nodiscard]] FolderId folder() const { return folder_; }
  [[nodiscard]] Token durable_term() const { return durable_.term; }
  [[nodiscard]] LogIndex durable_index() const { return durable_.through; }
  [[nodiscard]] LogIndex sealed_index() const { return sealed_; }

 private:
  // What the log file says, as of some write.
  struct Contents {
    Token term;
    LogIndex through = 0;
    bool damaged = false;
    std::size_t end = 0;  // Where the next record goes.
  };
  struct Write {
    std::uint64_t id = 0;
    Contents leaves;
    Time started_at;
    std::size_t bytes = 0;
  };

  [[nodiscard]] const Contents& written() const {
    return log_writes_.empty() ? durable_ : log_writes_.back().leaves;
  }
  [[nodiscard]] bool has_news(Token term, bool damaged, const RaftLog& log) const;
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] bool is_stretched(std::size_t file) const { return sizes_[file] > file_bytes_ * 3 / 2; }
  void write_log(Time now, Token term, bool damaged, const RaftLog& log, std::vector<DiskOp>& out);
  void write_background(Time now, Token term, std::vector<DiskOp>& out);

  std::size_t file_bytes_;
  ClusterId cluster_;
  FolderId folder_;
  LogId log_id_;
  std::array<std::size_t, 2> sizes_{};
  std::size_t file_;
  std::uint64_t cycle_;
  std::optional<LogIndex> cycle_base_;  // Empty until this boot has started a cycle.
  bool has_log_ = false;                // Whether a log write of this boot has finished.

  FrozenSnapshot snapshot_;
  FrozenSnapshot durable_snapshot_;
  FrozenSnapshot being_written_;  // While `snapshot_write_` is set.
  Contents durable_;
  std::deque<Write> log_writes_;
  std::optional<Write> snapshot_write_;
  std::uint64_t spare_write_ = 0;  // While the spare log file is being made.
  std::uint64_t seal_write_ = 0;   // While `sealing_` is being sealed.
  LogIndex sealing_ = 0;
  LogIndex sealed_ = 0;
  Seal durable_extent_;
  std::uint64_t last_id_ = 0;
  Time written_at_;
  Duration write_took_{};
};

}  // namespace heliostat
