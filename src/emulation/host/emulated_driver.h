#pragma once

#include "agents/tor/tor_agent.h"
#include "emulation/host/host_channel.h"
#include "emulation/host/pending_reads.h"

namespace heliostat {

// What the agent of an emulated host has in place of switch chips. It never waits for the emulator, and
// shows a read of the counters only once its time has come.
class EmulatedDriver final : public TorDriver {
 public:
  // The channel outlives this.
  EmulatedDriver(TorId first, HostChannel& channel, const TorAgentParts& agent)
      : first_(first), channel_(channel), agent_(agent) {}

  // Nothing is sent beyond the agent's last tick, so its own watch on its leases is enough.
  void extend_lease(SpineId /*spine*/, Time /*end*/, Duration /*length*/) override {}
  Time circuit_up(Time at, const Circuit& circuit, GrantId grant) override {
    changes_.push_back({at, circuit, grant});
    return at;
  }
  // No frame of the circuit ends after `at`, though its last ones leave later.
  void circuit_down(Time at, const Circuit& circuit) override { changes_.push_back({at, circuit}); }
  [[nodiscard]] bool draining(SpineId /*spine*/, TorId /*src*/) const override { return false; }

  void follow(const HostOrders& orders) override {
    orders_ = orders.id;
    channel_.orders.put(orders);
  }
  [[nodiscard]] std::optional<DrainBits> drains_in_use() const override {
    return progress_.orders == orders_ ? std::optional(progress_.drains_in_use) : std::nullopt;
  }
  [[nodiscard]] std::optional<std::vector<HostId>> hosts_off() const override { return progress_.hosts_off; }
  [[nodiscard]] std::vector<SpineId> lost_spines() const override { return progress_.lost_spines; }

  Time advance(Time now, Outbox& /*out*/) override {
    channel_.circuits.put_all(changes_);
    channel_.horizon.store(now, std::memory_order_release);
    for (Event& event : channel_.events.take()) agent_.events.add(std::move(event));
    for (const OrderProgress& progress : channel_.progress.take()) progress_ = progress;
    for (HostChannel::Read& read : channel_.reads.take()) reads_.add(std::move(read));
    return reads_.show(now, agent_.counters);
  }
  std::vector<BadPackets> take_bad_packets() override { return channel_.bad_packets.take(); }

  [[nodiscard]] bool backlogged(TorId tor) const override {
    return queues(tor).backlogged.load(std::memory_order_relaxed);
  }
  [[nodiscard]] Bytes free_buffer(TorId tor) const override {
    return queues(tor).free_buffer.load(std::memory_order_relaxed);
  }
  [[nodiscard]] Overflow overflow() const override {
    return {channel_.dropped.load(std::memory_order_relaxed),
            channel_.queued.load(std::memory_order_relaxed)};
  }
  [[nodiscard]] DropCounters drops(TorId tor) const override {
    return {queues(tor).dropped.load(std::memory_order_relaxed),
            queues(tor).dropped_as_receiver.load(std::memory_order_relaxed)};
  }

 private:
  [[nodiscard]] const HostChannel::Queues& queues(TorId tor) const {
    return channel_.queues[tor.value - first_.value];
  }

  TorId first_;
  HostChannel& channel_;
  TorAgentParts agent_;
  std::vector<HostChannel::CircuitChange> changes_;
  PendingReads reads_;
  RequestId orders_;
  OrderProgress progress_;
};

inline TorAgent make_emulated_agent(const Site& site, HostId host, const Boot& boot, HostChannel& channel) {
  return {site, host, boot, [&](const TorAgentParts& agent) {
            return std::make_unique<EmulatedDriver>(site.layout.first_tor(host), channel, agent);
          }};
}

}  // namespace heliostat
