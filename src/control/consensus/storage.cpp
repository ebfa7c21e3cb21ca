#include "control/consensus/storage.h"

#include <algorithm>

#include "control/consensus/disk_format.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostNewBytesPerWrite = 4 << 20;
constexpr std::size_t kShrinkAboveTimes = 4;  // A file that a huge entry has stretched is made anew.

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
      file_(1 - recovered.spare_file),
      cycle_(recovered.cycle),
      marked_damaged_(!recovered.damage.empty()),
      snapshot_(recovered.snapshot),
      durable_snapshot_(snapshot_.last.index),
      durable_term_(recovered.term),
      durable_index_(recovered.log.last().index) {
  for (std::size_t i = 0; i < sizes_.size(); ++i) {
    if (const auto file = disk.find(kLogFiles[i]); file != disk.end()) sizes_[i] = file->second.size();
  }
}

bool Storage::has_news(Token term, bool damaged, const RaftLog& log) const {
  return durable_index_ < log.last().index || durable_term_ < term || damaged != marked_damaged_;
}

void Storage::flush(Time now, Token term, bool damaged, const RaftLog& log, std::vector<DiskOp>& out) {
  // A log that was restarted from the leader's snapshot means nothing until that snapshot is durable.
  const bool has_footing = log.base().index <= durable_snapshot_;
  const bool due = has_news(term, damaged, log) || !cycle_base_ || now >= written_at_ + kProbePeriod;
  if (!log_write_ && has_footing && due) write_log(now, term, damaged, log, out);
  if (has_log_) write_background(now, term, out);
}

void Storage::write_log(Time now, Token term, bool damaged, const RaftLog& log, std::vector<DiskOp>& out) {
  const LogIndex through = log.reach(durable_index_, kMostNewBytesPerWrite);
  LogIndex after = durable_index_;
  if (cycle_base_ != durable_snapshot_) {
    file_ = 1 - file_;
    offset_ = 0;
    ++cycle_;
    cycle_base_ = after = durable_snapshot_;
  }
  DiskOp op{.id = ++last_id_, .file = kLogFiles[file_], .offset = offset_};
  op.bytes =
      write_frame(cycle_, {term, damaged, log.position(after), log.copy(after, through), cluster_, folder_});
  log_write_ = Write{op.id, term, through, damaged, now, op.bytes.size()};
  const std::size_t end = offset_ + op.bytes.size();
  // A probe says nothing new, so the next record takes its place.
  if (offset_ == 0 || has_news(term, damaged, log)) offset_ = end;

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
  const auto replace = [&](const char* file, std::string bytes) {
    out.push_back({++last_id_, DiskOp::Kind::kReplace, DiskOp::Lane::kBackground, file, 0, std::move(bytes)});
  };
  // The spare is first used after a snapshot, which is behind this in its lane.
  if (const std::size_t spare = 1 - file_; sizes_[spare] == 0) {
    sizes_[spare] = file_bytes_;
    replace(kLogFiles[spare], std::string(file_bytes_, '\0'));
  }
  if (!snapshot_write_ && !snapshot_durable()) {
    replace(kSnapshotFile, write_frame(term, snapshot_, cluster_));
    snapshot_write_ = Write{last_id_, term, snapshot_.last.index, false, now, snapshot_.state.size()};
  }
}

void Storage::done(Time now, std::uint64_t id) {
  if (log_write_ && log_write_->id == id) {
    durable_term_ = log_write_->term;
    durable_index_ = std::max(durable_index_, log_write_->through);
    marked_damaged_ = log_write_->damaged;
    has_log_ = true;
    written_at_ = now;
    write_took_ = now - log_write_->started_at;
    log_write_.reset();
  } else if (snapshot_write_ && snapshot_write_->id == id) {
    durable_snapshot_ = snapshot_write_->through;
    durable_index_ = std::max(durable_index_, durable_snapshot_);
    snapshot_write_.reset();
  }
}

bool Storage::stalled(Time now) const {
  const auto overdue = [&](const std::optional<Write>& write, Duration allowed) {
    return write &&
           now > write->started_at + allowed + static_cast<std::int64_t>(write->bytes) * kStallPerByte;
  };
  const Duration allowed = kLeastStall + kStallTimesLast * write_took_;
  // A snapshot takes two syncs, and may queue behind a new spare file.
  return overdue(log_write_, allowed) || overdue(snapshot_write_, 10 * allowed);
}

void Storage::truncated_after(LogIndex index) {
  durable_index_ = std::min(durable_index_, index);
  if (log_write_) log_write_->through = std::min(log_write_->through, index);
}

void Storage::save(Snapshot snapshot) { snapshot_ = std::move(snapshot); }

}  // namespace heliostat
