#include "control/consensus/applier.h"

#include <algorithm>
#include <utility>

namespace heliostat {

LogIndex append_payload(Token term, std::string payload, RaftLog& log) {
  constexpr std::size_t kFragmentBytes = 256 << 10;
  if (payload.size() <= kFragmentBytes) return log.append({term, Fragment{std::move(payload)}});
  for (std::size_t offset = 0; offset < payload.size(); offset += kFragmentBytes) {
    log.append(
        {term, Fragment{payload.substr(offset, kFragmentBytes), offset + kFragmentBytes >= payload.size()}});
  }
  return log.last().index;
}

Result<> Applier::apply_through(LogIndex commit, const RaftLog& log, const FrozenSnapshot& snapshot,
                                StateMachine& machine) {
  if (applied_ < snapshot.last.index) {
    if (Result<> restored = machine.restore(snapshot.state.encode()); !restored) return restored;
    applied_ = snapshot.last.index;
    partial_ = {};
  }
  while (applied_ < commit) {
    ++applied_;
    if (Result<> done = apply(log.position(applied_), log.at(applied_), machine); !done) return done;
  }
  return {};
}

Result<> Applier::apply(LogPosition position, const LogEntry& entry, StateMachine& machine) {
  const auto* fragment = std::get_if<Fragment>(&entry.content);
  if (fragment == nullptr) {
    partial_ = {};  // If there is any, its leader fell before the rest was replicated.
    return {};
  }
  if (fragment->last && partial_.empty()) return machine.apply(position, fragment->bytes);
  partial_ += fragment->bytes;
  return fragment->last ? machine.apply(position, std::exchange(partial_, {})) : Result<>();
}

void Applier::snapshot_if_due(const StateMachine& machine, RaftLog& log, Storage& storage) const {
  if (!partial_.empty() || !storage.snapshot_durable()) return;
  const FrozenSnapshot& previous = storage.snapshot();
  // A large state is saved less often, so that snapshots never write more than the log does.
  const std::size_t due_bytes = std::max(snapshot_every_bytes_, previous.state.bytes);
  if (log.bytes_between(previous.last.index, applied_) < due_bytes) return;
  // Entries since the previous snapshot stay in memory, for followers that lag.
  log.compact(previous.last.index);
  storage.save({log.position(applied_), log.members_at(applied_), machine.snapshot()});
}

}  // namespace heliostat
