#include "runtime/http/connection_limits.h"

#include <utility>
#include <vector>

#include "runtime/system/process.h"

namespace heliostat {

ConnectionLimits::Slot::Slot(ConnectionLimits& limits, std::string address, std::function<void()> close,
                             std::function<void()> review)
    : limits_(limits), close_(std::move(close)), review_(std::move(review)) {
  join(limits_.by_address_, std::move(address));
  limits_.make_room();
}

Result<> ConnectionLimits::Slot::assign_to(const Caller& caller) {
  if (groups_ == nullptr) return failed("the connection has been closed");
  HELIO_TRY(limits_.check_room(caller));
  release();
  join(limits_.by_caller_, caller.name());
  return {};
}

void ConnectionLimits::Slot::close() {
  release();
  close_();
}

void ConnectionLimits::Slot::join(Groups& groups, std::string key) {
  groups_ = &groups;
  key_ = std::move(key);
  groups[key_].push_back(this);
}

void ConnectionLimits::Slot::release() {
  Groups* groups = std::exchange(groups_, nullptr);
  if (groups == nullptr) return;
  std::list<Slot*>& group = groups->at(key_);
  group.remove(this);
  if (group.empty()) groups->erase(key_);
}

void ConnectionLimits::close_all() {
  for (Slot::Groups* groups : {&by_address_, &by_caller_}) {
    while (!groups->empty()) groups->begin()->second.front()->close();
  }
}

void ConnectionLimits::review_all() {
  std::vector<Slot*> slots;
  for (const auto& [name, group] : by_caller_) slots.insert(slots.end(), group.begin(), group.end());
  for (Slot* slot : slots) slot->review_();
}

Result<> ConnectionLimits::check_room(const Caller& caller) const {
  const auto own = by_caller_.find(caller.name());
  const std::size_t open = own == by_caller_.end() ? 0 : own->second.size();
  if (open >= share_of_descriptors(32, caller.job.empty() ? kMostPerCaller : kMostPerJob))
    return failed("this {} has {} requests in progress", caller.job.empty() ? "token" : "job", open);
  std::size_t all = 0;
  for (const auto& [name, group] : by_caller_) all += group.size();
  // What is left is for callers that have nothing open.
  if (open > 0 && all >= share_of_descriptors(4))
    return failed("this process has {} requests in progress", all);
  if (caller.job.empty()) return {};
  const std::string prefix = caller.credential + "/";
  std::size_t for_jobs = 0;
  for (const auto& [name, group] : by_caller_) for_jobs += name.starts_with(prefix) ? group.size() : 0;
  if (for_jobs >= share_of_descriptors(16, kMostForJobs))
    return failed("this token's jobs have {} requests in progress", for_jobs);
  return {};
}

void ConnectionLimits::make_room() {
  std::size_t anonymous = 0;
  Slot* victim = nullptr;
  std::size_t most = 0;
  for (const auto& [address, group] : by_address_) {
    anonymous += group.size();
    if (group.size() > most || (group.size() == most && group.front()->number_ < victim->number_)) {
      most = group.size();
      victim = group.front();
    }
  }
  if (anonymous > share_of_descriptors(8, kMostAnonymous)) victim->close();
}

}  // namespace heliostat
