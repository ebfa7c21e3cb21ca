// The agent against optics that are slow, fail, reboot, and outlive it.
#include "agents/switch/device_view.h"
#include "agents/switch/flap_watch.h"
#include "switch/with_device.h"

namespace heliostat::handshake {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

TEST_F(WithDevice, ARestartedAgentConfirmsCommittedCircuitsWithoutMovingThem) {
  light({{0, 1}, {4, 5}});
  restart({{0, 1}, {4, 5}});
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 1), Pair(4, 5)));
  EXPECT_TRUE(shines(0, 1) && shines(4, 5));
}

TEST_F(WithDevice, ARestartedAgentMovesNothingUntilOldLeasesHaveRunOut) {
  light({{0, 1}, {4, 5}});
  restart({{0, 2}});
  run(site_.fabric.control.lease);
  EXPECT_THAT(confirmed(), IsEmpty());
  EXPECT_TRUE(shines(0, 1) && shines(4, 5));
  run(100ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 2)));
  EXPECT_FALSE(shines(4, 5));
}

TEST_F(WithDevice, ARestartedAgentWaitsOutALongerLeaseOfAnEarlierBoot) {
  light({{0, 1}});
  earlier_lease_ = 3 * site_.fabric.control.lease;
  restart({{0, 2}});
  run(earlier_lease_);
  EXPECT_TRUE(shines(0, 1));
  const SwitchStatus waiting = status();
  EXPECT_FALSE(waiting.serving);
  EXPECT_EQ(waiting.lease, site_.fabric.control.lease);
  run(earlier_lease_ / 16);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 2)));
}

TEST_F(WithDevice, AFaultExcusesOnlyTheGrantThatItCut) {
  light({{0, 1}});
  optics_->set_failed({TorId(0), false}, true);
  run(10ms);
  release(0);
  optics_->set_failed({TorId(0), false}, false);
  run(20ms);
  command({{0, kNoTor.value}});
  ASSERT_EQ(release(0), 1);
  switch_.wait(1ms);
  send_frame(0, 1);
  EXPECT_EQ(dark_packets(), 2);
}

TEST_F(WithDevice, FramesAreDarkIfTheMirrorLeavesBeforeTheirGrantEnds) {
  light({{0, 1}});
  switch_.wait(1ms);
  const CircuitFrame in_time = frame(0, 1);
  run(10ms);
  optics_->disconnect(TorId(0));
  run(10ms);
  send_frame(in_time);
  EXPECT_EQ(dark_packets(), 0);
  send_frame(0, 1);
  EXPECT_EQ(dark_packets(), 2);
}

TEST_F(WithDevice, AnAgentThatNoLeaderHasAdmittedLeavesTheDeviceAlone) {
  light({{0, 1}});
  boot();
  open(0);
  open(1);
  run(3s);
  EXPECT_THAT(confirmed(), IsEmpty());
  EXPECT_TRUE(shines(0, 1));
}

TEST_F(WithDevice, ARestartedAgentRemovesMirrorsThatWereOnlyPrepared) {
  switch_.deliver(kLeader, SwitchPrepare{Token(1), epoch_, {{kSpine, TorId(0), TorId(1)}}});
  ASSERT_EQ(optics_->matching().dst_of(TorId(0)), TorId(1));
  restart({});
  EXPECT_EQ(optics_->matching().dst_of(TorId(0)), kNoTor);
}

TEST_F(WithDevice, ARebootedDeviceGetsItsMatchingBackWithNoWordFromALeader) {
  light({{0, 1}, {4, 5}});
  optics_->reboot();
  run(10ms);
  EXPECT_EQ(release(0), 1);
  EXPECT_FALSE(status().serving);
  optics_->set_reachable(true);
  run(20ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 1)));
  EXPECT_TRUE(shines(4, 5));
  EXPECT_TRUE(status().serving);
}

TEST_F(WithDevice, AFailedPortIsRecalledNamedAndLitAgainOnceRepaired) {
  light({{0, 1}, {4, 5}});
  const SwitchPort port{TorId(1), true};
  switch_.wait(1ms);
  optics_->set_failed(port, true);
  send_frame(0, 1);
  EXPECT_EQ(switch_.record().ledger.dropped[DropCause::kSwitchDown].value, 3000);
  EXPECT_EQ(dark_packets(), 0);
  EXPECT_EQ(release(0), 1);
  EXPECT_EQ(release(1), 0);
  run(50ms);
  EXPECT_THAT(status().failed, ElementsAre(port));
  EXPECT_THAT(confirmed(), IsEmpty());

  optics_->set_failed(port, false);
  run(20ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 1)));
  EXPECT_THAT(status().failed, IsEmpty());
}

class WithFlappingPort : public WithDevice {
 protected:
  // Fails the port of a circuit for a moment. Returns how long after its repair the circuit is confirmed
  // again.
  Duration flap(Duration patience) {
    optics_->set_failed({TorId(0), false}, true);
    run(10ms);
    release(0);
    optics_->set_failed({TorId(0), false}, false);
    const Time repaired = switch_.now;
    while (confirmed().empty() && switch_.now < repaired + patience) run(10ms);
    return std::chrono::floor<std::chrono::seconds>(switch_.now - repaired);
  }
};

TEST_F(WithFlappingPort, ItIsSetAsideFromItsThirdFailureForATimeThatGrows) {
  light({{0, 1}});
  for (const Duration wait : {0s, 0s, 1s, 2s, 4s}) EXPECT_EQ(flap(10s), wait);
}

TEST_F(WithFlappingPort, ItIsNamedAndUnusedForAsLongAsItFlaps) {
  light({{0, 1}});
  for (int count = 0; count < 20; ++count) flap(300ms);
  EXPECT_THAT(recalled(), IsEmpty());
  EXPECT_FALSE(shines(0, 1));
  EXPECT_THAT(status().failed, ElementsAre(SwitchPort{TorId(0), false}));
  EXPECT_THAT(
      switch_.record().limits,
      ElementsAre("the port that ToR 0 transmits to is flapping, and is set aside after 20 failures"));
  EXPECT_EQ(flap(10s), 1s);
  EXPECT_THAT(switch_.record().limits, IsEmpty());
}

class WithLossyPort : public WithDevice {
 protected:
  void report_loss(int dst, int times = 1, Duration gap = 100ms) {
    for (; times > 0; --times) {
      send(dst / 4, {.lossy = {{TorId(dst)}}});
      if (times > 1) run(gap);
    }
  }
  // How long it takes until a circuit is confirmed again.
  Duration time_aside() {
    release(0);
    const Time from = switch_.now;
    while (confirmed().empty() && switch_.now < from + 20s) run(10ms);
    return std::chrono::floor<std::chrono::seconds>(switch_.now - from);
  }
};

TEST_F(WithLossyPort, BothEndsAreSetAsideFromTheThirdReportForATimeThatGrows) {
  light({{0, 1}, {4, 5}});
  run(300ms);
  report_loss(1, 2);
  EXPECT_THAT(recalled(), IsEmpty());
  for (const Duration wait : {2s, 4s, 8s}) {
    run(300ms);
    report_loss(1);
    EXPECT_THAT(recalled(), ElementsAre(0));
    run(10ms);
    EXPECT_THAT(status().failed, ElementsAre(SwitchPort{TorId(0), false}, SwitchPort{TorId(1), true}));
    EXPECT_EQ(time_aside(), wait);
  }
  EXPECT_THAT(
      switch_.record().limits,
      testing::Contains(
          "the port that ToR 0 transmits to may be losing packets, and was set aside; reports of that: 5"));
  switch_.wait(18min);
  EXPECT_THAT(switch_.record().limits, testing::Not(testing::Contains(testing::HasSubstr("losing"))));
}

TEST_F(WithLossyPort, BadPacketsFromALightThatHasJustComeOrIsAbsentBlameNoPort) {
  light({{0, 1}});
  report_loss(1, 2, 10ms);
  report_loss(2, 5);
  send(1, {.lossy = {{TorId(1)}}});  // Another host's ToR.
  run(100ms);
  report_loss(1, 2);  // If any of the others had counted, these would make three.
  EXPECT_THAT(recalled(), IsEmpty());
  EXPECT_THAT(switch_.record().limits, IsEmpty());
}

TEST_F(WithLossyPort, ALoneReportMayBeOfPacketsThatCameLongBefore) {
  light({{0, 1}});
  run(100ms);
  report_loss(1, 3);
  EXPECT_THAT(recalled(), IsEmpty());
}

TEST_F(WithLossyPort, ABriefLossCountsOnce) {
  light({{0, 1}});
  run(300ms);
  report_loss(1, 8, 10ms);
  EXPECT_THAT(recalled(), IsEmpty());
}

TEST_F(WithLossyPort, ItsLightStaysForASenderThatMissedTheRecall) {
  light({{0, 4}});
  run(300ms);
  report_loss(4, 3);
  for (const Time end = switch_.now + site_.fabric.control.lease_at_switch(); switch_.now <= end;) {
    keep_alive(1, 10ms);
    ASSERT_TRUE(shines(0, 4));
  }
}

TEST_F(WithDevice, OfAFrameThatSpansAFailureOnlyTheRestIsLost) {
  light({{0, 1}});
  switch_.wait(1ms);
  CircuitFrame spanning = frame(0, 1);
  spanning.start = switch_.now;
  spanning.span = 30ms;
  switch_.wait(20ms);
  optics_->reboot();
  send(0, {});
  switch_.wait(10ms);
  send_frame(spanning);
  EXPECT_EQ(switch_.record().ledger.dropped[DropCause::kSwitchDown].value, 1000);
  EXPECT_EQ(dark_packets(), 0);
}

TEST(FlapWatch, FailuresThatAreFarApartAreNoFlapping) {
  FlapWatch watch(1s);
  const std::array port{SwitchPort{TorId(3), true}};
  for (Time now = kStart; now < kStart + 2h; now += 20min) {
    watch.take(now, port);
    watch.take(now + 1s, {});
    EXPECT_THAT(watch.unusable(), IsEmpty());
  }
}

TEST_F(WithDevice, ACircuitOnAFailedPortIsListedAsDarkAndHoldsUpNoEpoch) {
  light({{0, 1}, {4, 5}});
  optics_->set_failed({TorId(1), true}, true);
  optics_->set_failed({TorId(2), false}, true);
  command({{2, 3}});
  release(0);
  run(20ms);
  const SwitchStatus failed = status();
  EXPECT_THAT(failed.dark, ElementsAre(TorId(0), TorId(2)));
  EXPECT_EQ(failed.settled, epoch_);

  optics_->set_failed({TorId(1), true}, false);
  optics_->set_failed({TorId(2), false}, false);
  run(20ms);
  EXPECT_THAT(status().dark, IsEmpty());
}

TEST_F(WithDevice, ARemovedCircuitIsListedUntilItsTorHasReleasedIt) {
  light({{0, 1}});
  command({{0, kNoTor.value}, {4, 5}});
  run(20ms);
  EXPECT_THAT(status().uncleared, ElementsAre(TorId(0)));
  release(0);
  run(10ms);
  const SwitchStatus after = status();
  EXPECT_THAT(after.uncleared, IsEmpty());
  EXPECT_EQ(after.settled, epoch_);
}

TEST_F(WithDevice, ADeviceCountsAsLostOnceNoTorCanSendOnIt) {
  light({{0, 1}});
  optics_->set_reachable(false);
  run(10ms);
  EXPECT_FALSE(status().device_lost);
  release(0);
  command({}, true);
  EXPECT_TRUE(status().device_lost);
}

class WithSlowDevice : public WithDevice {
 protected:
  WithSlowDevice()
      : WithDevice([] {
          Fabric fabric = tiny_fabric();
          fabric.demand_aware.lock = 5ms;
          fabric.demand_aware.move_jitter = 4ms;
          fabric.demand_aware.failed_moves_percent = 50;
          return fabric;
        }()) {}
};

TEST_F(WithSlowDevice, EachCircuitOfABatchIsConfirmedAsSoonAsItCarriesTraffic) {
  command({{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 5}, {5, 6}, {6, 7}, {7, 0}});
  const Time start = switch_.now;
  std::map<int, Duration> took;
  while (took.size() < 8 && switch_.now < start + 500ms) {
    switch_.wait(100us);
    for (const auto& [src, dst] : confirmed()) took[src] = switch_.now - start;
    for (int src = 0; src < 8; ++src) ASSERT_EQ(took.contains(src), shines(src, (src + 1) % 8));
  }
  ASSERT_EQ(took.size(), 8);
  const auto [first, last] = std::ranges::minmax(took | std::views::values);
  EXPECT_GT(first, 15ms);
  EXPECT_LE(first, 19ms);
  EXPECT_GT(last, 25ms);  // It was made twice.
}

// It holds a circuit from port 0 to port 1.
struct DeviceThatFallsSilent final : SwitchDriver {
  void apply(Time /*now*/, Authority /*authority*/, std::span<const PortSetting> /*batch*/) override {}
  Time poll(Time /*now*/, DeviceNews& news) override {
    if (!std::exchange(read, true)) news.contents = {{TorId(0), TorId(1)}};
    news.silent_since = news.unheard_since = since;
    return kNever;
  }

  bool read = false;
  Time since = kNever;
};

TEST(DeviceView, VouchesForNoCircuitWhileItsDeviceGivesNoSignOfLife) {
  const Fabric fabric = tiny_fabric();
  DeviceThatFallsSilent device;
  WorkList<TorId> changed(fabric.tors);
  DeviceView view(fabric, fabric.tors, device, changed);
  const auto lit_at = [&](Time now) {
    changed.drain([](TorId /*src*/) {});
    view.poll(now);
    return view.lit(now, TorId(0));
  };
  lit_at(kStart);
  device.since = kStart + 1s;
  const Time limit = device.since + fabric.control.quiet_after;
  EXPECT_TRUE(lit_at(limit - 1ms));
  EXPECT_EQ(view.due(), limit);
  EXPECT_FALSE(lit_at(limit));
  EXPECT_TRUE(changed.contains(TorId(0)));
  device.since = kNever;
  EXPECT_TRUE(lit_at(limit + 1s));
  EXPECT_TRUE(changed.contains(TorId(0)));
}

}  // namespace
}  // namespace heliostat::handshake
