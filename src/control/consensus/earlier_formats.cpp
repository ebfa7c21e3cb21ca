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
std::optional<LogRecord> upgrade_log_record(std::string_view body) {
  auto old = decode<EarlierLogRecord<Members>>(body);
  if (!old) return std::nullopt;
  LogRecord record{old->term, old->damaged, old->previous};
  for (EarlierEntry<Members>& each : old->entries) {
    LogEntry& entry = record.entries.emplace_back(each.term);
    if (auto* fragment = std::get_if<Fragment>(&each.content)) entry.content = std::move(*fragment);
    if (const auto* members = std::get_if<Members>(&each.content)) entry.content = members->upgraded();
  }
  return record;
}

template <class Members>
std::optional<SnapshotRecord> upgrade_snapshot_record(std::string_view body) {
  auto old = decode<EarlierSnapshotRecord<Members>>(body);
  if (!old) return std::nullopt;
  return SnapshotRecord{old->term, {old->last, old->members.upgraded(), std::move(old->state)}};
}

}  // namespace

std::optional<LogRecord> read_earlier_log_record(const DiskFrame& frame) {
  return frame.version == 2 ? upgrade_log_record<V2Membership>(frame.body)
                            : upgrade_log_record<V3Membership>(frame.body);
}

std::optional<SnapshotRecord> read_earlier_snapshot_record(const DiskFrame& frame) {
  return frame.version == 2 ? upgrade_snapshot_record<V2Membership>(frame.body)
                            : upgrade_snapshot_record<V3Membership>(frame.body);
}

}  // namespace heliostat
