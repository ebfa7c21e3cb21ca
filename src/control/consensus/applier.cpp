#include "control/consensus/applier.h"

#include <algorithm>
#include <utility>

namespace heliostat {

LogIndex append_payload(Token term, std::string payload, RaftLog& log) {
  if (payload.size() <= kFragmentBytes) return log.append({term, Fragment{std::move(payload)}});
  for (std::size_t offset = 0; offset < payload.size(); offset += kFragmentBytes) {
    log.append(
        {term, Fragment{payload.substr(offset, kFragmentBytes), offset + kFragmentBytes >= payload.size()}});
  }
  return log.last().index;
}

Result<> Applier::apply_through(LogIndex commit, const RaftLog& log, const FrozenSnapshot& snapshot,
                                StateMachine& machine) {
  if (!start_) start_ = machine.snapshot();
  if (std::exchange(back_to_start_, false)) HELIO_TRY(machine.restore(start_->encode()));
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

void Applier::start_over() {
  back_to_start_ = back_to_start_ || applied_ > 0;
  applied_ = unneeded_through_ = calm_from_ = 0;
  partial_ = {};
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

// A snapshot must free as much as it writes. So none is taken of a state that grows as fast as the log, as
// while a large schedule arrives, and snapshots never write more than the log does.
bool Applier::snapshot_pays(std::size_t state_bytes, const RaftLog& log,
                            const FrozenSnapshot& previous) const {
  constexpr std::size_t kMostBetweenSnapshots = 256 << 20;
  const std::size_t logged = log.bytes_between(previous.last.index, applied_);
  const std::size_t least_freed = std::max(snapshot_every_bytes_, state_bytes);
  return logged >= kMostBetweenSnapshots ||
         (logged > 0 && previous.state.bytes() + logged >= state_bytes + least_freed);
}

bool Applier::is_calm(Time now, std::size_t state_bytes, const RaftLog& log) {
  constexpr Duration kLeastCalm = 250ms;
  constexpr Duration kCalmPerByte = 100ns;  // So that these snapshots write at most 10 MB/s.
  if (calm_since_ > now || calm_from_ < log.base().index ||
      log.bytes_between(calm_from_, applied_) > snapshot_every_bytes_ / 16) {
    calm_from_ = applied_;
    calm_since_ = now;
  }
  return now - calm_since_ >= std::max(kLeastCalm, kCalmPerByte * static_cast<std::int64_t>(state_bytes));
}

// Once a burst is over, a long log is folded in even if that does not pay, so that its files can shrink.
void Applier::snapshot_if_due(Time now, const StateMachine& machine, RaftLog& log, Storage& storage) {
  constexpr std::size_t kMostFreedInATurn = 256 << 10;
  const bool may_start = partial_.empty() && storage.snapshot_durable();
  const std::size_t state_bytes = may_start ? machine.snapshot_bytes() : 0;
  const bool tidies = may_start && is_calm(now, state_bytes, log) &&
                      log.bytes_between(storage.snapshot().last.index, applied_) >= snapshot_every_bytes_;
  if (tidies || (may_start && snapshot_pays(state_bytes, log, storage.snapshot()))) {
    // Entries since the previous snapshot stay in memory, for followers that lag.
    unneeded_through_ = storage.snapshot().last.index;
    storage.save({log.position(applied_), log.members_at(applied_), machine.snapshot()});
  }
  if (const LogIndex base = log.base().index; base < unneeded_through_)
    log.compact(std::min(unneeded_through_, log.reach(base, kMostFreedInATurn)));
}

}  // namespace heliostat
