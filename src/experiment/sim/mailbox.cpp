#include "experiment/sim/mailbox.h"

#include <algorithm>
#include <mutex>

namespace heliostat {
namespace {

constexpr auto kLater = [](const Parcel& a, const Parcel& b) {
  return std::tie(a.arrives, a.from, a.number) > std::tie(b.arrives, b.from, b.number);
};

}  // namespace

void Mailbox::post(Parcel parcel) {
  const std::lock_guard lock(mutex_);
  next_posted_ = std::min(next_posted_, parcel.arrives);
  posted_.push_back(std::move(parcel));
}

void Mailbox::gather() {
  const std::lock_guard lock(mutex_);
  for (Parcel& parcel : posted_) put_back(std::move(parcel));
  posted_.clear();
  next_posted_ = kNever;
}

void Mailbox::put_back(Parcel parcel) {
  sorted_.push_back(std::move(parcel));
  std::ranges::push_heap(sorted_, kLater);
}

Parcel Mailbox::take() {
  std::ranges::pop_heap(sorted_, kLater);
  Parcel parcel = std::move(sorted_.back());
  sorted_.pop_back();
  return parcel;
}

}  // namespace heliostat
