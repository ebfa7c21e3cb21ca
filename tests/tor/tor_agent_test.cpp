// A ToR agent whose driver takes its time to stop a circuit.
#include "agents/tor/tor_agent.h"

#include <gmock/gmock.h>

#include "support/driver.h"

namespace heliostat {
namespace {

struct SlowTor {
  Time lease_end = kLongAgo;
  Time lease_at_circuit_up = kLongAgo;
  bool draining = false;
  Intake intake;
  Intake receiver;
};

class SlowTorDriver final : public TorDriver {
 public:
  explicit SlowTorDriver(SlowTor& tor) : tor_(tor) {}

  void extend_lease(SpineId /*spine*/, Time end, Duration /*length*/) override { tor_.lease_end = end; }
  Time circuit_up(Time at, const Circuit& /*circuit*/, GrantId /*grant*/) override {
    tor_.lease_at_circuit_up = tor_.lease_end;
    return at + 700us;
  }
  void expect_receiver(const Circuit& /*circuit*/, Intake intake) override { tor_.receiver = intake; }
  [[nodiscard]] Intake intake(SpineId /*spine*/) const override { return tor_.intake; }
  void circuit_down(Time /*at*/, const Circuit& /*circuit*/) override { tor_.draining = true; }
  [[nodiscard]] bool draining(SpineId /*spine*/, TorId src) const override {
    return tor_.draining && src == TorId(1);
  }
  Time advance(Time now, Outbox& /*out*/) override { return now + 1ms; }
  [[nodiscard]] bool backlogged(TorId /*tor*/) const override { return false; }
  [[nodiscard]] Bytes free_buffer(TorId /*tor*/) const override { return {}; }

 private:
  SlowTor& tor_;
};

class SlowTorAgent : public testing::Test {
 protected:
  static constexpr NodeId kSpine = node_of(SpineId(2));

  void SetUp() override {
    const LinkHeader asked = sent().at(0).header;
    header_ = {Incarnation(100), asked.sender, asked.session, 0, asked.host_time};
    send({.confirmations = {{TorId(1), TorId(6), Epoch(4)}}});
  }
  void send(Downlink downlink) {
    downlink.header = header_;
    downlink.lease = site_.fabric.control.lease;
    ++header_.sequence;
    agent_.deliver(kSpine, std::move(downlink));
  }
  std::vector<Uplink> sent() { return take_sent<Uplink>(agent_.out, kSpine); }
  std::vector<TorId> released() {
    std::vector<TorId> ports;
    for (const Uplink& uplink : sent()) {
      for (const PortGrant& release : uplink.releases) ports.push_back(release.src);
    }
    return ports;
  }

  Site site_{tiny_fabric(), kTinyLayout};
  SlowTor tor_;
  Driver agent_{make_tor_agent(site_, HostId(0), {kStart, Incarnation(1)},
                               [&](const TorAgentParts&) { return std::make_unique<SlowTorDriver>(tor_); })};
  LinkHeader header_;
};

TEST_F(SlowTorAgent, TellsItsDriverTheLeaseBeforeTheCircuit) {
  EXPECT_EQ(tor_.lease_at_circuit_up, kStart + site_.fabric.control.lease);
}

TEST_F(SlowTorAgent, DatesACircuitFromWhenItsDriverHadInstalledIt) {
  EXPECT_EQ(std::get<CircuitUp>(agent_.record().events.at(0)).at, kStart + 700us);
}

TEST_F(SlowTorAgent, PassesOnWhatEachEndCanReceive) {
  send({.confirmations = {{.src = TorId(2), .dst = TorId(7), .intake = {.mtu = 1400}}}});
  EXPECT_EQ(tor_.receiver, Intake{.mtu = 1400});
  sent();
  tor_.intake = Intake::nothing();
  agent_.wait(1ms);
  EXPECT_EQ(sent().at(0).intake, Intake::nothing());
  agent_.disconnect(kSpine);
  tor_.draining = false;
  agent_.wait(100ms);
  EXPECT_EQ(sent().back().intake, Intake::nothing()) << "a new session starts from it";
}

TEST_F(SlowTorAgent, ReleasesEachPortOnceItHasDrained) {
  send({.release_requests = {{TorId(1)}, {TorId(2)}}});
  agent_.wait(100ms);
  EXPECT_THAT(released(), testing::ElementsAre(TorId(2)));
  tor_.draining = false;
  agent_.wait(100ms);
  EXPECT_THAT(released(), testing::ElementsAre(TorId(1)));
}

TEST_F(SlowTorAgent, ReportsADrainInUseUntilItsLastCircuitHasStopped) {
  constexpr NodeId kOwnCollector{Role::kCollector, 0};
  const HostOrders orders{RequestId(1), Token(1), 1, {{{.tor = TorId(5)}, {.tor = TorId(6)}}}};
  const auto in_use = [&] {
    agent_.deliver(kOwnCollector, ReportsHeard{.orders = orders});
    agent_.sync_store();
    agent_.wait(site_.fabric.control.report_period);
    return take_sent<Reports>(agent_.out, kOwnCollector).back().progress.value().drains_in_use;
  };
  EXPECT_EQ(in_use(), drain_bit(1));
  send({.release_requests = {{TorId(1)}}});
  EXPECT_EQ(in_use(), drain_bit(1));
  tor_.draining = false;
  EXPECT_EQ(in_use(), DrainBits());
}

TEST_F(SlowTorAgent, ReportsADrainInUseUntilItIsOnDisk) {
  constexpr NodeId kOwnCollector{Role::kCollector, 0};
  const auto in_use = [&] {
    agent_.deliver(kOwnCollector,
                   ReportsHeard{.orders = HostOrders{RequestId(1), Token(1), 1, {{{.tor = TorId(7)}}}}});
    agent_.wait(site_.fabric.control.report_period);
    return take_sent<Reports>(agent_.out, kOwnCollector).back().progress.value().drains_in_use;
  };
  tor_.draining = false;
  EXPECT_EQ(in_use(), drain_bit(0));
  agent_.sync_store();
  EXPECT_EQ(in_use(), DrainBits());
}

TEST_F(SlowTorAgent, AsksForNoNewSessionUntilTheOldOnesPortsHaveDrained) {
  sent();
  agent_.disconnect(kSpine);
  agent_.wait(500ms);
  EXPECT_THAT(sent(), testing::IsEmpty());
  tor_.draining = false;
  agent_.wait(100ms);
  EXPECT_EQ(sent().at(0).header.receiver, Incarnation());
}

}  // namespace
}  // namespace heliostat
