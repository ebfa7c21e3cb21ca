#include "consensus/disk_format_v1.h"

#include "base/codec.h"

namespace heliostat {
namespace {

struct V1Membership {
  ReplicaSet voters;
  ReplicaSet learners;

  [[nodiscard]] Membership upgraded() const { return {voters, learners}; }
  [[nodiscard]] bool well_formed() const { return upgraded().well_formed(); }
};
struct V1Entry {
  Token term;
  std::variant<std::monostate, Fragment, V1Membership> content;
};
struct V1LogRecord {
  Token term;
  bool damaged = false;
  LogPosition previous;
  std::vector<V1Entry> entries;
};
struct V1SnapshotRecord {
  Token term;
  LogPosition last;
  V1Membership members;
  std::string state;
};

}  // namespace

std::optional<LogRecord> read_v1_log_record(std::string_view body) {
  Result<V1LogRecord> old = decode<V1LogRecord>(body);
  if (!old) return std::nullopt;
  LogRecord record{old->term, old->damaged, old->previous};
  for (V1Entry& each : old->entries) {
    LogEntry& entry = record.entries.emplace_back(each.term);
    if (auto* fragment = std::get_if<Fragment>(&each.content)) entry.content = std::move(*fragment);
    if (const auto* members = std::get_if<V1Membership>(&each.content)) entry.content = members->upgraded();
  }
  return record;
}

std::optional<SnapshotRecord> read_v1_snapshot_record(std::string_view body) {
  Result<V1SnapshotRecord> old = decode<V1SnapshotRecord>(body);
  if (!old) return std::nullopt;
  return SnapshotRecord{old->term, {old->last, old->members.upgraded(), std::move(old->state)}};
}

}  // namespace heliostat
