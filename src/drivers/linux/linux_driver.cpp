#include "drivers/linux/linux_driver.h"

#include <linux/netlink.h>

#include "drivers/counter_steps.h"
#include "drivers/linux/steering.h"

namespace heliostat {
namespace {

constexpr Duration kLongestKernelTick = 10ms;
constexpr Duration kLongestLeaseWrite = 5ms;  // One that took longer is not used.

class LinuxDriver final : public TorDriver {
 public:
  struct Uplink {
    unsigned interface = 0;
    TorId dst = kNoTor;
    Time lease_end = kLongAgo;  // The one that the kernel's timeout was worked out from.
    bool draining = false;
    Time empty_since = kNever;  // While draining.
  };
  struct Kernel {
    Steering steering;
    Netlink route;
    std::vector<unsigned> static_interfaces;
    std::vector<Uplink> uplinks;
  };

  LinuxDriver(const Site& site, TorId self, Duration drain, Kernel kernel, ArrivalListener& arrivals,
              std::function<Time()> clock)
      : fabric_(site.fabric),
        self_(self),
        drain_(drain),
        kernel_(std::move(kernel)),
        clock_(std::move(clock)),
        sent_(fabric_.tors, ByteCounter()),
        read_at_(clock_()),
        steps_(site, self, arrivals, read_at_) {}

  // The kernel's timeout comes an eighth of a lease early, so that the queue has drained by the end.
  void extend_lease(SpineId spine, Time end, Duration length) override {
    const Duration eighth = length / 8;
    const std::uint32_t uplink = uplink_of(spine);
    if (uplink >= kernel_.uplinks.size() || end < kernel_.uplinks[uplink].lease_end + eighth) return;
    const Time before = clock_();
    const Duration timeout = end - before - eighth - kLongestKernelTick - kLongestLeaseWrite;
    if (timeout < kLongestKernelTick || !check(kernel_.steering.add_lease(uplink, timeout))) return;
    if (clock_() - before <= kLongestLeaseWrite && check(kernel_.steering.use_last_lease(uplink)))
      kernel_.uplinks[uplink].lease_end = end;
  }

  Time circuit_up(Time /*at*/, const Circuit& circuit, GrantId /*grant*/) override {
    kernel_.uplinks[uplink_of(circuit.spine)].dst = circuit.dst;
    kernel_.uplinks[uplink_of(circuit.spine)].draining = false;
    steer(circuit.dst);
    return clock_();
  }

  void circuit_down(Time /*at*/, const Circuit& circuit) override {
    Uplink& uplink = kernel_.uplinks[uplink_of(circuit.spine)];
    uplink.dst = kNoTor;
    uplink.draining = true;
    uplink.empty_since = kNever;
    steer(circuit.dst);
    queues_due_ = kLongAgo;
  }

  // After a failure, the rules may still send.
  [[nodiscard]] bool draining(SpineId spine, TorId src) const override {
    const std::uint32_t uplink = uplink_of(spine);
    return src == self_ && uplink < kernel_.uplinks.size() && (kernel_.uplinks[uplink].draining || failure_);
  }

  Time advance(Time now, Outbox& /*out*/) override {
    if (now >= counters_due()) read_counters();
    if (now >= queues_due_) read_queues();
    return std::min(counters_due(), queues_due_);
  }

  // Queues are kept by interface, so a pair is charged with those that it is sending into.
  [[nodiscard]] Bytes backlog(TorId /*src*/, TorId dst) const override {
    if (!steps_.sending_to(dst)) return {};
    const std::vector<std::uint32_t> circuits = uplinks_to(dst);
    Bytes bytes = circuits.empty() ? static_queued() : Bytes();
    for (const std::uint32_t uplink : circuits) bytes += queued(kernel_.uplinks[uplink].interface);
    return bytes;
  }

  [[nodiscard]] Bytes free_buffer(TorId /*tor*/) const override {
    Bytes bytes = fabric_.buffer - static_queued();
    for (const Uplink& uplink : kernel_.uplinks) bytes -= queued(uplink.interface);
    return bytes;
  }

  [[nodiscard]] std::optional<Error> failure() const override { return failure_; }

 private:
  // Out of range for a spine of another kind.
  [[nodiscard]] std::uint32_t uplink_of(SpineId spine) const {
    return static_cast<std::uint32_t>(spine.value - fabric_.first_spine(SpineKind::kDemandAware));
  }
  [[nodiscard]] std::vector<std::uint32_t> uplinks_to(TorId dst) const {
    std::vector<std::uint32_t> found;
    for (std::uint32_t uplink = 0; uplink < kernel_.uplinks.size(); ++uplink) {
      if (kernel_.uplinks[uplink].dst == dst) found.push_back(uplink);
    }
    return found;
  }
  void steer(TorId dst) { check(kernel_.steering.steer(dst, uplinks_to(dst))); }

  [[nodiscard]] Bytes queued(unsigned interface) const {
    return queues_.contains(interface) ? queues_.at(interface) : Bytes();
  }
  [[nodiscard]] Bytes static_queued() const {
    Bytes bytes;
    for (const unsigned interface : kernel_.static_interfaces) bytes += queued(interface);
    return bytes;
  }

  // A read that follows a late one too closely would show mostly noise.
  [[nodiscard]] Time counters_due() const {
    return steps_.schedule().read_after(read_at_ + steps_.schedule().period() / 2);
  }

  void read_counters() {
    counted_ = sent_;
    check(kernel_.steering.read_counters(sent_));
    for (const TorId dst : sent_.ids()) {
      const Bytes bytes = sent_[dst] - counted_[dst];  // Negative if someone has reset the counters.
      if (bytes > Bytes()) steps_.count(dst, bytes);
    }
    const Time before = std::exchange(read_at_, clock_());
    steps_.end_read(read_at_, read_at_ - before);
  }

  // A packet may have passed the rule and not be in the queue yet, or have left the queue and not the card.
  // So the queue must be found empty throughout the drain time.
  void read_queues() {
    const Time before = clock_();
    queues_due_ = before + fabric_.control.report_period;
    Result<std::map<unsigned, Bytes>> depths = read_queue_depths(kernel_.route);
    if (!check(depths)) return;
    queues_ = *std::move(depths);
    for (Uplink& uplink : kernel_.uplinks) {
      if (!uplink.draining) continue;
      uplink.empty_since =
          queued(uplink.interface) > Bytes() ? kNever : std::min(uplink.empty_since, clock_());
      uplink.draining = uplink.empty_since > before - drain_;
      if (uplink.draining) queues_due_ = std::min(queues_due_, before + drain_ / 4);
    }
  }

  template <class T>
  bool check(const Result<T>& outcome) {
    if (!outcome && !failure_) failure_ = outcome.error();
    return outcome.has_value();
  }

  const Fabric& fabric_;
  TorId self_;
  Duration drain_;
  Kernel kernel_;
  std::function<Time()> clock_;
  IdVector<TorId, ByteCounter> sent_;
  IdVector<TorId, ByteCounter> counted_;  // At the read before.
  Time read_at_;
  CounterSteps steps_;
  std::map<unsigned, Bytes> queues_;
  Time queues_due_ = kLongAgo;
  std::optional<Error> failure_;
};

}  // namespace

Result<StartLinuxDriver> open_linux_driver(const Site& site, const RealTors& tors, TorId self,
                                           const std::function<Time()>& clock) {
  std::vector<unsigned> statics;
  std::vector<LinuxDriver::Uplink> uplinks;
  for (const std::string& name : tors[self].static_interfaces)
    statics.push_back(HELIO_TRY(interface_index(name)));
  for (const std::string& name : tors[self].circuit_interfaces)
    uplinks.push_back({HELIO_TRY(interface_index(name))});
  Netlink route = HELIO_TRY(Netlink::open(NETLINK_ROUTE));
  Steering steering = HELIO_TRY(Steering::create(tors, self));
  const LinuxDriver::Kernel kernel{std::move(steering), std::move(route), statics, uplinks};
  return [&site, self, drain = tors[self].drain, kernel, clock](ArrivalListener& arrivals) {
    return std::make_unique<LinuxDriver>(site, self, drain, kernel, arrivals, clock);
  };
}

}  // namespace heliostat
