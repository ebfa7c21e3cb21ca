#include "control/consensus/disk_format_v2.h"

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
struct V2Entry {
  Token term;
  std::variant<std::monostate, Fragment, V2Membership> content;
};
struct V2LogRecord {
  Token term;
  bool damaged = false;
  LogPosition previous;
  std::vector<V2Entry> entries;
};
struct V2SnapshotRecord {
  Token term;
  LogPosition last;
  V2Membership members;
  std::string state;
};

}  // namespace

std::optional<LogRecord> read_v2_log_record(std::string_view body) {
  Result<V2LogRecord> old = decode<V2LogRecord>(body);
  if (!old) return std::nullopt;
  LogRecord record{old->term, old->damaged, old->previous};
  for (V2Entry& each : old->entries) {
    LogEntry& entry = record.entries.emplace_back(each.term);
    if (auto* fragment = std::get_if<Fragment>(&each.content)) entry.content = std::move(*fragment);
    if (const auto* members = std::get_if<V2Membership>(&each.content)) entry.content = members->upgraded();
  }
  return record;
}

std::optional<SnapshotRecord> read_v2_snapshot_record(std::string_view body) {
  Result<V2SnapshotRecord> old = decode<V2SnapshotRecord>(body);
  if (!old) return std::nullopt;
  return SnapshotRecord{old->term, {old->last, old->members.upgraded(), std::move(old->state)}};
}

}  // namespace heliostat
