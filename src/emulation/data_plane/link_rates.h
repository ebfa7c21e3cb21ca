#pragma once

#include <algorithm>
#include <vector>

#include "base/prefetch.h"
#include "emulation/data_plane/uplink_ports.h"
#include "protocol/frame_batcher.h"

namespace heliostat {

// What the link model has told of one host's ToRs, from as far back as their senders may still need it.
class LinkRates {
 public:
  LinkRates(const Site& site, HostId host)
      : first_(site.layout.first_tor(host)),
        patience_(100ms + (3 * load_report_period(site))),
        kept_for_(patience_ + longest_wait_for_stall(site.fabric)),
        tors_(site.layout.tors_of(host).size()) {}

  // Returns false if an answer before this one was lost.
  bool hear(Time now, LoadAnswer& answer) {
    answered_before_ = answered_until_;
    answered_until_ = std::max(answered_until_, std::min(answer.until, now));
    for (TorRates& rates : answer.rates) {
      const auto index = static_cast<std::size_t>(rates.tor.value - first_.value);
      if (index >= tors_.size()) continue;
      // Each move shifts all that is left, so an idle ToR's old rates go in batches.
      if (Tor& tor = tors_[index]; !tor.later.empty() && tor.later.front().from < now - kept_for_ - patience_)
        move_on(tor, now - kept_for_);
      // The model knows how far our clock is from its own only roughly.
      rates.from = std::min(rates.from, now);
      tors_[index].later.push_back(std::move(rates));
    }
    return answer.sequence == std::exchange(last_answer_, answer.sequence) + 1;
  }

  // Steps that end by then may be settled. A model that is slow or gone is waited for only so long.
  [[nodiscard]] Time known_until(Time now) const { return std::max(answered_until_, now - patience_); }
  // The same without the last answer, which may cover a long stretch at once.
  [[nodiscard]] Time known_before(Time now) const { return std::max(answered_before_, now - patience_); }
  // When `time` will be known, if no answer comes.
  [[nodiscard]] Time when_known(Time time) const {
    return time <= answered_until_ ? kLongAgo : time + patience_;
  }

  struct Stretch {
    const TorRates* rates = nullptr;  // Valid until the next call.
    Time end;
    bool answered = true;
  };
  // For the ToR at this place in the host. What came before `time` is forgotten. A time with no answer shows
  // no load.
  Stretch at(std::size_t index, Time time) {
    if (time >= answered_until_) return {&none_, kNever, false};
    Tor& tor = tors_[index];
    move_on(tor, time);
    return {&tor.current, tor.later.empty() ? answered_until_ : tor.later.front().from};
  }
  void prefetch(std::size_t index) const { heliostat::prefetch(std::span(&tors_[index], 1)); }

 private:
  struct Tor {
    TorRates current;
    std::vector<TorRates> later;
  };

  static void move_on(Tor& tor, Time time) {
    const auto next =
        std::ranges::find_if(tor.later, [&](const TorRates& rates) { return rates.from > time; });
    if (next == tor.later.begin()) return;
    tor.current = std::move(next[-1]);
    tor.later.erase(tor.later.begin(), next);
  }

  TorId first_;
  Duration patience_;
  Duration kept_for_;
  std::vector<Tor> tors_;
  TorRates none_;
  Time answered_until_ = kLongAgo;
  Time answered_before_ = kLongAgo;
  std::uint64_t last_answer_ = 0;
};

}  // namespace heliostat
