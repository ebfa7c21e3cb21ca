#pragma once

#include <algorithm>
#include <cstdlib>

#include "base/units.h"

namespace heliostat {

// When one pair sent the bytes that it is gathering for frames off its circuits, and whether it sent them at
// a steady rate. A receiver needs both to charge them to the right rounds.
class SendSpan {
 public:
  // What the pair sent during one stretch of constant rates.
  struct Sent {
    Time start;
    Time end;
    ShortRate on_rotors;
    ShortRate on_others;
  };

  [[nodiscard]] bool empty() const { return start_ == kNever; }
  [[nodiscard]] Time start() const { return start_; }
  [[nodiscard]] Time end() const { return end_; }
  // One step alone does not show that: its bytes may all have come in its first instant.
  [[nodiscard]] bool steady() const { return repeated_ && !changed_; }

  [[nodiscard]] bool continued_by(const Sent& sent) const {
    return sent.start == end_ && alike(sent.on_rotors, on_rotors_) && alike(sent.on_others, on_others_);
  }

  void add(const Sent& sent) {
    repeated_ = continued_by(sent);
    if (!repeated_) {
      on_rotors_ = sent.on_rotors;
      on_others_ = sent.on_others;
    }
    changed_ = !empty() && (changed_ || !repeated_);
    end_ = empty() ? sent.end : std::max(end_, sent.end);
    start_ = std::min(start_, sent.start);
  }

  // The bytes have left. The rates are kept, to judge the next by.
  void clear() { start_ = kNever; }

 private:
  // But for rounding.
  static bool alike(ShortRate a, ShortRate b) { return std::abs(a.value - b.value) <= 1 + b.value / 4096; }

  Time start_ = kNever;
  Time end_ = kLongAgo;
  ShortRate on_rotors_;
  ShortRate on_others_;
  bool repeated_ = false;
  bool changed_ = false;
};

}  // namespace heliostat
