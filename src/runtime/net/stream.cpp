#include "runtime/net/stream.h"

#include <algorithm>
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

void Stream::send(Time now, std::string message, Haste haste) {
  forget_old(now);
  while (kept_bytes_ > kMostKeptBytes) forget_oldest();
  kept_bytes_ += message.size();
  kept_.push_back({now, std::move(message), haste != Haste::kNone});
  if (haste == Haste::kByEveryRoute) copied_until_ = first_ + kept_.size();
}

Stream::Arrival Stream::take(const StreamHeader& header, bool has_message) {
  if (former_ && former_->is_outlived && of_one_boot(former_->number, header.number))
    return {.is_outlived = true};
  if (header.expected - first_ <= kept_.size()) {
    while (first_ != header.expected) forget_oldest();
  }
  if (header.failed_attempt == attempt_ && of_one_boot(header.expected, first_)) start_again();

  const std::uint64_t oldest = header.number - header.kept_before;
  const bool is_new_boot = !expected_ || !of_one_boot(*expected_, header.number);
  if (is_new_boot) {
    if (expected_) former_ = {*expected_, heard_from_};
    heard_from_ = first_ + kept_.size();
    failed_attempt_ = 0;
  }
  if (former_ && header.expected != 0 && of_one_boot(header.expected, first_) &&
      numbers_between(former_->heard_from, header.expected) > 0)
    former_->is_outlived = true;
  if (is_new_boot || numbers_between(*expected_, oldest) > 0) expected_ = oldest;
  const bool is_latest = is_new_boot || static_cast<std::int16_t>(header.attempt - peers_attempt_) >= 0;
  if (is_latest) peers_attempt_ = header.attempt;

  const std::int64_t ahead = numbers_between(*expected_, header.number);
  if (ahead > 0 && is_latest) {
    failed_attempt_ = header.attempt;
    owes_frame_ = mends_gap_ = true;
  }
  const bool is_next = ahead == 0 && has_message;
  if (is_next) ++*expected_;
  return {is_next, is_latest};
}

void Stream::supersede(bool at_once) {
  if (++attempt_ == 0) ++attempt_;
  owes_frame_ |= at_once;
}

void Stream::start_again() {
  supersede(true);
  ++start_;
  mends_gap_ = true;
}

// A process that was only paused or cut off can outlive its replacement after all.
void Stream::give_up() {
  former_.reset();
  while (!kept_.empty()) forget_oldest();
}

void Stream::flush(Time now, Cursor& cursor, const Emit& emit) {
  const bool urgent = std::exchange(mends_gap_, false);
  if (std::exchange(owes_frame_, false)) {
    forget_old(now);
    if (place_of(cursor) == kept_.size()) emit(header_for(kept_.size()), {}, urgent);
  }
  emit_until(kept_.size(), cursor, urgent, emit);
}

void Stream::flush_copies(Cursor& cursor, const Emit& emit) const {
  const std::int64_t end = numbers_between(first_, copied_until_);
  if (end > 0) emit_until(static_cast<std::size_t>(end), cursor, false, emit);
}

std::size_t Stream::place_of(const Cursor& cursor) const {
  if (cursor.start != start_) return 0;
  return static_cast<std::size_t>(std::max<std::int64_t>(numbers_between(first_, cursor.next), 0));
}

void Stream::emit_until(std::size_t end, Cursor& cursor, bool urgent, const Emit& emit) const {
  std::size_t place = place_of(cursor);
  for (; place < end; ++place) emit(header_for(place), kept_[place].message, urgent || kept_[place].urgent);
  cursor = {first_ + place, start_};
}

void Stream::forget_oldest() {
  kept_bytes_ -= kept_.front().message.size();
  kept_.pop_front();
  ++first_;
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
