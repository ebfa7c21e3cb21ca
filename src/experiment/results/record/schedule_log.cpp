#include "experiment/results/record/schedule_log.h"

#include "protocol/generation.h"

namespace heliostat {
namespace {

constexpr Duration kHoldBack = 1s;
constexpr Duration kHoldBackInDoubt = 10s;  // Past a redial of a node that was out of reach.
constexpr Duration kLongestLull = 100ms;

}  // namespace

ScheduleLog::ScheduleLog(const std::filesystem::path& path, const Fabric& fabric, IdleCuts cuts)
    : cuts_(std::move(cuts)), file_(path), writer_(fabric) {
  file_.write(schedule_header(true));
}

void ScheduleLog::add(Time now, Duration ahead, StageCommitted event) {
  Held* held = hold(now, {event.term, event.epoch}, event.applied_at - ahead);
  if (held != nullptr && !held->committed) held->committed = std::move(event);
  write_due();
}

void ScheduleLog::add(Time now, Duration ahead, const StageApplied& event) {
  if (Held* held = hold(now, {event.stamp.term, event.stamp.epoch}, event.at - ahead)) {
    std::ranges::copy(event.stage.changes, std::back_inserter(held->applied.changes));
    held->applied.blackout |= event.stage.blackout;
  } else if (event.stamp.epoch > last_of_term_[event.stamp.term] && event.at - ahead >= start_ &&
             generation_of(event.stamp.term) < generation_of(last_.first)) {
    missing_.add(event.stamp.epoch, event.stamp.epoch);  // Its number may have been used again.
  }
  write_due();
}

void ScheduleLog::expect_lit(Epoch epoch, Duration after) {
  expect(epoch);
  if (epoch <= last_.second) return;
  Duration& first = first_lit_.try_emplace(epoch, after).first->second;
  first = std::min(first, after);
}

ScheduleLog::Held* ScheduleLog::hold(Time now, Key key, Time applied_at) {
  if (key <= last_) return nullptr;
  busy_ += now - std::max(heard_at_, now - kLongestLull);
  heard_at_ = now;
  Held& held = held_.try_emplace(key, Held{.since = busy_}).first->second;
  held.first_applied_at = std::min(held.first_applied_at, applied_at);
  return &held;
}

// An epoch without changes, such as a switch's admission, was given no time by its proposer.
Time ScheduleLog::time_of(const Held& held) const {
  if (!held.committed || held.committed->stage.changes.empty()) return held.first_applied_at;
  return clocks_.proposed_at(*held.committed, held.first_applied_at);
}

void ScheduleLog::write_due() {
  while (!held_.empty()) {
    const auto& [key, held] = *held_.begin();
    const bool follows = last_ == Key() || key == Key(last_.first, last_.second.next());
    if (busy_ < held.since + (follows && held.committed ? kHoldBack : kHoldBackInDoubt)) return;
    write_first();
  }
}

Result<> ScheduleLog::commit(Time end) {
  while (!held_.empty()) {
    const auto& [key, held] = *held_.rbegin();
    if (time_of(held) <= end || key.second <= expected_) break;
    held_.erase(std::prev(held_.end()));
  }
  while (!held_.empty()) write_first();
  write_inherited(highest_.next());
  if (highest_ != Epoch()) missing_.add(highest_.next(), expected_);
  return file_.commit();
}

bool ScheduleLog::is_fenced(Key key, const Held& held) const {
  if (!held.applied.changes.empty() || held_.empty()) return false;
  const Generation generation = generation_of(key.first);
  const auto later = held_.lower_bound({Token(std::uint64_t{generation.next().value} << kTermBits), Epoch()});
  return later != held_.end() && time_of(later->second) < time_of(held);
}

// A circuit does not say in which term it was committed. But one that was lit before a generation began is of
// an earlier one, even if the new one uses its number again.
void ScheduleLog::note_given_up(Epoch previous, Time at) {
  constexpr Duration kClockError = 100ms;
  for (const auto& [epoch, lit] : first_lit_) {
    const bool is_reused = epoch > previous && epoch >= last_.second;
    if (is_reused && lit + kClockError < at - start_) missing_.add(epoch, epoch);
  }
}

void ScheduleLog::note_freed(const Stage& stage) {
  for (const auto& [spine, src, dst] : stage.changes)
    dst == kNoTor ? void(freed_.emplace(spine, src)) : void(freed_.erase({spine, src}));
}

void ScheduleLog::write_inherited(Epoch first) {
  if (!inherited_) return;
  std::vector<Stage> stages = std::exchange(inherited_, {})(first);
  // A circuit stays lit for a moment after its disconnect is proposed.
  Stage disconnects;
  for (const Stage& stage : stages) {
    for (const auto& [spine, src, dst] : stage.changes) {
      if (freed_.erase({spine, src}) > 0) disconnects.changes.push_back({spine, src, kNoTor});
    }
  }
  if (!disconnects.changes.empty()) stages.push_back(std::move(disconnects));
  Duration at{};
  for (Stage& stage : stages) {
    file_.write(writer_.lines({at, std::move(stage)}));
    last_at_ = std::exchange(at, at + 1us);
  }
}

void ScheduleLog::write_first() {
  auto first = held_.extract(held_.begin());
  Held& held = first.mapped();
  if (is_fenced(first.key(), held)) return;
  const Epoch epoch = first.key().second;
  last_of_term_[first.key().first] = epoch;
  const auto [earlier_term, previous] = std::exchange(last_, first.key());
  const Epoch highest = std::exchange(highest_, std::max(highest_, epoch));
  const Time at = time_of(held);
  if (at >= start_ && previous != Epoch() && generation_of(earlier_term) != generation_of(last_.first))
    note_given_up(previous, at);
  first_lit_.erase(first_lit_.begin(), first_lit_.upper_bound(epoch));
  if (epoch != previous.next()) freed_.clear();
  if (at < start_) return note_freed(held.committed ? held.committed->stage : held.applied);
  write_inherited(epoch);
  if (highest != Epoch()) {
    missing_.add(highest.next(), Epoch(epoch.value - 1));
    unbroken_ &= epoch == previous.next();
  }
  if (!held.committed) {
    from_switches_.add(epoch, epoch);
    unbroken_ = false;
  } else if (held.committed->clears_halt) {
    unbroken_ = false;  // Its number follows those that the log lost, but its wiring does not.
  }

  Stage stage = held.committed ? std::move(held.committed->stage) : Stage{.blackout = held.applied.blackout};
  if (watcher_) watcher_(at - start_, stage);
  // After a break, a switch's whole matching is all that tells what it gained or gave up.
  if (!unbroken_) std::ranges::copy(held.applied.changes, std::back_inserter(stage.changes));
  if (stage.changes.empty()) return;
  ++stages_;
  last_at_ = std::max(last_at_, at - start_);  // Offsets are known only to within a round trip.
  file_.write(writer_.lines({cuts_.traced(last_at_), std::move(stage)}));
}

}  // namespace heliostat
