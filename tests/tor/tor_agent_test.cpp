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
};

class SlowTorDriver final : public TorDriver {
 public:
  explicit SlowTorDriver(SlowTor& tor) : tor_(tor) {}

  void extend_lease(SpineId /*spine*/, Time end) override { tor_.lease_end = end; }
  void circuit_up(Time /*at*/, const Circuit& /*circuit*/, Epoch /*epoch*/) override {
    tor_.lease_at_circuit_up = tor_.lease_end;
  }
  void circuit_down(Time /*at*/, const Circuit& /*circuit*/) override { tor_.draining = true; }
  [[nodiscard]] bool draining(SpineId /*spine*/, TorId src) const override {
    return tor_.draining && src == TorId(1);
  }
  Time advance(Time now, Outbox& /*out*/) override { return now + 1ms; }
  [[nodiscard]] Bytes backlog(TorId /*src*/, TorId /*dst*/) const override { return {}; }
  [[nodiscard]] Bytes free_buffer(TorId /*tor*/) const override { return {}; }

 private:
  SlowTor& tor_;
};

class TorAgent : public testing::Test {
 protected:
  static constexpr NodeId kSpine = node_of(SpineId(2));

  void SetUp() override {
    const LinkHeader asked = sent().at(0).header;
    header_ = {Incarnation(100), asked.sender, asked.session, 0, asked.host_time};
    send({.confirmations = {{TorId(1), TorId(6), Epoch(4)}}});
  }
  void send(Downlink downlink) {
    downlink.header = header_;
    ++header_.sequence;
    agent_.deliver(kSpine, std::move(downlink));
  }
  std::vector<Uplink> sent() { return take_sent<Uplink>(agent_.out, kSpine); }
  std::vector<TorId> released() {
    std::vector<TorId> ports;
    for (const Uplink& uplink : sent()) {
      for (const PortEpoch& release : uplink.releases) ports.push_back(release.src);
    }
    return ports;
  }

  Site site_{tiny_fabric(), kTinyLayout};
  SlowTor tor_;
  Driver agent_{make_tor_agent(site_, HostId(0), {kStart, Incarnation(1)},
                               [&](const TorAgentParts&) { return std::make_unique<SlowTorDriver>(tor_); })};
  LinkHeader header_;
};

TEST_F(TorAgent, TellsItsDriverTheLeaseBeforeTheCircuit) {
  EXPECT_EQ(tor_.lease_at_circuit_up, kStart + site_.fabric.control.lease);
}

TEST_F(TorAgent, ReleasesEachPortOnceItHasDrained) {
  send({.release_requests = {{TorId(1), Epoch(4)}, {TorId(2), Epoch(4)}}});
  agent_.wait(100ms);
  EXPECT_THAT(released(), testing::ElementsAre(TorId(2)));
  tor_.draining = false;
  agent_.wait(100ms);
  EXPECT_THAT(released(), testing::ElementsAre(TorId(1)));
}

TEST_F(TorAgent, AsksForNoNewSessionUntilTheOldOnesPortsHaveDrained) {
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
