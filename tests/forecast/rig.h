// Plays streams to a forecaster as exact reports, and keeps what it tells the planner.
#pragma once

#include <gmock/gmock.h>

#include <map>

#include "control/forecast/forecaster.h"

namespace heliostat {

class ForecastRig {
 public:
  explicit ForecastRig(Learning learning = Learning::kSequence) : fabric_(fabric_for(learning)) {}

  // ToR 0 sends so many links to `dst`.
  void send(Duration start, Duration length, int dst, int links = 1) {
    steps_.emplace(Time(start), std::pair(TorId(dst), links));
    steps_.emplace(Time(start + length), std::pair(TorId(dst), -links));
  }
  [[nodiscard]] Notice notice(Duration start, Duration length, int dst, double links = 1) const {
    const Rate rate(std::llround(links * static_cast<double>(fabric_.link.value)));
    return {Time(start), length, rate * length, TorId(0), TorId(dst)};
  }
  void announce(std::string_view job, const std::vector<Notice>& notices) {
    next_ = now;
    forecaster.announce(now, job, notices);
  }
  void withdraw(std::string_view job) {
    next_ = now;
    forecaster.withdraw(now, job);
  }

  // Calls the forecaster only when it has asked for that, or has had input.
  void run_to(Duration end) {
    for (;;) {
      const Time step = steps_.empty() ? kNever : steps_.begin()->first;
      if (std::min(step, next_) > Time(end)) break;
      now = std::min(step, next_);
      if (step == now) report();
      const Forecaster::Slice slice = forecaster.advance(now, [&](TorId) { return row_.view(); });
      for (const Expectation& news : slice.news) {
        expected_[news.dst.value] = news.circuits;
        asked += news.circuits;
      }
      next_ = slice.next;
    }
    now = Time(end);
    std::erase_if(expected_, [](const auto& pair) { return pair.second == 0; });
  }
  // Circuits by receiver.
  const std::map<int, int>& expected_at(Duration time) {
    run_to(time);
    return expected_;
  }
  [[nodiscard]] bool asleep() const { return next_ == kNever; }

 private:
  static Fabric fabric_for(Learning learning) {
    Fabric fabric{.tors = 512};
    fabric.planner.learning = learning;
    return fabric;
  }

  void report() {
    for (; !steps_.empty() && steps_.begin()->first == now; steps_.erase(steps_.begin()))
      links_[steps_.begin()->second.first] += steps_.begin()->second.second;
    row_.pairs.clear();
    for (const auto& [dst, links] : links_) {
      if (links > 0) row_.pairs.push_back({dst, fabric_.link * links});
    }
    forecaster.heard(TorId(0));
  }

  Fabric fabric_;
  std::multimap<Time, std::pair<TorId, int>> steps_;
  std::map<TorId, int> links_;
  DemandRow row_;
  std::map<int, int> expected_;
  Time next_;

 public:
  Forecaster forecaster{fabric_};
  Time now;
  int asked = 0;  // Circuits, over all news.
};

using Expected = std::map<int, int>;

}  // namespace heliostat
