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
// during a move that lasts about as long. So the load is predicted: a ToR expects to relay as much as the
// others on its host are now asking of relays, but no more than the whole fabric was last heard to. The
// frames that really come correct the prediction, so over a few periods a ToR gives up exactly what it
// relayed. ToRs are numbered from 0 within the host.
class TransitLoad {
 public:
  static constexpr std::int64_t kMemoryPeriods = 6;

  // Frames take about a `period` for each hop. A byte passes `relays_percent` hundredths of a relay on
  // average.
  TransitLoad(std::size_t tors, Duration period, std::int64_t relays_percent, Rate most_sending)
      : tors_(tors),
        memory_(period * kMemoryPeriods),
        relays_percent_(relays_percent),
        most_sending_(most_sending),
        // If one ToR could predict away all of its neighbours' capacity, the first to send would keep them
        // silent.
        sample_percent_(std::max({100 * (std::ssize(tors_) - 1), 2 * relays_percent, std::int64_t{1}})) {}

  // The ToR has passed on a frame.
  void relayed(std::size_t tor, Time now, Bytes bytes) {
    fade(tors_[tor], now);
    tors_[tor].unexpected = std::min(tors_[tor].unexpected + bytes, kMostUnexpected);
  }

  // The ToR now sends this much of its own through relays.
  void set_sending(std::size_t tor, Rate rate) {
    all_sending_ += rate - std::exchange(tors_[tor].sending, rate);
  }

  [[nodiscard]] Rate mean_sending() const { return all_sending_ / std::ssize(tors_); }
  // The mean over the whole fabric is at most this.
  void set_most_sending(Rate rate) { most_sending_ = rate; }

  void prefetch(std::size_t tor) const { heliostat::prefetch(std::span(&tors_[tor], 1)); }

  // The load on a ToR during its next step, which lasts `span`.
  Rate charge(std::size_t tor, Time now, Duration span) {
    Account& account = tors_[tor];
    fade(account, now);
    const Rate expected = std::min((all_sending_ - account.sending) * relays_percent_ / sample_percent_,
                                   most_sending_ * relays_percent_ / 100);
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
  std::int64_t relays_percent_;
  Rate most_sending_;
  std::int64_t sample_percent_;
  Rate all_sending_;
};

}  // namespace heliostat
