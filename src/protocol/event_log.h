#pragma once

#include <deque>
#include <vector>

#include "protocol/record.h"

namespace heliostat {

// A node's most recent events, numbered from 0, for observers to poll. It keeps those of the last minute,
// or fewer if they are many. Seconds in which nothing happened do not count, so a pause loses none.
// Beyond that, it keeps what a reader has yet to fetch, up to kMostUnread.
class EventLog {
 public:
  static constexpr std::size_t kMostUnread = 1 << 22;

  EventLog() = default;
  // In units of a small event, about 64 bytes.
  explicit EventLog(std::size_t most_kept) : most_kept_(most_kept) {}

  void add(Event event);
  // For a log that nobody polls: removes all its events.
  std::vector<Event> drain();
  // Keeps the events from `next` on, until the reader moves on or has been silent for ten seconds.
  void keep_for(NodeId reader, Time now, std::uint64_t next);
  // Copies the events that `request` has not seen into `record`, whose incarnation and time must be set.
  void fill(const RecordRequest& request, Record& record) const;

 private:
  struct Reader {
    NodeId id;
    Time heard_at;
    std::uint64_t next = 0;
  };

  void note_time(Time at);
  [[nodiscard]] bool may_forget_oldest() const;

  std::size_t most_kept_ = 1 << 17;  // Several seconds of a busy host.
  std::deque<Event> events_;
  std::uint64_t first_ = 0;
  std::size_t weight_ = 0;
  std::deque<std::uint64_t> seconds_;  // The first event of each.
  Time second_ends_ = Time::min();
  std::vector<Reader> readers_;  // The one heard last is last.
};

}  // namespace heliostat
