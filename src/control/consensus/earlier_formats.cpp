#include "control/consensus/earlier_formats.h"

#include "base/codec.h"

namespace heliostat {
namespace {

struct V2Membership {
  ReplicaSet voters;
  ReplicaSet learners;
  ReplicaSet former;
  ReplicaSet unaware;
  std::uint8_t unaware_among = 0;

  [[nodiscard]] Membership upgraded() const { return {voters, learners, former, unaware, unaware_among}; }
  [[nodiscard]] bool well_formed() const { return upgraded().well_formed(); }
};
struct V3Membership {
  V2Membership start;
  std::uint8_t fewest = 0;
  std::array<LogIndex, kMaxReplicas> lineage{};

  [[nodiscard]] Membership upgraded() const {
    Membership members = start.upgraded();
    members.fewest = fewest;
    members.lineage = lineage;
    return members;
  }
};
struct V4Membership {
  V3Membership start;
  std::optional<LogPosition> upgraded_after;

  [[nodiscard]] Membership upgraded() const {
    Membership members = start.upgraded();
    members.upgraded_after = upgraded_after;
    return members;
  }
};
// Version 6 differs only in the controller's entries and state, which carry a version of their own.
struct V5Membership {
  V4Membership start;
  LogId log;
  std::uint64_t voter_changes = 0;
  Time resumed_at;

  [[nodiscard]] Membership upgraded() const {
    Membership members = start.upgraded();
    members.log = log;
    members.voter_changes = voter_changes;
    members.resumed_at = resumed_at;
    return members;
  }
};

template <class Members>
struct EarlierEntry {
  Token term;
  std::variant<std::monostate, Fragment, Members> content;
};
template <class Members>
struct EarlierLogRecord {
  Token term;
  bool damaged = false;
  LogPosition previous;
  std::vector<EarlierEntry<Members>> entries;
};
template <class Members>
struct EarlierSnapshotRecord {
  Token term;
  LogPosition last;
  Members members;
  std::string state;
};

template <class Members>
struct V4LogRecord {
  EarlierLogRecord<Members> start;
  ClusterId cluster;
  FolderId folder;
  std::uint64_t synced = 0;
};
template <class Members>
struct V4SnapshotRecord {
  EarlierSnapshotRecord<Members> start;
  ClusterId cluster;
};
struct V5LogRecord {
  V4LogRecord<V5Membership> start;
  LogId log;
};

template <class Members>
LogRecord upgraded(EarlierLogRecord<Members> old) {
  LogRecord record{old.term, old.damaged, old.previous};
  for (EarlierEntry<Members>& each : old.entries) {
    LogEntry& entry = record.entries.emplace_back(each.term);
    if (auto* fragment = std::get_if<Fragment>(&each.content)) entry.content = std::move(*fragment);
    if (const auto* members = std::get_if<Members>(&each.content)) entry.content = members->upgraded();
  }
  return record;
}

template <class Members>
LogRecord upgraded(V4LogRecord<Members> old) {
  LogRecord record = upgraded(std::move(old.start));
  record.cluster = old.cluster;
  record.folder = old.folder;
  record.synced = old.synced;
  return record;
}

LogRecord upgraded(V5LogRecord old) {
  LogRecord record = upgraded(std::move(old.start));
  record.log = old.log;
  return record;
}

template <class Members>
SnapshotRecord upgraded(EarlierSnapshotRecord<Members> old) {
  return {old.term, {old.last, old.members.upgraded(), std::move(old.state)}};
}

template <class Members>
SnapshotRecord upgraded(V4SnapshotRecord<Members> old) {
  SnapshotRecord record = upgraded(std::move(old.start));
  record.cluster = old.cluster;
  return record;
}

template <class Record, class Earlier>
std::optional<Record> read_as(std::string_view body) {
  Result<Earlier> old = decode<Earlier>(body);
  if (!old) return std::nullopt;
  return upgraded(*std::move(old));
}

}  // namespace

std::optional<LogRecord> read_earlier_log_record(const DiskFrame& frame) {
  if (frame.version == 2) return read_as<LogRecord, EarlierLogRecord<V2Membership>>(frame.body);
  if (frame.version == 3) return read_as<LogRecord, EarlierLogRecord<V3Membership>>(frame.body);
  if (frame.version == 4) return read_as<LogRecord, V4LogRecord<V4Membership>>(frame.body);
  return read_as<LogRecord, V5LogRecord>(frame.body);
}

std::optional<SnapshotRecord> read_earlier_snapshot_record(const DiskFrame& frame) {
  if (frame.version == 2) return read_as<SnapshotRecord, EarlierSnapshotRecord<V2Membership>>(frame.body);
  if (frame.version == 3) return read_as<SnapshotRecord, EarlierSnapshotRecord<V3Membership>>(frame.body);
  if (frame.version == 4) return read_as<SnapshotRecord, V4SnapshotRecord<V4Membership>>(frame.body);
  return read_as<SnapshotRecord, V4SnapshotRecord<V5Membership>>(frame.body);
}

}  // namespace heliostat
