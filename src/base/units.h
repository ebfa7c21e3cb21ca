// Time, bytes and rates, all as integers so that replay is exact.
#pragma once

#include <chrono>
#include <compare>
#include <concepts>
#include <cstdint>

namespace heliostat {

using namespace std::chrono_literals;

// A node's own clock. It never steps, and starts near Unix time, so the clocks of different nodes are
// close but not equal. Safety may rest on their rates only.
struct NodeClock {};
using Duration = std::chrono::nanoseconds;
using Time = std::chrono::time_point<NodeClock, Duration>;
inline constexpr Time kNever = Time::max();

inline constexpr Time kLongAgo = Time(-24h * 365);  // Before any clock's start, and safe to subtract.

// Whether a time from another node is one that a clock could show, so that arithmetic on it cannot overflow.
constexpr bool is_plausible(Time time) { return time >= kLongAgo && time < Time(24h * 365 * 200); }

// The first time after `now` that is `phase` past a multiple of `period`.
constexpr Time next_multiple(Time now, Duration period, Duration phase = {}) {
  const Duration past = (now.time_since_epoch() - phase) % period;
  return now - past + (past < 0s ? 0s : period);
}

constexpr std::int64_t whole_us(Duration span) {
  return std::chrono::floor<std::chrono::microseconds>(span).count();
}
constexpr double in_ms(Duration span) { return std::chrono::duration<double, std::milli>(span).count(); }

template <class Tag>
struct Quantity {
  std::int64_t value = 0;

  constexpr Quantity() = default;
  constexpr explicit Quantity(std::integral auto amount) : value(static_cast<std::int64_t>(amount)) {}
  friend constexpr auto operator<=>(Quantity, Quantity) = default;
  friend constexpr Quantity operator+(Quantity a, Quantity b) { return Quantity(a.value + b.value); }
  friend constexpr Quantity operator-(Quantity a, Quantity b) { return Quantity(a.value - b.value); }
  friend constexpr Quantity operator*(Quantity a, std::int64_t n) { return Quantity(a.value * n); }
  friend constexpr Quantity operator/(Quantity a, std::int64_t n) { return Quantity(a.value / n); }
  friend constexpr std::int64_t operator/(Quantity a, Quantity b) { return a.value / b.value; }
  constexpr Quantity& operator+=(Quantity other) { return *this = *this + other; }
  constexpr Quantity& operator-=(Quantity other) { return *this = *this - other; }
};

using Bytes = Quantity<struct BytesTag>;
using Rate = Quantity<struct RateTag>;  // Megabits a second, which is bits a microsecond.

// A rate below 2 Pb/s in half the space, for tables whose cost is their cache lines.
struct ShortRate {
  std::int32_t value = 0;

  constexpr ShortRate() = default;
  constexpr ShortRate(Rate rate) : value(static_cast<std::int32_t>(rate.value)) {}
  constexpr operator Rate() const { return Rate(value); }
  friend constexpr auto operator<=>(ShortRate, ShortRate) = default;
};

constexpr Rate gbps(std::int64_t count) { return Rate(count * 1000); }
constexpr Bytes mib(std::int64_t count) { return Bytes(count << 20); }

// a * b / c, rounded toward zero, without overflow in between.
constexpr std::int64_t mul_div(std::int64_t a, std::int64_t b, std::int64_t c) {
  std::int64_t product = 0;
  if (!__builtin_mul_overflow(a, b, &product)) return product / c;
  return static_cast<std::int64_t>(static_cast<__int128>(a) * b / c);
}

inline constexpr std::int64_t kRateNanosPerByte = 8000;  // One byte takes 8,000 ns at 1 Mb/s.

constexpr Bytes operator*(Rate rate, Duration span) {
  return Bytes(mul_div(rate.value, span.count(), kRateNanosPerByte));
}
constexpr Rate operator/(Bytes bytes, Duration span) {
  return Rate(mul_div(bytes.value, kRateNanosPerByte, span.count()));
}
constexpr Duration operator/(Bytes bytes, Rate rate) {
  return Duration(mul_div(bytes.value, kRateNanosPerByte, rate.value));
}

// A running total that may wrap, as a full fabric passes 2^63 bytes within hours. Differences stay exact.
struct ByteCounter {
  std::uint64_t value = 0;

  constexpr ByteCounter& operator+=(Bytes bytes) {
    value += static_cast<std::uint64_t>(bytes.value);
    return *this;
  }
  friend constexpr Bytes operator-(ByteCounter a, ByteCounter b) { return Bytes(a.value - b.value); }
  friend constexpr bool operator==(ByteCounter, ByteCounter) = default;
};

}  // namespace heliostat
