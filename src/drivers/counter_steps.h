#pragma once

#include <algorithm>

#include "agents/tor/tor_driver.h"
#include "base/work_list.h"
#include "protocol/read_schedule.h"

namespace heliostat {

// No read of a real counter is exactly on time. This tells a listener the rates that were measured, over the
// steps of the ToR's read schedule.
class CounterSteps {
 public:
  // `arrivals` outlives this.
  CounterSteps(const Site& site, TorId self, ArrivalListener& arrivals, Time now)
      : schedule_(site, site.layout.host_of(self)),
        smoothing_(kSmoothedOver / site.fabric.link),
        longest_pause_(std::max(longest_counter_gap(site.fabric) / 4, 2 * schedule_.period())),
        quiet_after_(site.fabric.control.quiet_after),
        longest_uncounted_(std::max<Duration>(1s, site.fabric.control.lease / 2)),
        self_(self),
        arrivals_(arrivals),
        told_until_(step_end(now)),
        all_tors_(site.fabric.tors),
        counted_(site.fabric.tors + 1),
        idle_from_(site.fabric.tors + 1),
        active_(site.fabric.tors + 1) {}

  [[nodiscard]] const ReadSchedule& schedule() const { return schedule_; }
  // `dst` may be kAllTors.
  void count(TorId dst, Bytes bytes) {
    dst = std::min(dst, all_tors_);
    counted_[dst] = std::min(counted_[dst] + bytes, kMaxRunBytes);
    active_.add(dst);
  }

  // Ends a read, which covered `span`. It is added to the next if no step has ended since the last.
  void end_read(Time now, Duration span) {
    measured_ += span;
    const Time end = step_end(now);
    if (end == told_until_ || measured_ <= Duration()) return;
    const Time start = std::exchange(told_until_, end);
    // After a silence, what has been counted is not stretched over it.
    const Duration told = std::min(end - start, measured_ + 2 * schedule_.period());
    if (measured_at_ != kLongAgo && end - told > counted_until_ + longest_uncounted_) ++gaps_;
    counted_until_ = now + (now - std::max(measured_at_, now - measured_));
    runs_.clear();
    measured_in_all_ += told;
    std::vector<TorId> unfinished;
    active_.drain([&](TorId dst) {
      Bytes& left = counted_[dst];
      const bool whole = measured_ >= smoothing_ || left < kLeastHeldBack;
      const Bytes bytes = whole ? left : Bytes(mul_div(left.value, measured_.count(), smoothing_.count()));
      left -= bytes;
      if (bytes > Bytes()) idle_from_[dst] = measured_in_all_ + quiet_after_;
      if (left > Bytes()) unfinished.push_back(dst);
      const __int128 scaled = static_cast<__int128>(bytes.value) * told.count() / measured_.count();
      runs_.push_back({dst == all_tors_ ? kAllTors : dst,
                       Bytes(static_cast<std::int64_t>(std::min<__int128>(scaled, kMaxRunBytes.value)))});
    });
    for (const TorId dst : unfinished) active_.add(dst);
    std::ranges::sort(runs_, {}, &ArrivalRun::dst);
    measured_ = {};
    measured_at_ = now;
    has_rates_ = true;
    rates_.clear();
    for (const ArrivalRun& run : runs_) rates_.emplace_back(run.dst, run.bytes / told);
    tell(end - told, end);
  }

  // Traffic goes on while its counters cannot be read, and a listener takes silence for none. So the last
  // rates are repeated until they are `longest` old. Call it at each tick.
  void bridge_silence(Time now, Duration longest) {
    has_rates_ = now < measured_at_ + longest;
    if (!overdue(now, told_until_) || !has_rates_) return;
    const Time end = step_end(now);
    const Time start = std::exchange(told_until_, end);
    runs_.clear();
    for (const auto& [dst, rate] : rates_)
      runs_.push_back({dst, std::min(rate * (end - start), kMaxRunBytes)});
    // A pair that may only have paused is kept alive, but too thinly to earn a circuit.
    for (const TorId dst : idle_from_.ids()) {
      if (!may_send_to(dst)) continue;
      const TorId named = dst == all_tors_ ? kAllTors : dst;
      auto run = std::ranges::lower_bound(runs_, named, {}, &ArrivalRun::dst);
      if (run == runs_.end() || run->dst != named) run = runs_.insert(run, {named, Bytes()});
      if (run->bytes == Bytes()) run->bytes = kSignOfLife * (end - start);
    }
    tell(start, end);
  }

  // Whether it has rates that are new enough to be repeated.
  [[nodiscard]] bool has_rates() const { return has_rates_; }
  // Whether something that was due at that time has taken too long.
  [[nodiscard]] bool overdue(Time now, Time due) const { return now >= due + longest_pause_; }
  // As in Overflow.
  [[nodiscard]] Duration age(Time now) const {
    return has_rates_ && overdue(now, measured_at_) ? now - measured_at_ : Duration();
  }
  [[nodiscard]] CounterCover cover(Time now) const {
    return {has_rates_ && overdue(now, counted_until_), gaps_};
  }
  [[nodiscard]] bool sending() const { return !runs_.empty(); }
  // Whether its last reads showed that it sent nothing.
  [[nodiscard]] bool was_idle() const {
    return std::ranges::none_of(idle_from_.ids(), [&](TorId dst) { return may_send_to(dst); });
  }

  // The ToR's own drain counts as in use if its counters were lost before they showed that it sent nothing.
  [[nodiscard]] DrainBits drains_in_use(const DrainSet& drains) const {
    const std::optional<std::size_t> own = drains.index_of({.tor = self_});
    if (!own || has_rates_) return {};
    return !was_idle() || measured_at_ == kLongAgo ? drain_bit(*own) : DrainBits();
  }

 private:
  // TCP hands over up to 64 KiB at once, which on a slow link is much of a step. So a count is spread over
  // the time that the link takes for several such lumps. From 10 Gb/s up, that is within one step.
  static constexpr Bytes kSmoothedOver{256 << 10};
  static constexpr Bytes kLeastHeldBack{4 << 10};
  static constexpr Rate kSignOfLife{8};  // Each stage up to a report rounds down to whole Mb/s.

  // One empty read may lie between two bursts. Only time that was measured shows a pair to be idle.
  [[nodiscard]] bool may_send_to(TorId dst) const { return measured_in_all_ < idle_from_[dst]; }

  [[nodiscard]] Time step_end(Time now) const { return schedule_.read_after(now) - schedule_.period(); }

  // A listener dates a new rate from the last period of a step. So the first period of a late read is a step
  // of its own, or the rate before it would stand for all the rest.
  void tell(Time start, Time end) {
    const Duration first = schedule_.period();
    if (end - start >= 2 * first && !runs_.empty()) {
      std::vector<ArrivalRun> early = runs_;
      for (std::size_t index = 0; index < early.size(); ++index) {
        early[index].bytes = Bytes(mul_div(runs_[index].bytes.value, first.count(), (end - start).count()));
        runs_[index].bytes -= early[index].bytes;
      }
      arrivals_.arrived(self_, start, start + first, early);
      start += first;
    }
    arrivals_.arrived(self_, start, end, runs_);
  }

  ReadSchedule schedule_;
  Duration smoothing_;
  Duration longest_pause_;
  Duration quiet_after_;
  // That a recording fills with the rates before it. An outside agent need report only twice a lease.
  Duration longest_uncounted_;
  TorId self_;
  ArrivalListener& arrivals_;
  Time told_until_;
  TorId all_tors_;  // The place of kAllTors in these three.
  IdVector<TorId, Bytes> counted_;
  IdVector<TorId, Duration> idle_from_;  // By `measured_in_all_`.
  WorkList<TorId> active_;
  Duration measured_in_all_{};
  Duration measured_{};
  std::vector<ArrivalRun> runs_;  // Of the last step.
  Time measured_at_ = kLongAgo;
  // Rates that are repeated for as long as they were measured tell only bytes that were counted.
  Time counted_until_ = kLongAgo;
  std::uint64_t gaps_ = 0;
  bool has_rates_ = false;
  std::vector<std::pair<TorId, Rate>> rates_;  // As last measured.
};

}  // namespace heliostat
