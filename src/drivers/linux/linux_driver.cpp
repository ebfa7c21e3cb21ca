#include "drivers/linux/linux_driver.h"

#include <linux/netlink.h>

#include "drivers/counter_steps.h"
#include "drivers/linux/first_hops.h"
#include "fabric/rack_classes.h"

namespace heliostat {
namespace {

// A read of the counters costs about 50 us, and 1 us for each counter; more for each of thousands.
// Reads are spaced to match. journal/linux-tors.md has the figures.
constexpr Duration kShortestReadGap = 1ms;
constexpr Duration kReadGapPerDestination = 4us;
constexpr std::int64_t kManyDestinations = 1024;
constexpr int kGapsPerLongRead = 3;
// For the lightest pair that a report would name. One that needs a circuit takes a small part of that.
constexpr Duration kTimeToEarnCounter = 2ms;
// A ToR that has had no rules for so long gives up its circuits, which carry nothing meanwhile.
constexpr Duration kLongestWithoutCounters = 60s;
// Between readings of an uplink's count of bad packets, and for how long the shorter gap holds.
constexpr Duration kBadCountGap = 50ms;
constexpr Duration kCloseWatchGap = 2ms;
constexpr Duration kCloseWatch = 500ms;

class LinuxDriver final : public TorDriver {
 public:
  LinuxDriver(const Site& site, TorId self, const RealTor& tor, Steering steering, Netlink route,
              ArrivalListener& arrivals, const TorClocks& clocks)
      : fabric_(site.fabric),
        self_(self),
        drain_(tor.drain),
        steering_(std::move(steering)),
        route_(std::move(route)),
        clock_(clocks.agent),
        grace_period_(clocks.grace_period),
        spines_(demand_aware_spines_of(fabric_, self)),
        drains_(spines_.size()),
        read_at_(clock_()),
        steps_(site, self, arrivals, read_at_) {
    if (tor.relay) first_hops_.emplace(drains_.size());
  }

  // The kernel stops an eighth of a lease early, so that the queue has drained by the end.
  void extend_lease(SpineId spine, Time end, Duration length) override {
    const Duration eighth = length / 8;
    if (!has_uplink(spine)) return;
    steering_.lease(uplink_of(spine), end - eighth, eighth);
    blind_drains_[uplink_of(spine)] = eighth;
  }

  void expect_receiver(const Circuit& circuit, Intake intake) override {
    if (has_uplink(circuit.spine)) steering_.expect_receiver(uplink_of(circuit.spine), intake);
  }

  Time circuit_up(Time /*at*/, const Circuit& circuit, GrantId /*grant*/) override {
    if (!has_uplink(circuit.spine)) return clock_();
    drains_[uplink_of(circuit.spine)].reset();
    steering_.aim(uplink_of(circuit.spine), circuit.dst);
    return clock_();
  }

  void circuit_down(Time /*at*/, const Circuit& circuit) override {
    if (!has_uplink(circuit.spine)) return;
    drains_[uplink_of(circuit.spine)] = Stopping();
    steering_.aim(uplink_of(circuit.spine), kNoTor);
    queues_due_ = kLongAgo;
  }

  [[nodiscard]] bool draining(SpineId spine, TorId src) const override {
    return src == self_ && has_uplink(spine) && drains_[uplink_of(spine)];
  }

  void follow(const HostOrders& orders) override { drained_ = orders.drains; }
  [[nodiscard]] std::optional<DrainBits> drains_in_use() const override {
    return steps_.drains_in_use(drained_);
  }

  [[nodiscard]] std::vector<SpineId> lost_spines() const override {
    std::vector<SpineId> lost;
    if (steering_.links().any_static_works()) return lost;
    for (const SpineKind kind : {SpineKind::kStatic, SpineKind::kRotor, SpineKind::kPacket})
      std::ranges::copy(fabric_.spines(kind), std::back_inserter(lost));
    return lost;
  }

  Time advance(Time now, Outbox& out) override {
    steering_.mend();
    if (now >= counters_due()) read_counters();
    steps_.bridge_silence(now, kLongestWithoutCounters);
    std::ranges::move(steering_.take_notes(), std::back_inserter(out.notes));
    if (now >= queues_due_) {
      read_queues();
      if (first_hops_) lend_circuits(now);
    }
    return std::min(counters_due(), queues_due_);
  }

  // A count that has fallen is that of a new interface. One that has lately risen is read often, so that a
  // loss on a short circuit can be told from the errors of its start.
  std::vector<BadPackets> take_bad_packets() override {
    std::vector<BadPackets> found;
    const Time now = clock_();
    for (const SpineId spine : spines_) {
      BadCount& bad = bad_counts_[uplink_of(spine)];
      if (now < bad.read_at + (now < bad.rose_at + kCloseWatch ? kCloseWatchGap : kBadCountGap)) continue;
      const std::optional<std::uint64_t> count =
          read_bad_packets(route_, steering_.links().uplink(uplink_of(spine)).index);
      const BadCount before = std::exchange(bad, {count.value_or(UINT64_MAX), now, bad.rose_at});
      if (!count || *count <= before.count) continue;
      bad.rose_at = now;
      found.push_back({spine, self_, *count - before.count, before.read_at});
    }
    return found;
  }

  [[nodiscard]] bool unmetered() const override { return !steps_.has_rates(); }
  [[nodiscard]] CounterCover counter_cover(Time now) const override { return steps_.cover(now); }

  [[nodiscard]] bool backlogged(TorId tor) const override {
    return steps_.sending() && free_buffer(tor) < fabric_.buffer;
  }

  [[nodiscard]] Bytes free_buffer(TorId /*tor*/) const override {
    Bytes bytes = fabric_.buffer - static_queued();
    for (std::uint32_t uplink = 0; uplink < drains_.size(); ++uplink) bytes -= uplink_queue(uplink).waiting;
    return bytes;
  }

  [[nodiscard]] Overflow overflow() const override {
    const Time now = clock_();
    return {.dropped = dropped_,
            .queued = fabric_.buffer - free_buffer(self_),
            .age = std::max(now - std::min(queues_unread_since_, now), steps_.age(now))};
  }

  [[nodiscard]] std::vector<std::string> faults() const override {
    std::vector<std::string> found = steering_.faults();
    if (!dead_statics_excused())
      std::ranges::copy(steering_.links().dead_statics(), std::back_inserter(found));
    return found;
  }
  [[nodiscard]] std::vector<UplinkFault> uplink_faults() const override {
    std::vector<UplinkFault> found;
    for (const SpineId spine : spines_) {
      if (auto clause = steering_.fault(uplink_of(spine)))
        found.push_back({spine, self_, *std::move(clause)});
    }
    return found;
  }
  [[nodiscard]] Intake intake(SpineId spine) const override {
    return has_uplink(spine) ? steering_.intake(uplink_of(spine)) : Intake();
  }
  [[nodiscard]] std::vector<std::string> limits() const override {
    std::vector<std::string> found = steering_.limits();
    if (dead_statics_excused())
      std::ranges::copy(steering_.links().dead_statics(), std::back_inserter(found));
    return found;
  }

 private:
  struct BadCount {
    std::uint64_t count = UINT64_MAX;
    Time read_at = kLongAgo;
    Time rose_at = kLongAgo;
  };
  struct Stopping {
    QueueState queue;  // As it has been since `grace` began.
    std::shared_future<void> grace;
    Time in_card_at = kNever;  // By then, the last packet had reached the card.
  };

  // Nothing says where a static interface leads, so it may be to a drained part that has been switched off.
  [[nodiscard]] bool dead_statics_excused() const {
    return !drained_.empty() && steering_.links().any_static_works();
  }

  [[nodiscard]] bool has_uplink(SpineId spine) const { return std::ranges::binary_search(spines_, spine); }
  [[nodiscard]] std::uint32_t uplink_of(SpineId spine) const {
    return static_cast<std::uint32_t>(std::ranges::lower_bound(spines_, spine) - spines_.begin());
  }

  [[nodiscard]] QueueState sum_of_queues(const std::set<unsigned>& interfaces) const {
    QueueState sum;
    for (const unsigned interface : interfaces) {
      if (!queues_.contains(interface)) continue;
      const QueueState& queue = queues_.at(interface);
      sum = {sum.waiting + queue.waiting, sum.sent + queue.sent, sum.drops + queue.drops};
    }
    return sum;
  }
  [[nodiscard]] QueueState uplink_queue(std::uint32_t uplink) const {
    return sum_of_queues(steering_.links().uplink_queues(uplink));
  }
  [[nodiscard]] Bytes static_queued() const {
    return sum_of_queues(steering_.links().static_queues()).waiting;
  }

  // A read that follows a late one too closely would show mostly noise.
  [[nodiscard]] Time counters_due() const {
    const Duration period = steps_.schedule().period();
    return steps_.schedule().read_after(read_at_ + (period * std::max<std::int64_t>(read_gap_ / period, 1)) -
                                        (period / 2));
  }

  void read_counters() {
    const Time began = clock_();
    std::int64_t active = 0;
    // Counters that were loaded since the last read have missed a part of its span.
    const bool whole = steering_.counting_since() <= read_at_;
    steering_.read_counters([&](TorId dst, Bytes bytes) {
      ++active;
      if (!whole || bytes == Bytes()) return;
      steps_.count(dst, bytes);
      if (first_hops_) first_hops_->count(dst, bytes);
    });
    const Time before = std::exchange(read_at_, clock_());
    if (steering_.counting_since() <= before) steps_.end_read(read_at_, read_at_ - before);
    read_gap_ = active < kManyDestinations ? kShortestReadGap + (active * kReadGapPerDestination)
                                           : kGapsPerLongRead * (read_at_ - began);
  }

  void read_queues() {
    const Time before = clock_();
    queues_due_ = before + fabric_.control.report_period;
    Result<std::map<unsigned, QueueState>> states = read_queue_states(route_);
    queues_unread_since_ = states ? kNever : std::min(queues_unread_since_, before);
    if (!states) return;
    count_drops(*states);
    queues_ = *std::move(states);
    for (std::uint32_t uplink = 0; uplink < drains_.size(); ++uplink) {
      std::optional<Stopping>& drain = drains_[uplink];
      if (drain && has_drained(before, uplink, *drain)) drain.reset();
      if (drain) queues_due_ = std::min(queues_due_, before + drain_ / 4);
    }
  }

  // The kernel counts packets, which are taken to have been full. A count that has fallen is of a new queue.
  void count_drops(const std::map<unsigned, QueueState>& states) {
    for (const unsigned interface : steering_.links().dropping_queues()) {
      const LinkState* link = steering_.links().find(interface);
      if (link == nullptr || !states.contains(interface) || !queues_.contains(interface)) continue;
      const std::int64_t packets = std::int64_t{states.at(interface).drops} - queues_.at(interface).drops;
      if (packets > 0) dropped_ += Bytes(packets * link->mtu);
    }
  }

  void lend_circuits(Time now) {
    std::vector<FirstHops::Uplink> uplinks(drains_.size());
    for (std::uint32_t index = 0; index < uplinks.size(); ++index) {
      const TorId dst = steering_.far_end(index);
      uplinks[index] = {dst, steering_.leads_to_relay(index) && !drained_.has({.tor = dst}),
                        uplink_queue(index).waiting > Bytes(), steering_.unrouted_beyond(index),
                        fabric_.circuit_rate(self_, dst)};
    }
    if (first_hops_->wants_returns()) first_hops_->take_returns(now, steering_.read_returned());
    steering_.lend(first_hops_->review(now, uplinks, static_queued() > Bytes()));
  }

  // A packet may have passed the rule and not be in the queue yet, or have left the queue and not be in the
  // card. So the queue must be empty and idle for a whole grace period, and then for the time that the card
  // may take. A queue that cannot be read gets as long as it would if the agent had died. `before` is no
  // later than the reading of the queues.
  bool has_drained(Time before, std::uint32_t uplink, Stopping& drain) const {
    const QueueState queue = uplink_queue(uplink);
    const bool may_send = steering_.out_of_hand(uplink) || queue.waiting > Bytes();
    if (may_send || queue != drain.queue) drain = {queue};
    if (may_send) return false;
    if (!drain.grace.valid()) drain.grace = grace_period_();
    if (drain.grace.wait_for(0s) == std::future_status::ready)
      drain.in_card_at = std::min(drain.in_card_at, clock_());
    const Duration unseen = steering_.links().hides_a_queue(uplink) ? blind_drains_[uplink] : 0s;
    return drain.in_card_at <= before - std::max(drain_, unseen);
  }

  const Fabric& fabric_;
  TorId self_;
  Duration drain_;
  Steering steering_;
  Netlink route_;
  std::function<Time()> clock_;
  std::function<std::shared_future<void>()> grace_period_;
  std::vector<SpineId> spines_;                                                 // By uplink.
  std::vector<std::optional<Stopping>> drains_;                                 // Likewise.
  std::vector<BadCount> bad_counts_{drains_.size()};                            // Likewise.
  std::vector<Duration> blind_drains_ = std::vector<Duration>(drains_.size());  // Likewise.
  Time read_at_;
  Duration read_gap_{};
  CounterSteps steps_;
  std::map<unsigned, QueueState> queues_;
  ByteCounter dropped_;
  Time queues_unread_since_ = kNever;
  Time queues_due_ = kLongAgo;
  std::optional<FirstHops> first_hops_;
  DrainSet drained_;
};

}  // namespace

Result<StartLinuxDriver> open_linux_driver(const Site& site, const RealTors& tors, TorId self,
                                           const TorClocks& clocks) {
  const Netlink route = HELIO_TRY(Netlink::open(NETLINK_ROUTE));
  const CounterRule counting{site.fabric.planner.lowest_bar(site.fabric.link) * kTimeToEarnCounter,
                             clocks.counter_life};
  RealTors in_force = tors;
  in_force[self].relay = tors[self].relay && site.fabric.data_plane.relay_over_circuits;
  const Steering steering = HELIO_TRY(Steering::create(in_force, self, clocks, counting));
  return [&site, self, tor = in_force[self], steering, route, clocks](ArrivalListener& arrivals) {
    return std::make_unique<LinuxDriver>(site, self, tor, steering, route, arrivals, clocks);
  };
}

}  // namespace heliostat
