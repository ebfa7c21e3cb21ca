#pragma once

#include <deque>

#include "protocol/record.h"

namespace heliostat {

// A node's most recent events, numbered from 0, for observers to poll. It keeps those of the last minute,
// or fewer if they are many. Seconds in which nothing happened do not count, so a pause loses none.
class EventLog {
 public:
  EventLog() = default;
  // In units of a small event, about 64 bytes.
  explicit EventLog(std::size_t most_kept) : most_kept_(most_kept) {}

  void add(Event event);
  // Copies the events that `request` has not seen into `record`, whose incarnation and time must be set.
  void fill(const RecordRequest& request, Record& record) const;

 private:
  void note_time(Time at);

  std::size_t most_kept_ = 1 << 17;  // Several seconds of a busy host.
  std::deque<Event> events_;
  std::uint64_t first_ = 0;
  std::size_t weight_ = 0;
  std::deque<std::uint64_t> seconds_;  // The first event of each.
  Time second_ends_ = Time::min();
};

}  // namespace heliostat
