#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "base/units.h"

namespace heliostat {

// How much of each ToR's uplinks of one kind goes to relaying, which comes before the ToR's own traffic.
//
// Transit frames arrive a frame period or more after their bytes were sent, too late to hold back a source
// during a move that lasts about as long. So in a fabric too large for the link model the load is predicted:
// a ToR expects to relay the mean of what all ToRs ask of relays. The frames that really come correct that,
// so over a few periods a ToR gives up exactly what it relayed. ToRs are numbered from 0 within the host.
class TransitLoad {
 public:
  static constexpr std::int64_t kMemoryPeriods = 6;

  // Frames take about a `period` for each hop. The fabric's mean can move by `margin` before that is news.
  TransitLoad(std::size_t tors, Duration period, Rate margin)
      : tors_(tors), memory_(period * kMemoryPeriods), margin_(margin) {}

  // The ToR has passed on a frame.
  void relayed(std::size_t tor, Time now, Bytes bytes) {
    fade(tors_[tor], now);
    tors_[tor].unexpected = std::min(tors_[tor].unexpected + bytes, kMostUnexpected);
  }

  // The ToR now sends this much of its own through relays, counted once for each relay.
  void set_sending(std::size_t tor, Rate rate) {
    all_sending_ += rate - std::exchange(tors_[tor].sending, rate);
  }

  [[nodiscard]] Rate mean_sending() const { return all_sending_ / std::ssize(tors_); }
  void hear_mean(Rate rate) {
    fabric_mean_ = rate;
    own_mean_then_ = mean_sending();
  }

  void prefetch(std::size_t tor) const { heliostat::prefetch(std::span(&tors_[tor], 1)); }

  // The load on a ToR during its next step, which lasts `span`.
  Rate charge(std::size_t tor, Time now, Duration span) {
    Account& account = tors_[tor];
    fade(account, now);
    // Until there is news, the fabric is taken to move as this host does.
    const Rate expected = std::max(
        fabric_mean_ + std::clamp(mean_sending() - own_mean_then_, Rate() - margin_, margin_), Rate());
    const Rate load = expected + account.unexpected / memory_;
    account.unexpected -= expected * span;
    return std::max(load, Rate());
  }

 private:
  static constexpr std::int64_t kFadesInMemory = 16;
  static constexpr Bytes kMostUnexpected{std::int64_t{1}
                                         << 46};  // Beyond any real load; keeps sums in range.

  struct Account {
    Rate sending;
    Bytes unexpected;  // Relayed, less expected, fading with age.
    Time faded_at;
  };

  void fade(Account& account, Time now) const {
    const Duration age = now - account.faded_at;
    if (age < memory_ / kFadesInMemory) return;
    const Duration kept = std::max(memory_ * 2 - age, 0ns);  // Close to exp(-age / memory), in integers.
    account.unexpected = Bytes(mul_div(account.unexpected.value, kept.count(), (memory_ * 2 + age).count()));
    account.faded_at = now;
  }

  std::vector<Account> tors_;
  Duration memory_;
  Rate margin_;
  Rate fabric_mean_;
  Rate own_mean_then_;
  Rate all_sending_;
};

}  // namespace heliostat
