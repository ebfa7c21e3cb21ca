// Decides what to write, and knows what is durable.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/disk.h"
#include "base/units.h"
#include "control/consensus/recovery.h"

namespace heliostat {

// Two log files take turns: once a snapshot is durable, the entries after it start a new cycle in the
// spare file. So nothing is deleted, and syncs overwrite space that is already allocated. One log write is in
// flight at a time, and the next carries all that came meanwhile.
class Storage {
 public:
  // Each log file is created with room for `file_bytes`.
  Storage(const Recovered& recovered, const DiskImage& disk, std::size_t file_bytes, ClusterId cluster,
          FolderId folder);

  // Starts whatever writes can start.
  void flush(Time now, Token term, bool damaged, const RaftLog& log, std::vector<DiskOp>& out);
  void done(Time now, std::uint64_t id);

  // The log's entries after `index` have been dropped.
  void truncated_after(LogIndex index);
  // Requires one that is newer than snapshot().
  void save(Snapshot snapshot);

  [[nodiscard]] const Snapshot& snapshot() const { return snapshot_; }
  [[nodiscard]] bool snapshot_durable() const { return durable_snapshot_ == snapshot_.last.index; }
  // Whether a boot from this disk would count it as damaged.
  [[nodiscard]] bool marked_damaged() const { return marked_damaged_; }
  // Whether a write has taken far longer than it should.
  [[nodiscard]] bool stalled(Time now) const;
  [[nodiscard]] FolderId folder() const { return folder_; }
  [[nodiscard]] Token durable_term() const { return durable_term_; }
  [[nodiscard]] LogIndex durable_index() const { return durable_index_; }

 private:
  struct Write {
    std::uint64_t id = 0;
    Token term;
    LogIndex through = 0;
    bool damaged = false;
    Time started_at;
    std::size_t bytes = 0;
  };

  [[nodiscard]] bool has_news(Token term, bool damaged, const RaftLog& log) const;
  void write_log(Time now, Token term, bool damaged, const RaftLog& log, std::vector<DiskOp>& out);
  void write_background(Time now, Token term, std::vector<DiskOp>& out);

  std::size_t file_bytes_;
  ClusterId cluster_;
  FolderId folder_;
  std::array<std::size_t, 2> sizes_{};
  std::size_t file_;
  std::size_t offset_ = 0;
  std::uint64_t cycle_;
  std::optional<LogIndex> cycle_base_;  // Empty until this boot has started a cycle.
  bool has_log_ = false;                // Whether a log write of this boot has finished.
  bool marked_damaged_;

  Snapshot snapshot_;
  LogIndex durable_snapshot_;
  Token durable_term_;
  LogIndex durable_index_;
  std::optional<Write> log_write_;
  std::optional<Write> snapshot_write_;
  std::uint64_t last_id_ = 0;
  Time written_at_;
  Duration write_took_{};
};

}  // namespace heliostat
