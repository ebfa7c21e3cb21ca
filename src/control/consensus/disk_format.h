// The bytes of a replica's files, as docs/storage.md describes them.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "protocol/raft_messages.h"

namespace heliostat {

inline constexpr std::uint32_t kDiskVersion = 3;  // Version 2 is still read.
inline constexpr std::array<const char*, 2> kLogFiles = {"log-0", "log-1"};
inline constexpr const char* kSnapshotFile = "snapshot";

// Says that the log is now whatever led up to `previous`, followed by `entries`.
struct LogRecord {
  Token term;
  bool damaged = false;  // The replica found damage at a boot, and has not been trusted since.
  LogPosition previous;
  std::vector<LogEntry> entries;
};

struct SnapshotRecord {
  Token term;
  Snapshot snapshot;
};

// Each returns one frame. A generation is one filling of a log file, and counts from 1.
std::string write_frame(std::uint64_t generation, const LogRecord& record);
std::string write_frame(Token term, const Snapshot& snapshot);  // Holds a SnapshotRecord.

struct DiskFrame {
  std::uint64_t generation = 0;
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
