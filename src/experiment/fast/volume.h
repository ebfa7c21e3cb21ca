// Rates that are fine enough for the slowest row, and the exact amounts that they add up to.
#pragma once

#include <utility>

#include "base/units.h"

namespace heliostat::fast {

// Bits a second. That is also bytes in kBitRateSpan, so a rule that deals out the bytes of a span can deal
// out rates.
using BitRate = Quantity<struct BitRateTag>;
inline constexpr Duration kBitRateSpan = 8s;

constexpr BitRate in_bits(Rate rate) { return BitRate((rate * kBitRateSpan).value); }
// To the nearest, so that a change and its opposite cancel.
constexpr Rate to_rate(BitRate rate) {
  constexpr std::int64_t kUnit = in_bits(Rate(1)).value;
  return Rate((rate.value + (rate.value < 0 ? -kUnit : kUnit) / 2) / kUnit);
}

// Bytes with their fractions, none of which is ever rounded away.
class Volume {
 public:
  void add(BitRate rate, Duration span) { parts_ += Parts{rate.value} * span.count(); }
  void add(Bytes bytes) { parts_ += Parts{bytes.value} * kPartsOfByte; }
  void add(const Volume& other) { parts_ += other.parts_; }

  // Leaves less than a byte.
  Bytes take_whole() {
    const auto narrow = static_cast<std::int64_t>(parts_);
    const Bytes whole(narrow == parts_ ? narrow / kPartsOfByte
                                       : static_cast<std::int64_t>(parts_ / kPartsOfByte));
    add(Bytes() - whole);
    return whole;
  }

 private:
  __extension__ using Parts = __int128;
  static constexpr std::int64_t kPartsOfByte = kBitRateSpan.count();

  Parts parts_ = 0;
};

// A rate, and what it has brought. Changes may be told in any order.
class RunningVolume {
 public:
  [[nodiscard]] BitRate rate() const { return rate_; }
  [[nodiscard]] const Volume& fraction() const { return volume_; }

  void change(Time at, BitRate by) {
    volume_.add(by, since_ - at);
    rate_ += by;
  }
  // No change so far may be later than `until`.
  Bytes take(Time until) {
    volume_.add(rate_, until - std::exchange(since_, until));
    return volume_.take_whole();
  }
  // The same, but it forgets the fraction.
  Bytes take_rounded_down(Time until) {
    const Bytes whole = take(until);
    volume_ = {};
    return whole;
  }

 private:
  BitRate rate_;
  Time since_;
  Volume volume_;
};

}  // namespace heliostat::fast
