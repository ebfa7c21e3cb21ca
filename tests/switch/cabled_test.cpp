// One agent with a spine of four devices.
#include "switch/with_device.h"

namespace heliostat::handshake {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// Devices 0 and 1 take the light of hosts 0 and 1, and devices 2 and 3 give them light. Each bundle has two
// fibres, which leave device f for device 2 + l at outputs 2l and 2l + 1. Ports count from `first_port`.
Fabric two_stages(int first_port = 1) {
  std::vector<Fibre> fibres;
  for (const int spine : {0, 1}) {
    const auto at = [&](int device, int port) {
      return FibreEnd{.at = {DeviceId((4 * spine) + device), static_cast<std::uint16_t>(first_port + port)}};
    };
    const SpineId id(kSpine.value + spine);
    for (int n = 0; n < 8; ++n) {
      fibres.push_back({id, {.tor = TorId(n)}, at(n / 4, n % 4)});
      fibres.push_back({id, at(2 + (n / 4), n % 4), {.tor = TorId(n)}});
      fibres.push_back({id, at(n / 4, n % 4), at(2 + (n % 4 / 2), (n / 4 * 2) + (n % 2))});
    }
  }
  std::ranges::sort(fibres);
  Fabric fabric = tiny_fabric();
  fabric.demand_aware.cabling.own = std::make_shared<const std::vector<Fibre>>(std::move(fibres));
  return fabric;
}

class Cabled : public WithDevice {
 protected:
  explicit Cabled(Fabric fabric = two_stages()) : WithDevice(std::move(fabric)) {}

  // The output of its first device that a sender's light leaves by.
  [[nodiscard]] TorId output_of(int src) const { return devices_[src / 4]->dst_of(TorId(src % 4)); }
  [[nodiscard]] std::size_t cross_connects(int device) const {
    const Matching& matching = devices_[device]->matching();
    return std::ranges::count_if(matching.tors(),
                                 [&](TorId port) { return matching.dst_of(port) != kNoTor; });
  }
  void wait_out_old_leases() { run(site_.fabric.control.lease_at_switch() + 10ms); }
};

TEST_F(Cabled, ACircuitCrossesTwoDevicesInOneDarkTime) {
  command({{0, 4}, {1, 5}, {4, 6}});
  switch_.wait(10ms);
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 4), Pair(1, 5), Pair(4, 6)));
  EXPECT_TRUE(shines(0, 4) && shines(1, 5) && shines(4, 6));
  switch_.wait(1ms);
  send_frame(0, 4);
  EXPECT_EQ(dark_packets(), 0);
}

TEST_F(Cabled, PacketsAreDarkIfTheSecondMirrorHasLeft) {
  light({{0, 4}});
  devices_[3]->disconnect(devices_[3]->src_of(TorId(0)));
  run(10ms);
  send_frame(0, 4);
  EXPECT_EQ(dark_packets(), 2);
}

TEST_F(Cabled, AFullBundleGivesUpAFibreOnlyOnceItHasBeenReleased) {
  light({{0, 4}, {1, 5}});
  command({{0, kNoTor.value}, {2, 6}});
  run(30ms);
  EXPECT_TRUE(shines(0, 4));
  EXPECT_THAT(status().unrouted, IsEmpty());
  EXPECT_EQ(release(0), 1);
  run(10ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(2, 6)));
}

TEST_F(Cabled, AFibreIsTakenFromAReleasedCircuitWhoseOwnMoveStillWaits) {
  light({{0, 4}, {1, 5}, {4, 1}});
  command({{0, 1}, {2, 6}});
  release(0);
  run(10ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(2, 6)));
}

TEST_F(Cabled, CircuitsSwapFullBundles) {
  light({{0, 4}, {1, 5}, {2, 0}, {3, 1}});
  command({{0, 2}, {2, 6}});
  release(0);
  run(10ms);
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 2), Pair(2, 6)));
}

TEST_F(Cabled, ACircuitWithNoFibreIsReportedAndLitOnceThereIsOne) {
  light({{0, 4}, {1, 5}});
  command({{2, 6}});
  run(20ms);
  const SwitchStatus full = status();
  EXPECT_THAT(full.unrouted, ElementsAre(TorId(2)));
  EXPECT_EQ(full.settled, epoch_);
  command({{1, kNoTor.value}});
  release(0);
  run(20ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(2, 6)));
  EXPECT_THAT(status().unrouted, IsEmpty());
}

TEST_F(Cabled, APrepareTakesNoFibreFromACommittedCircuit) {
  light({{0, 4}, {1, 5}});
  prepare({{0, 1}, {2, 6}});
  release(0);
  run(site_.fabric.control.stuck_after + 10ms);
  EXPECT_TRUE(shines(0, 4) && shines(1, 5));
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 4)));
}

TEST_F(Cabled, ACommittedCircuitTakesAFibreFromAPrepare) {
  prepare({{0, 4}, {1, 5}});
  ASSERT_EQ(cross_connects(3), 2);
  command({{2, 6}});
  switch_.wait(10ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(2, 6)));
}

TEST_F(Cabled, ACircuitMovesOffAFailedFibre) {
  light({{0, 4}});
  devices_[0]->set_failed({output_of(0), true}, true);
  run(10ms);
  EXPECT_EQ(release(0), 1);
  run(20ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 4)));
  const SwitchStatus after = status();
  EXPECT_THAT(after.failed, IsEmpty());
  EXPECT_THAT(after.failed_fibres,
              ElementsAre(FailedFibres{site_.cabling.bundle(kSpine, TorId(0), TorId(4)), 1}));
}

TEST_F(Cabled, LostPacketsSetAsideTheCircuitsFibreToo) {
  light({{0, 4}, {1, 5}});
  run(200ms);
  for (int count = 0; count < 3; ++count) {
    run(100ms);
    send(1, {.lossy = {{TorId(4)}}});
  }
  EXPECT_THAT(recalled(), ElementsAre(0));
  run(20ms);
  EXPECT_TRUE(shines(0, 4));
  EXPECT_THAT(status().failed_fibres,
              ElementsAre(FailedFibres{site_.cabling.bundle(kSpine, TorId(0), TorId(4)), 1}));
  EXPECT_THAT(switch_.record().limits, testing::Contains(testing::StartsWith("input 1 of device 0 may be")));
  release(0);
  run(2100ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 4)));
}

TEST_F(Cabled, WithNoSpareFibreItWaitsForTheRepair) {
  light({{0, 4}, {1, 5}});
  const SwitchPort output{output_of(0), true};
  devices_[0]->set_failed(output, true);
  run(10ms);
  EXPECT_EQ(release(0), 1);
  run(20ms);
  EXPECT_THAT(status().unrouted, ElementsAre(TorId(0)));
  devices_[0]->set_failed(output, false);
  run(30ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 4)));
}

TEST_F(Cabled, AFailedPortIsNamedByItsTor) {
  devices_[3]->set_failed({TorId(2), true}, true);
  run(20ms);
  EXPECT_THAT(status().failed, ElementsAre(SwitchPort{TorId(6), true}));
}

TEST_F(Cabled, ALossOfPowerStopsOnlyTheCircuitsOfThatDevice) {
  light({{0, 4}, {1, 2}, {5, 6}, {6, 3}});
  switch_.deliver({}, DeviceFault{DeviceId(3), true, false});
  EXPECT_THAT(recalled(), ElementsAre(0, 5));
  release(0);
  release(1);
  command({{2, 1}, {3, 7}});
  run(20ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(2, 1)));
  const SwitchStatus lost = status();
  EXPECT_TRUE(lost.serving);
  EXPECT_THAT(lost.lost_devices, ElementsAre(DeviceId(3)));
  EXPECT_EQ(lost.settled, epoch_);

  switch_.deliver({}, DeviceFault{DeviceId(3), false, true});
  run(20ms);
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 4), Pair(5, 6), Pair(3, 7)));
  EXPECT_THAT(status().lost_devices, IsEmpty());
}

TEST_F(Cabled, ASenderLeavesADeviceThatIsAwayAndItsOldHalfGoesLater) {
  light({{0, 4}});
  devices_[3]->set_reachable(false);
  command({{0, 1}});
  release(0);
  run(10ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 1)));
  devices_[3]->set_reachable(true);
  run(10ms);
  EXPECT_EQ(cross_connects(3), 0);
}

TEST_F(Cabled, ARestartedAgentFindsItsFibresInTheDevices) {
  light({{0, 4}, {1, 5}});
  prepare({{4, 0}});
  restart({{0, 4}, {1, 5}});
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 4), Pair(1, 5)));
  EXPECT_EQ(cross_connects(1) + cross_connects(2), 0);
  wait_out_old_leases();
  command({{2, 6}});
  run(20ms);
  EXPECT_THAT(status().unrouted, ElementsAre(TorId(2)));
}

TEST_F(Cabled, ARestartedAgentKeepsTheHalvesThatItCannotTrace) {
  light({{0, 4}, {1, 2}});
  devices_[3]->set_reachable(false);
  restart({{0, 4}, {1, 2}});
  EXPECT_THAT(confirmed(), ElementsAre(Pair(1, 2)));
  EXPECT_THAT(status().lost_devices, IsEmpty());  // Until it serves, the leader must leave the wiring alone.
  wait_out_old_leases();
  EXPECT_TRUE(shines(0, 4));
  EXPECT_THAT(status().lost_devices, ElementsAre(DeviceId(3)));
  devices_[3]->set_reachable(true);
  send(0, {});
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 4)));
}

TEST_F(Cabled, AHalfThatLeadsNowhereIsRemoved) {
  light({{0, 4}});
  devices_[3]->reboot();
  restart({});
  EXPECT_EQ(cross_connects(0), 1);
  devices_[3]->set_reachable(true);
  run(10ms);
  EXPECT_EQ(cross_connects(0), 0);
}

class CabledDuplex : public Cabled {
 protected:
  CabledDuplex()
      : Cabled([] {
          Fabric fabric = two_stages(0);
          fabric.demand_aware.duplex = true;
          return fabric;
        }()) {}
};

TEST_F(CabledDuplex, ALostDeviceEndsItsLinksBothWays) {
  light({{0, 4}, {4, 0}, {1, 2}, {2, 1}});
  devices_[1]->reboot();
  run(10ms);
  EXPECT_THAT(recalled(), ElementsAre(0, 4));
}

TEST_F(CabledDuplex, ALinkWithAFibreOnlyOneWayIsNotConfirmed) {
  devices_[1]->set_failed({TorId(0), true}, true);
  devices_[1]->set_failed({TorId(1), true}, true);
  command({{0, 4}, {4, 0}});
  run(30ms);
  EXPECT_THAT(confirmed(), IsEmpty());
  EXPECT_EQ(status().settled, epoch_);
  devices_[1]->set_failed({TorId(1), true}, false);
  run(30ms);
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 4), Pair(4, 0)));
}

class CabledWithoutOverlap : public Cabled {
 protected:
  CabledWithoutOverlap()
      : Cabled([] {
          Fabric fabric = two_stages();
          fabric.demand_aware.overlapping_moves = false;
          return fabric;
        }()) {}
};

TEST_F(CabledWithoutOverlap, EachDeviceHasItsOwnQueue) {
  command({{0, 1}});
  switch_.wait(2ms);
  command({{4, 5}, {1, 6}});
  switch_.wait(10ms);
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 1), Pair(4, 5)));
  switch_.wait(8ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(1, 6)));
}

class OneStage : public Cabled {
 protected:
  OneStage()
      : Cabled([] {
          Fabric fabric = tiny_fabric();
          fabric.demand_aware.ports = 4;
          fabric.demand_aware.cabling.pattern = CablingPattern::kPods;
          return fabric;
        }()) {}
};

TEST_F(OneStage, ACircuitNeedsADeviceThatHasBothOfItsEnds) {
  command({{0, 1}, {5, 4}, {2, 6}});
  run(20ms);
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 1), Pair(5, 4)));
  EXPECT_THAT(status().unrouted, ElementsAre(TorId(2)));
}

}  // namespace
}  // namespace heliostat::handshake
