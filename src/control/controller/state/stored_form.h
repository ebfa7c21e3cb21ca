// The bytes of log entries and snapshots. Each starts with its cluster version, or with an earlier release's
// number for its format.
#pragma once

#include <string>
#include <string_view>

#include "control/consensus/state_machine.h"
#include "control/controller/state/committed_state.h"

namespace heliostat {

// What a snapshot holds.
struct StoredState {
  CommittedFacts facts;
  std::vector<Circuit> circuits;
  StoredNotices notices;
  CommittedTail tail;
};
void serialize(Encoder& out, StoredState& state);
void serialize(Decoder& in, StoredState& state);

std::string encode_entry(const Entry& entry, ClusterVersion version = oldest_version());
Result<Entry> decode_entry(std::string_view bytes, const IdLimits& limits);
// For the entry that follows `state`. If only a larger fabric could read it, the error gives that one's size.
Result<Entry> decode_next_entry(std::string_view bytes, const IdLimits& limits, const CommittedState& state);
// Without decoding it.
bool is_notice_entry(std::string_view bytes);
// A replica stops at a committed entry that it cannot read, so a leader tries first.
Result<> check_readable(const Entry& entry, const IdLimits& limits);

// Roughly.
std::size_t snapshot_bytes_of(const CommittedState& state);
// Copies only the wiring and the intents, and leaves the rest of the work to whoever encodes it.
FrozenState freeze(const CommittedState& state);
inline std::string encode_snapshot(const CommittedState& state) { return freeze(state).encode(); }
// A snapshot of only what bears on the next request's circuits, which is small whatever the log has seen. A
// running schedule is there without its steps.
std::string encode_outline(const CommittedState& state);
Result<> restore_snapshot(std::string_view bytes, const IdLimits& limits, CommittedState& state);

}  // namespace heliostat
