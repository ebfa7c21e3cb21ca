#include "runtime/net/stream.h"

#include <utility>

namespace heliostat {
namespace {

// Numbers wrap, so they are compared by their difference.
std::int64_t numbers_between(std::uint64_t from, std::uint64_t to) {
  return static_cast<std::int64_t>(to - from);
}

bool of_one_boot(std::uint64_t one, std::uint64_t other) {
  constexpr std::int64_t kFar = std::int64_t{1} << 32;
  const std::int64_t apart = numbers_between(one, other);
  return apart > -kFar && apart < kFar;
}

}  // namespace

void Stream::send(Time now, std::string message, bool urgent) {
  forget_old(now);
  while (kept_bytes_ > kMostKeptBytes) forget_oldest();
  kept_bytes_ += message.size();
  kept_.push_back({now, std::move(message), urgent});
}

Stream::Arrival Stream::take(const StreamHeader& header, bool has_message) {
  if (header.expected - first_ <= kept_.size()) {
    while (first_ != header.expected) forget_oldest();
  }
  if (header.failed_attempt == attempt_ && of_one_boot(header.expected, first_)) repeat();

  const std::uint64_t oldest = header.number - header.kept_before;
  const bool is_new_boot = !expected_ || !of_one_boot(*expected_, header.number);
  if (is_new_boot) failed_attempt_ = 0;
  if (is_new_boot || numbers_between(*expected_, oldest) > 0) expected_ = oldest;
  const bool is_latest = is_new_boot || static_cast<std::int16_t>(header.attempt - peers_attempt_) >= 0;
  if (is_latest) peers_attempt_ = header.attempt;

  const std::int64_t ahead = numbers_between(*expected_, header.number);
  if (ahead > 0 && is_latest) {
    failed_attempt_ = header.attempt;
    owes_frame_ = true;
  }
  const bool is_next = ahead == 0 && has_message;
  if (is_next) ++*expected_;
  return {is_next, is_latest};
}

void Stream::repeat() {
  if (++attempt_ == 0) ++attempt_;
  emitted_ = 0;
  owes_frame_ = true;
}

void Stream::give_up() {
  while (!kept_.empty()) forget_oldest();
}

void Stream::flush(Time now, const Emit& emit) {
  const bool awaited = std::exchange(owes_frame_, false);
  if (awaited) forget_old(now);
  if (awaited && emitted_ == kept_.size()) emit(header_for(emitted_), {}, true);
  for (; emitted_ < kept_.size(); ++emitted_)
    emit(header_for(emitted_), kept_[emitted_].message, awaited || kept_[emitted_].urgent);
}

void Stream::forget_oldest() {
  kept_bytes_ -= kept_.front().message.size();
  kept_.pop_front();
  ++first_;
  if (emitted_ > 0) --emitted_;
}

void Stream::forget_old(Time now) {
  while (!kept_.empty() && now >= kept_.front().sent_at + lifetime_) forget_oldest();
}

StreamHeader Stream::header_for(std::size_t place) const {
  return {.number = first_ + place,
          .expected = expected_.value_or(0),
          .kept_before = static_cast<std::uint32_t>(place),
          .attempt = attempt_,
          .failed_attempt = failed_attempt_};
}

}  // namespace heliostat
