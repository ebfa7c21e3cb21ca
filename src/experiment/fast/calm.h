#pragma once

#include "experiment/fast/outlook.h"

namespace heliostat::fast {

// Judges how far the meters and the leader may run ahead of the ToRs' queues.
//
// All that the queues tell them is what flows bring, and that a ToR's buffer has filled or emptied. The
// fabric is *calm* while they have had no such news, and the traffic presses little harder than it has since
// the last. News may still come by surprise, and is then heard late, but by only a small part of the calm
// before it.
class Calm {
 public:
  // Operators' requests come at those times, and count as news.
  Calm(const Fabric& fabric, std::span<const Time> requests)
      : watch_(2 * (fabric.flight_time() + fabric.control.report_period)), requests_(requests) {}

  void hear_news(Time at) {
    if (at <= news_at_) return;
    news_at_ = at;
    borne_ = {};
  }

  [[nodiscard]] Time next_request() const { return requests_.empty() ? kNever : requests_.front(); }
  void pass_requests(Time end) {
    for (; next_request() < end; requests_ = requests_.subspan(1)) hear_news(end);
  }

  // Takes the pressures of a window out of the outlook.
  void pass(Time end, std::deque<Pressure>& pressures) {
    for (; !pressures.empty() && pressures.front().from < end; pressures.pop_front()) {
      const Pressure& pressure = pressures.front();
      if (is_usual(pressure)) continue;
      borne_ = {end, std::max(borne_.at_tor, pressure.at_tor), std::max(borne_.at_host, pressure.at_host)};
    }
  }

  // The longest batch of windows that may begin now, which is 0 unless it is calm.
  [[nodiscard]] Duration longest_batch(Time now) const {
    const Duration span = std::min((now - news_at_) / kCalmForEachBatch, kLongestBatch);
    return span < kShortestBatch || now < borne_.from + watch_ ? 0s : span;
  }

  [[nodiscard]] Time first_unusual(const std::deque<Pressure>& pressures) const {
    const auto found =
        std::ranges::find_if_not(pressures, [&](const Pressure& each) { return is_usual(each); });
    return found == pressures.end() ? kNever : found->from;
  }

 private:
  static constexpr std::int64_t kCalmForEachBatch = 16;
  static constexpr Duration kShortestBatch = 10ms;
  static constexpr Duration kLongestBatch = 640ms;
  static constexpr float kUsualRise = 1.1F;

  [[nodiscard]] bool is_usual(const Pressure& pressure) const {
    return !pressure.flows && pressure.at_tor <= borne_.at_tor * kUsualRise &&
           pressure.at_host <= borne_.at_host * kUsualRise;
  }

  Duration watch_;  // How long an unusual pressure takes to bring news, if it does.
  std::span<const Time> requests_;
  Time news_at_ = kTraceStart;
  Pressure borne_;  // The highest since then. Its time is that of the last unusual one.
};

}  // namespace heliostat::fast
