#include "control/consensus/recovery.h"

#include <algorithm>

namespace heliostat {
namespace {

using LogFrames = std::array<std::vector<DiskFrame>, kLogFiles.size()>;

Result<std::vector<DiskFrame>> frames_of(const DiskImage& disk, const char* name) {
  const auto file = disk.find(name);
  return find_frames(name, file == disk.end() ? std::string_view() : file->second);
}

// 0 if the file does not start with an intact frame.
std::uint64_t cycle_of(const std::vector<DiskFrame>& frames) {
  return frames.empty() || frames.front().offset != 0 ? 0 : frames.front().cycle;
}

void read_snapshot(const std::vector<DiskFrame>& frames, Recovered& state) {
  std::optional<SnapshotRecord> record = frames.empty() ? std::nullopt : read_snapshot_record(frames.front());
  if (!record) {
    state.damage = "the snapshot fails its checksum";
    return;
  }
  state.term = record->term;
  state.clusters.insert(record->cluster);
  state.snapshot = std::move(record->snapshot);
}

// Replays the unbroken run of records at the start of a file into `log`, and returns where it ends.
std::size_t replay(const std::vector<DiskFrame>& frames, std::optional<RaftLog>& log, Recovered& state) {
  std::size_t end = 0;
  bool damaged = false;
  for (const DiskFrame& frame : frames) {
    if (frame.offset != end || frame.cycle != cycle_of(frames)) break;
    std::optional<LogRecord> record = read_log_record(frame);
    if (!record) break;
    if (!log) log.emplace(record->previous, state.snapshot.members);
    if (!log->holds(record->previous)) break;
    log->truncate_after(record->previous.index);
    for (LogEntry& entry : record->entries) log->append(std::move(entry));
    state.term = std::max(state.term, record->term);
    state.folder = record->folder;
    state.log_id = record->log;
    state.clusters.insert(record->cluster);
    damaged = record->damaged;
    end = frame.end;
  }
  if (damaged) state.damage = "it has not been repaired since an earlier boot";
  return end;
}

// Records that share a sync can land in any order. But a power cut cannot tear what was already durable, and
// each record says how much that was. Versions 2 and 3 wrote one record at a time.
void look_for_stranded_records(const LogFrames& files, std::size_t newest, std::size_t replayed_to,
                               Recovered& state) {
  const std::uint64_t cycle = cycle_of(files[newest]);
  for (const DiskFrame& frame : files | std::views::join) {
    state.cycle = std::max(state.cycle, frame.cycle);
    const std::size_t sound_to = frame.cycle == cycle ? replayed_to : 0;
    if (frame.cycle < cycle || frame.offset < sound_to) continue;
    const std::optional<LogRecord> record = frame.version > 3 ? read_log_record(frame) : std::nullopt;
    if (!record || record->synced > sound_to || frame.offset == sound_to)
      state.damage = "a record in the middle of the log fails its checksum";
  }
}

// A log that ends before the snapshot, or disagrees with it, was overtaken by one from the leader.
void join_to_snapshot(std::optional<RaftLog> log, Recovered& state) {
  const Snapshot& snapshot = state.snapshot;
  if (const LogId named = snapshot.members.log; named != LogId()) {
    if (state.log_id != LogId() && state.log_id != named) {
      state.damage = "the snapshot and the log have different histories";
      log.reset();
    }
    state.log_id = named;
  }
  if (log && log->holds(snapshot.last)) {
    log->compact(snapshot.last.index);
    state.log = *std::move(log);
    return;
  }
  state.log = RaftLog(snapshot.last, snapshot.members);
  if (log && log->base().index > snapshot.last.index && state.damage.empty()) {
    state.damage = "the snapshot that the log builds on is missing";
  }
}

}  // namespace

Result<Recovered> recover(const DiskImage& disk, Membership initial_members) {
  Recovered state{.snapshot = {.members = initial_members}, .log = RaftLog({}, initial_members)};
  if (disk.contains(kSnapshotFile)) read_snapshot(HELIO_TRY(frames_of(disk, kSnapshotFile)), state);

  LogFrames files;
  for (std::size_t i = 0; i < files.size(); ++i) files[i] = HELIO_TRY(frames_of(disk, kLogFiles[i]));
  const std::size_t newest = cycle_of(files[0]) > cycle_of(files[1]) ? 0 : 1;
  state.spare_file = 1 - newest;

  std::optional<RaftLog> log;
  const std::size_t replayed_to = replay(files[newest], log, state);
  // The first log file appears whole, and before any other file.
  const bool expected =
      disk.contains(kLogFiles[0]) || disk.contains(kLogFiles[1]) || disk.contains(kSnapshotFile);
  if (!log && expected) state.damage = "no log file can be read";
  if (const auto file = disk.find(kSealFile); file != disk.end()) {
    const Seal seal = read_seal(file->second);
    state.cycle = seal.cycle;
    if (log && seal > Seal{cycle_of(files[newest]), replayed_to})
      state.damage = "the end of the log was synced, and is missing or fails its checksum";
  }
  look_for_stranded_records(files, newest, replayed_to, state);
  join_to_snapshot(std::move(log), state);
  state.clusters.erase(ClusterId());
  return state;
}

}  // namespace heliostat
