#include "control/consensus/storage.h"

#include <algorithm>

#include "control/consensus/disk_format.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostNewBytesPerWrite = 4 << 20;
constexpr std::size_t kShrinkAboveTimes = 4;  // A file that a huge entry has stretched is made anew.

}  // namespace

Storage::Storage(const Recovered& recovered, const DiskImage& disk, std::size_t file_bytes)
    : file_bytes_(file_bytes),
      file_(1 - recovered.spare_file),
      generation_(recovered.generation),
      marked_damaged_(!recovered.damage.empty()),
      snapshot_(recovered.snapshot),
      durable_snapshot_(snapshot_.last.index),
      durable_term_(recovered.term),
      durable_index_(recovered.log.last().index) {
  for (std::size_t i = 0; i < sizes_.size(); ++i) {
    if (const auto file = disk.find(kLogFiles[i]); file != disk.end()) sizes_[i] = file->second.size();
  }
}

void Storage::flush(Token term, bool damaged, const RaftLog& log, std::vector<DiskOp>& out) {
  const bool has_news =
      durable_index_ < log.last().index || durable_term_ < term || damaged != marked_damaged_;
  // A log that was restarted from the leader's snapshot means nothing until that snapshot is durable.
  const bool has_footing = log.base().index <= durable_snapshot_;
  // Except at boot, a new generation waits for news, so that no entry queues behind an idle write.
  if (!log_write_ && has_footing && (has_news || !generation_base_)) write_log(term, damaged, log, out);
  if (has_log_) write_background(term, out);
}

void Storage::write_log(Token term, bool damaged, const RaftLog& log, std::vector<DiskOp>& out) {
  const LogIndex through = log.reach(durable_index_, kMostNewBytesPerWrite);
  LogIndex after = durable_index_;
  if (generation_base_ != durable_snapshot_) {
    file_ = 1 - file_;
    offset_ = 0;
    ++generation_;
    generation_base_ = after = durable_snapshot_;
  }
  DiskOp op{.id = ++last_id_, .file = kLogFiles[file_], .offset = offset_};
  op.bytes = write_frame(generation_, {term, damaged, log.position(after), log.copy(after, through)});
  offset_ += op.bytes.size();

  std::size_t& size = sizes_[file_];
  if (op.offset == 0 && (size == 0 || size > kShrinkAboveTimes * file_bytes_)) {
    op.kind = DiskOp::Kind::kReplace;
    size = std::max(offset_, file_bytes_);
    op.bytes.resize(size);
  }
  size = std::max(size, offset_);
  log_write_ = Write{op.id, term, through, damaged};
  out.push_back(std::move(op));
}

void Storage::write_background(Token term, std::vector<DiskOp>& out) {
  const auto replace = [&](const char* file, std::string bytes) {
    out.push_back({++last_id_, DiskOp::Kind::kReplace, DiskOp::Lane::kBackground, file, 0, std::move(bytes)});
  };
  // The spare is first used after a snapshot, which is behind this in its lane.
  if (const std::size_t spare = 1 - file_; sizes_[spare] == 0) {
    sizes_[spare] = file_bytes_;
    replace(kLogFiles[spare], std::string(file_bytes_, '\0'));
  }
  if (!snapshot_write_ && !snapshot_durable()) {
    replace(kSnapshotFile, write_frame(term, snapshot_));
    snapshot_write_ = Write{last_id_, term, snapshot_.last.index};
  }
}

void Storage::done(std::uint64_t id) {
  if (log_write_ && log_write_->id == id) {
    durable_term_ = log_write_->term;
    durable_index_ = std::max(durable_index_, log_write_->through);
    marked_damaged_ = log_write_->damaged;
    has_log_ = true;
    log_write_.reset();
  } else if (snapshot_write_ && snapshot_write_->id == id) {
    durable_snapshot_ = snapshot_write_->through;
    durable_index_ = std::max(durable_index_, durable_snapshot_);
    snapshot_write_.reset();
  }
}

void Storage::truncated_after(LogIndex index) {
  durable_index_ = std::min(durable_index_, index);
  if (log_write_) log_write_->through = std::min(log_write_->through, index);
}

void Storage::save(Snapshot snapshot) { snapshot_ = std::move(snapshot); }

}  // namespace heliostat
