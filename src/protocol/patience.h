#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace heliostat {

// How long a client listens before it blames a peer for silence. Time in which the client itself was held up
// does not count: see Node::held_up().
class Patience {
 public:
  explicit Patience(Duration span) : span_(span) {}

  void start(Time now) { end_ = now + span_; }
  // What it knew before a hold-up that was longer than the whole span is old, so it starts over. That happens
  // only once, or a client that is starved for good would never end.
  void held_up(Time now, Duration held) {
    if (end_ == kNever) return;
    if (held >= span_ && !std::exchange(started_over_, true)) return start(now);
    if (now - held < end_) end_ = std::min(end_ + held, now + span_);
  }
  // kNever until it has started.
  [[nodiscard]] Time end() const { return end_; }

 private:
  Duration span_;
  Time end_ = kNever;
  bool started_over_ = false;
};

}  // namespace heliostat
