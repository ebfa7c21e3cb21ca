// The bytes of a replica's files, as docs/internals/storage.md describes them.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "protocol/raft_messages.h"

namespace heliostat {

inline constexpr std::uint32_t kDiskVersion = 8;  // Versions 2 to 7 are still read.
inline constexpr std::array<const char*, 2> kLogFiles = {"log-0", "log-1"};
inline constexpr const char* kSnapshotFile = "snapshot";
inline constexpr const char* kSealFile = "synced";
// Copies of a log that gave way to another. Nothing reads them.
inline constexpr const char* kGivenUpLogFile = "given-up-log";
inline constexpr const char* kGivenUpSnapshotFile = "given-up-snapshot";

// Names one line of descent of a data folder. A boot keeps it if its memo vouches for the folder, and
// otherwise draws another. So a copy that has run elsewhere, or under another version, is never taken for the
// original.
using FolderId = Id<struct FolderTag, std::uint64_t>;

// Says that the log is now whatever led up to `previous`, followed by `entries`.
struct LogRecord {
  Token term;
  bool damaged = false;  // The replica found damage at a boot, and has not been trusted since.
  LogPosition previous;
  std::vector<LogEntry> entries;
  ClusterId cluster;
  FolderId folder;
  std::uint64_t synced = 0;  // How much of this cycle was known to be durable when this record was begun.
  LogId log;                 // Once the replica knows that its identity has committed.
};

struct SnapshotRecord {
  Token term;
  Snapshot snapshot;
  ClusterId cluster;
};

// Each returns one frame. A cycle is one filling of a log file, and counts from 1.
std::string write_frame(std::uint64_t cycle, const LogRecord& record);
std::string write_frame(Token term, const Snapshot& snapshot, ClusterId cluster = {});  // A SnapshotRecord.

// Says that a cycle of the log was durable up to `end`. So what is broken before there was not torn.
struct Seal {
  std::uint64_t cycle = 0;
  std::uint64_t end = 0;

  friend auto operator<=>(const Seal&, const Seal&) = default;
};
std::string write_seal(Seal seal);
// One that cannot be read says nothing.
Seal read_seal(std::string_view file);

struct DiskFrame {
  std::uint64_t cycle = 0;
  std::string_view body;  // Points into the file.
  std::size_t offset = 0;
  std::size_t end = 0;
  std::uint32_t version = kDiskVersion;
};

// Every frame whose checksum holds, wherever in the file it is. Fails if one has an unknown version.
Result<std::vector<DiskFrame>> find_frames(std::string_view name, std::string_view file);

std::optional<LogRecord> read_log_record(const DiskFrame& frame);
std::optional<SnapshotRecord> read_snapshot_record(const DiskFrame& frame);

}  // namespace heliostat
