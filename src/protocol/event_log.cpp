#include "protocol/event_log.h"

#include "base/overloaded.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostPerRecord = 1 << 13;  // In small events: one short reply.
// Without this, a quiet node's memory would rise for hours before it met the limit on weight.
constexpr std::size_t kSecondsKept = 60;

std::size_t weight(const Event& event) {
  const auto weigh = [](const auto& any) -> std::size_t {
    if constexpr (requires { any.stage; }) return 1 + (any.stage.changes.size() / 10);
    return 1;
  };
  return std::visit(weigh, event);
}

// A whole matching also tells of the epochs before its own, which may not be known.
bool is_known(const Event& event, const KnownStages& known) {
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
  seconds_.push_back(first_ + events_.size());
  if (seconds_.size() > kSecondsKept + 1) seconds_.pop_front();
}

void EventLog::add(Event event) {
  note_time(time_of(event));
  weight_ += weight(event);
  events_.push_back(std::move(event));
  while (first_ < seconds_.front() || (weight_ > most_kept_ && events_.size() > 1)) {
    weight_ -= weight(events_.front());
    events_.pop_front();
    ++first_;
  }
}

void EventLog::fill(const RecordRequest& request, Record& record) const {
  if (!request.events) return;
  record.asked_at = request.asked_at;
  std::uint64_t end = first_ + events_.size();
  std::uint64_t next =
      request.incarnation == record.incarnation ? std::clamp(request.next_event, first_, end) : first_;
  if (request.known) {
    while (next < end && is_known(events_[next - first_], *request.known)) ++next;
    while (next < end && time_of(events_[end - 1 - first_]) > record.as_of - request.known->patience) --end;
  }
  record.first_event = next;
  for (std::size_t taken = 0; next < end && taken < kMostPerRecord; ++next) {
    record.events.push_back(events_[next - first_]);
    taken += weight(record.events.back());
  }
  record.more_events = next < end;
}

}  // namespace heliostat
