#include "protocol/event_log.h"

#include <algorithm>

#include "base/overloaded.h"

namespace heliostat {
namespace {

// In small events. Making a reply holds up the node's other work.
constexpr std::size_t kMostPerRecord = 1 << 13;
constexpr std::size_t kMostPerShortRecord = 1 << 10;
// Without this, a quiet node's memory would rise for hours before it met the limit on weight.
constexpr std::size_t kSecondsKept = 60;
constexpr std::size_t kMostReaders = 16;
constexpr Duration kReaderGoneAfter = 10s;

std::size_t weight(const Event& event) {
  const auto weigh = [](const auto& any) -> std::size_t {
    if constexpr (requires { any.unneeded; })
      return 1 + ((any.stage.changes.size() + any.unneeded.size()) / 10);
    if constexpr (requires { any.stage; }) return 1 + (any.stage.changes.size() / 10);
    return 1;
  };
  return std::visit(weigh, event);
}

// A whole matching also tells of the epochs before its own, which may not be known.
bool is_known(const Event& event, const KnownStages& known) {
  if (const auto* committed = std::get_if<StageCommitted>(&event))
    return known.has({committed->epoch, committed->term});
  const auto* applied = std::get_if<StageApplied>(&event);
  return applied != nullptr && !applied->whole && known.has(applied->stamp);
}

Time time_of(const Event& event) {
  return std::visit(Overloaded{[](const StageCommitted& stage) { return stage.applied_at; },
                               [](const auto& other) { return other.at; }},
                    event);
}

}  // namespace

void EventLog::note_time(Time at) {
  if (at < second_ends_) return;
  second_ends_ = at + 1s;
  std::erase_if(readers_, [&](const Reader& reader) { return at > reader.heard_at + kReaderGoneAfter; });
  seconds_.push_back(first_ + events_.size());
  if (seconds_.size() > kSecondsKept + 1) seconds_.pop_front();
}

void EventLog::keep_for(NodeId reader, Time now, std::uint64_t next) {
  std::erase_if(readers_, [&](const Reader& each) { return each.id == reader; });
  if (readers_.size() == kMostReaders) readers_.erase(readers_.begin());
  readers_.push_back({reader, now, next});
}

bool EventLog::may_forget_oldest() const {
  if (first_ >= seconds_.front() && (weight_ <= most_kept_ || events_.size() == 1)) return false;
  return weight_ > kMostUnread ||
         std::ranges::all_of(readers_, [&](const Reader& reader) { return reader.next > first_; });
}

void EventLog::add(Event event) {
  note_time(time_of(event));
  weight_ += weight(event);
  events_.push_back(std::move(event));
  while (may_forget_oldest()) {
    weight_ -= weight(events_.front());
    events_.pop_front();
    ++first_;
  }
}

std::vector<Event> EventLog::drain() {
  std::vector<Event> all(std::make_move_iterator(events_.begin()), std::make_move_iterator(events_.end()));
  events_.clear();
  first_ += all.size();
  weight_ = 0;
  return all;
}

void EventLog::fill(const RecordRequest& request, Record& record) const {
  record.asked_at = request.asked_at;
  if (!request.events) return;
  std::uint64_t end = first_ + events_.size();
  std::uint64_t next = request.skip_history && end > first_ ? end - 1 : first_;
  if (request.incarnation == record.incarnation) next = std::clamp(request.next_event, first_, end);
  if (request.known) {
    while (next < end && is_known(events_[next - first_], *request.known)) ++next;
    while (next < end && time_of(events_[end - 1 - first_]) > record.as_of - request.known->patience) --end;
  }
  record.first_event = next;
  const std::size_t most = request.short_reply ? kMostPerShortRecord : kMostPerRecord;
  for (std::size_t taken = 0; next < end && taken < most; ++next) {
    record.events.push_back(events_[next - first_]);
    taken += weight(record.events.back());
  }
  record.more_events = next < end;
}

}  // namespace heliostat
