#pragma once

#include <set>
#include <span>

#include "protocol/node.h"

namespace heliostat {

// The clock by which the log's notices start. The leader keeps it, and the others read it from the leader, so
// that it runs on unbroken whoever leads next and whatever that replica's own clock shows.
class NoticeClock {
 public:
  // How far it is ahead of this replica's own, once that is known.
  [[nodiscard]] std::optional<Duration> ahead() const {
    return known_ ? std::optional(ahead_) : std::nullopt;
  }
  void set(Duration ahead) {
    ahead_ = ahead;
    known_ = true;
  }

  // `leader` is the one that this replica follows or is.
  void receive(Time now, Time date, ReplicaId from, NoticeSync message, std::optional<ReplicaId> leader,
               Outbox& out) {
    if (!message.time) {
      out.send(node_of(from), NoticeSync{message.asked_at, known_ ? now + ahead_ : kUnknown, date});
    } else if (message.time == kUnknown) {
      lacking_.insert(from);
    } else if ((!known_ || from == leader) && message.asked_at <= now &&
               now - message.asked_at <= kLongestSoundRoundTrip) {
      set(corrected_lead(ahead_, message.asked_at, *message.time, now));
    }
  }

  // Whether that replica has said that it does not know it.
  [[nodiscard]] bool is_unknown_to(ReplicaId other) const { return lacking_.contains(other); }

  // Once this time has come, call ask() with the leader or, while the clock is unknown, with all.
  [[nodiscard]] Time ask_at() const { return ask_at_; }
  void ask(Time now, Time date, std::span<const ReplicaId> others, Outbox& out) {
    ask_at_ = now + (known_ ? kAskPeriod : kFirstAskPeriod);
    for (const ReplicaId other : others) out.send(node_of(other), NoticeSync{now, std::nullopt, date});
  }

 private:
  static constexpr Time kUnknown = kLongAgo;  // As an answer.
  static constexpr Duration kFirstAskPeriod = 20ms;
  static constexpr Duration kAskPeriod = 100ms;
  static constexpr Duration kLongestSoundRoundTrip = 1s;  // A slower answer says too little.

  Duration ahead_{};
  bool known_ = false;
  std::set<ReplicaId> lacking_;
  Time ask_at_;
};

}  // namespace heliostat
