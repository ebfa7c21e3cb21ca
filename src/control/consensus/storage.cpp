#include "control/consensus/storage.h"

#include <algorithm>

#include "control/consensus/disk_format.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostNewBytesPerWrite = 4 << 20;
constexpr std::size_t kMostWritesInFlight = 16;  // Behind these, entries gather into one.
constexpr std::size_t kShrinkAboveTimes = 4;     // A file that a huge entry has stretched is made anew.

// An idle log is written this often, so that a disk which hangs is known before anything depends on it.
constexpr Duration kProbePeriod = 1s;
// A write may take this long, plus its time at 10 MB/s, plus a few times as long as the last one took.
constexpr Duration kLeastStall = 1s;
constexpr Duration kStallPerByte = 100ns;
constexpr int kStallTimesLast = 3;

}  // namespace

Storage::Storage(const Recovered& recovered, const DiskImage& disk, std::size_t file_bytes, ClusterId cluster,
                 FolderId folder)
    : file_bytes_(file_bytes),
      cluster_(cluster),
      folder_(folder),
      log_id_(recovered.log_id),
      file_(1 - recovered.spare_file),
      cycle_(recovered.cycle),
      snapshot_(FrozenSnapshot::of(recovered.snapshot)),
      durable_snapshot_(snapshot_),
      being_written_(snapshot_),
      durable_{recovered.term, recovered.log.last().index, !recovered.damage.empty()} {
  for (std::size_t i = 0; i < sizes_.size(); ++i) {
    if (const auto file = disk.find(kLogFiles[i]); file != disk.end()) sizes_[i] = file->second.size();
  }
}

bool Storage::has_news(Token term, bool damaged, const RaftLog& log) const {
  return written().through < log.last().index || written().term < term || damaged != written().damaged;
}

// A new cycle overwrites the one before last, so it waits until all of the last is durable.
bool Storage::has_room() const {
  if (cycle_base_ != durable_snapshot_.last.index) return log_writes_.empty();
  return log_writes_.size() < kMostWritesInFlight && written().end - durable_.end < kMostNewBytesPerWrite;
}

void Storage::flush(Time now, Token term, bool damaged, const RaftLog& log, std::vector<DiskOp>& out) {
  // A log that was restarted from the leader's snapshot means nothing until that snapshot is durable.
  const bool has_footing = log.base().index <= durable_snapshot_.last.index;
  const bool probe = log_writes_.empty() && now >= written_at_ + kProbePeriod;
  const bool moves_on = !cycle_base_ || (cycle_base_ != durable_snapshot_.last.index && is_stretched(file_));
  if (has_footing && has_room() && (has_news(term, damaged, log) || moves_on || probe))
    write_log(now, term, damaged, log, out);
  if (has_log_) write_background(now, term, out);
}

void Storage::write_log(Time now, Token term, bool damaged, const RaftLog& log, std::vector<DiskOp>& out) {
  LogIndex after = written().through;
  const LogIndex through = log.reach(after, kMostNewBytesPerWrite);
  if (cycle_base_ != durable_snapshot_.last.index) {
    file_ = 1 - file_;
    durable_.end = 0;
    ++cycle_;
    cycle_base_ = after = durable_snapshot_.last.index;
  }
  DiskOp op{.id = ++last_id_, .file = kLogFiles[file_], .offset = written().end};
  op.bytes = write_frame(cycle_, {term, damaged, log.position(after), log.copy(after, through), cluster_,
                                  folder_, durable_.end, log_id_});
  const std::size_t end = op.offset + op.bytes.size();
  // A probe says nothing new, so the next record takes its place.
  const bool stays = op.offset == 0 || has_news(term, damaged, log);
  log_writes_.push_back({op.id, {term, through, damaged, stays ? end : op.offset}, now, op.bytes.size()});

  std::size_t& size = sizes_[file_];
  if (op.offset == 0 && (size == 0 || size > kShrinkAboveTimes * file_bytes_)) {
    op.kind = DiskOp::Kind::kReplace;
    size = std::max(end, file_bytes_);
    op.bytes.resize(size);
  }
  size = std::max(size, end);
  out.push_back(std::move(op));
}

void Storage::write_background(Time now, Token term, std::vector<DiskOp>& out) {
  const auto replace = [&](const char* file, std::function<std::string()> make) {
    out.push_back(
        {++last_id_, DiskOp::Kind::kReplace, DiskOp::Lane::kBackground, file, 0, {}, std::move(make)});
  };
  // The spare is next used after a snapshot, which is behind this in its lane.
  const std::size_t spare = 1 - file_;
  const bool spare_is_idle = durable_extent_.cycle == cycle_ && cycle_base_ == durable_snapshot_.last.index &&
                             !snapshot_write_ && spare_write_ == 0;
  if (sizes_[spare] == 0 || (spare_is_idle && is_stretched(spare))) {
    sizes_[spare] = file_bytes_;
    replace(kLogFiles[spare], [bytes = file_bytes_] { return std::string(bytes, '\0'); });
    spare_write_ = last_id_;
  }
  if (!snapshot_write_ && !snapshot_durable()) {
    replace(kSnapshotFile, [term, snapshot = snapshot_, cluster = cluster_] {
      return write_frame(term, snapshot.encoded(), cluster);
    });
    being_written_ = snapshot_;
    snapshot_write_ = Write{last_id_, {}, now, snapshot_.state.bytes()};
  }
}

// The snapshot goes before the new log comes, so no boot finds the two together.
void Storage::start_over(Token term, const RaftLog& log, const Membership& first_members,
                         std::vector<DiskOp>& out) {
  const LogRecord whole{.term = term,
                        .previous = log.base(),
                        .entries = log.copy(log.base().index, log.last().index),
                        .cluster = cluster_,
                        .log = log_id_};
  const auto change = [&](DiskOp::Kind kind, const char* file, std::function<std::string()> make = nullptr) {
    out.push_back({++last_id_, kind, DiskOp::Lane::kLog, file, 0, {}, std::move(make)});
  };
  if (log.last().index > 0) {  // An empty log must not replace an earlier copy.
    change(DiskOp::Kind::kReplace, kGivenUpLogFile, [whole] { return write_frame(1, whole); });
    change(DiskOp::Kind::kRemove, kGivenUpSnapshotFile);
  }
  if (snapshot_.last.index > 0) {
    change(DiskOp::Kind::kReplace, kGivenUpSnapshotFile, [term, snapshot = snapshot_, cluster = cluster_] {
      return write_frame(term, snapshot.encoded(), cluster);
    });
  }
  change(DiskOp::Kind::kRemove, kSnapshotFile);
  snapshot_ = durable_snapshot_ = FrozenSnapshot::of({.members = first_members});
  log_id_ = {};
  durable_.through = sealed_ = 0;
  durable_.term = {};
  cycle_base_.reset();
  has_log_ = false;
}

void Storage::seal(std::vector<DiskOp>& out) {
  if (!has_log_ || seal_write_ != 0 || sealed_ >= durable_.through) return;
  sealing_ = durable_.through;
  seal_write_ = ++last_id_;
  out.push_back({.id = seal_write_, .file = kSealFile, .bytes = write_seal(durable_extent_)});
}

void Storage::done(Time now, std::uint64_t id) {
  if (!log_writes_.empty() && log_writes_.front().id == id) {
    durable_ = log_writes_.front().leaves;
    durable_extent_ = {cycle_, durable_.end};
    has_log_ = true;
    written_at_ = now;
    write_took_ = now - log_writes_.front().started_at;
    log_writes_.pop_front();
  } else if (snapshot_write_ && snapshot_write_->id == id) {
    durable_snapshot_ = being_written_;
    snapshot_write_.reset();
  } else if (spare_write_ == id) {
    spare_write_ = 0;
  } else if (seal_write_ == id) {
    seal_write_ = 0;
    sealed_ = sealing_;
  }
  durable_.through = std::max(durable_.through, durable_snapshot_.last.index);
}

bool Storage::stalled(Time now) const {
  const auto overdue = [&](const Write& write, Duration allowed) {
    return now > write.started_at + allowed + static_cast<std::int64_t>(write.bytes) * kStallPerByte;
  };
  const Duration allowed = kLeastStall + kStallTimesLast * write_took_;
  // A snapshot takes two syncs, and may queue behind a new spare file.
  return (!log_writes_.empty() && overdue(log_writes_.front(), allowed)) ||
         (snapshot_write_ && overdue(*snapshot_write_, 10 * allowed));
}

void Storage::truncated_after(LogIndex index) {
  for (LogIndex* through : {&durable_.through, &sealing_, &sealed_}) *through = std::min(*through, index);
  for (Write& write : log_writes_) write.leaves.through = std::min(write.leaves.through, index);
}

}  // namespace heliostat
