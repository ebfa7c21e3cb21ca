// Tells the drops that a trial causes from those that the fabric has anyway.
#pragma once

#include <deque>
#include <optional>

#include "fabric/overflow.h"

namespace heliostat::planning {

// Drops are counted over a sliding window. At first none is usual. After a failed trial, the time in which
// nothing rests is cut into spans, and the usual drops are the lesser of the worst windows of the last two.
// So one burst, or the tail of a trial's own drops, excuses nothing. Spans grow, to take in rare drops too.
class DropWatch {
 public:
  explicit DropWatch(Duration window) : window_(window), span_(window) {}

  void note(Time now, Overflow overflow);
  // An outage has begun or ended, so the drops so far say nothing, and none becomes usual before that time.
  void doubt_until(Time until);
  void trial_began(Time now);
  void trial_failed(Time now);

  // Whether it has seen enough since the last failure to judge another trial.
  [[nodiscard]] bool ready() const { return ready_; }
  [[nodiscard]] bool drops_anyway() const { return usual_ > Bytes(); }
  [[nodiscard]] bool drops_more() const;
  // A buffer that fills slowly drops nothing until it is full.
  [[nodiscard]] bool queues_grow() const;

 private:
  struct Sample {
    Time at;
    Overflow overflow;
  };

  [[nodiscard]] Bytes dropped_since(Time from) const;
  void end_span(Time now);

  Duration window_;
  std::deque<Sample> samples_;  // Those of the window, and the last before it.
  Time trial_from_ = kLongAgo;
  Time doubted_until_ = kLongAgo;
  Duration span_;
  Time span_from_ = kNever;
  Bytes worst_;
  std::optional<Bytes> worst_before_;
  Bytes usual_;
  bool ready_ = true;
  bool was_clean_ = false;
};

}  // namespace heliostat::planning
