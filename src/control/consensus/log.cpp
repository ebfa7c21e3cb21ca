#include "control/consensus/log.h"

#include <algorithm>

#include "base/check.h"

namespace heliostat {
namespace {

std::size_t size_of(const LogEntry& entry) {
  constexpr std::size_t kOverheadBytes = 64;
  const auto* fragment = std::get_if<Fragment>(&entry.content);
  return kOverheadBytes + (fragment != nullptr ? fragment->bytes.size() : 0);
}

}  // namespace

const RaftLog::Slot& RaftLog::slot(LogIndex index) const {
  HELIO_CHECK(index > base_.index && index - base_.index <= slots_.size());
  return slots_[index - base_.index - 1];
}

std::uint64_t RaftLog::end_bytes(LogIndex index) const {
  return index == base_.index ? base_bytes_ : slot(index).end_bytes;
}

LogPosition RaftLog::position(LogIndex index) const {
  return index == base_.index ? base_ : LogPosition{at(index).term, index};
}

bool RaftLog::holds(LogPosition wanted) const {
  return wanted.index >= base_.index && wanted.index <= last().index && position(wanted.index) == wanted;
}

std::size_t RaftLog::bytes_between(LogIndex after, LogIndex through) const {
  return after < through ? end_bytes(through) - end_bytes(after) : 0;
}

LogIndex RaftLog::reach(LogIndex after, std::size_t bytes) const {
  if (bytes_between(after, last().index) <= bytes) return last().index;
  const auto found = std::ranges::lower_bound(slots_, end_bytes(after) + bytes, {}, &Slot::end_bytes);
  return base_.index + 1 + static_cast<LogIndex>(found - slots_.begin());
}

std::vector<LogEntry> RaftLog::copy(LogIndex after, LogIndex through) const {
  std::vector<LogEntry> entries;
  for (LogIndex index = after; index < through; ++index) entries.push_back(at(index + 1));
  return entries;
}

Membership RaftLog::members_at(LogIndex index) const {
  HELIO_CHECK(index >= base_.index);
  return std::prev(memberships_.upper_bound(index))->second;
}

ReplicaSet RaftLog::voters_from(LogIndex index) const {
  ReplicaSet voters = members_at(index).electorate();
  for (auto later = memberships_.upper_bound(index); later != memberships_.end(); ++later) {
    voters = voters | later->second.electorate();
  }
  return voters;
}

bool RaftLog::unused() const { return base_.index == 0 && memberships_.size() > slots_.size(); }

LogIndex RaftLog::last_proposal() const {
  LogIndex index = last().index;
  while (index > base_.index && !std::holds_alternative<Fragment>(at(index).content)) --index;
  return index;
}

LogIndex RaftLog::append(LogEntry entry) {
  const LogIndex index = last().index + 1;
  const std::uint64_t total = end_bytes(index - 1) + size_of(entry);
  if (const auto* members = std::get_if<Membership>(&entry.content)) memberships_[index] = *members;
  slots_.push_back({std::move(entry), total});
  return index;
}

void RaftLog::truncate_after(LogIndex index) {
  HELIO_CHECK(index >= base_.index && index <= last().index);
  slots_.resize(index - base_.index);
  memberships_.erase(memberships_.upper_bound(index), memberships_.end());
}

void RaftLog::compact(LogIndex index) {
  const LogPosition base = position(index);
  base_bytes_ = end_bytes(index);
  slots_.erase(slots_.begin(), slots_.begin() + static_cast<std::ptrdiff_t>(index - base_.index));
  memberships_.erase(memberships_.begin(), std::prev(memberships_.upper_bound(index)));
  base_ = base;
}

}  // namespace heliostat
