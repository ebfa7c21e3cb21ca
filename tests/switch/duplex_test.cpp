// A link is confirmed, withdrawn and moved as a whole.
#include "switch/with_device.h"

namespace heliostat::handshake {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class Duplex : public WithDevice {
 protected:
  explicit Duplex(Duration jitter = 0ms)
      : WithDevice([&] {
          Fabric fabric = tiny_fabric();
          fabric.demand_aware.duplex = true;
          fabric.demand_aware.move_jitter = jitter;
          return fabric;
        }()) {}
};

TEST_F(Duplex, HalfOfALinkIsNeverConfirmedAndHoldsUpNoEpoch) {
  command({{0, 4}});
  run(50ms);
  EXPECT_THAT(confirmed(), IsEmpty());
  const SwitchStatus half = status();
  EXPECT_THAT(half.dark, ElementsAre(TorId(0)));
  EXPECT_EQ(half.settled, epoch_);
  command({{4, 0}});
  run(10ms);
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 4), Pair(4, 0)));
}

TEST_F(Duplex, AMoveThatDisplacesTwoLinksWaitsForFourReleases) {
  light({{0, 4}, {4, 0}, {1, 5}, {5, 1}});
  command({{0, 1}, {1, 0}});
  EXPECT_THAT(recalled(), ElementsAre(0, 1, 4, 5));
  release(0);
  run(30ms);
  EXPECT_TRUE(shines(0, 4) && shines(4, 0) && shines(1, 5) && shines(5, 1));
  release(1);
  run(10ms);
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 1), Pair(1, 0)));
  EXPECT_FALSE(shines(4, 0) || shines(5, 1));
}

TEST_F(Duplex, NeitherMirrorOfARemovedLinkMovesUntilBothEndsHaveReleasedIt) {
  light({{0, 4}, {4, 0}});
  command({{0, kNoTor.value}, {4, kNoTor.value}});
  release(0);
  run(10ms);
  EXPECT_TRUE(shines(0, 4));
  send_frame(4, 0);
  release(1);
  EXPECT_FALSE(shines(0, 4) || shines(4, 0));
  EXPECT_EQ(dark_packets(), 0);
}

TEST_F(Duplex, AFarEndThatNeverAnswersIsReportedAndThenOutwaited) {
  light({{0, 4}, {4, 0}});
  command({{0, 1}, {1, 0}});
  release(0);
  keep_alive(0, 2 * site_.fabric.control.stuck_after);
  EXPECT_THAT(status().stuck, ElementsAre(Circuit{kSpine, TorId(1), TorId(0)}));
  keep_alive(0, site_.fabric.control.lease_at_switch());
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 1), Pair(1, 0)));
  EXPECT_THAT(status().stuck, IsEmpty());
}

TEST_F(Duplex, AFailedPortEndsBothDirectionsUntilItIsRepaired) {
  light({{0, 4}, {4, 0}});
  switch_.wait(1ms);
  optics_->set_failed({TorId(4), true}, true);
  send_frame(4, 0);
  EXPECT_EQ(switch_.record().ledger.dropped[DropCause::kSwitchDown].value, 3000);
  EXPECT_THAT(recalled(), ElementsAre(0, 4));
  release(0);
  release(1);
  run(30ms);
  EXPECT_THAT(confirmed(), IsEmpty());
  EXPECT_THAT(status().dark, ElementsAre(TorId(0), TorId(4)));

  optics_->set_failed({TorId(4), true}, false);
  run(20ms);
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 4), Pair(4, 0)));
  EXPECT_EQ(dark_packets(), 0);
}

TEST_F(Duplex, ALinkOnAFailedPortHoldsUpNoEpoch) {
  optics_->set_failed({TorId(0), false}, true);
  command({{0, 4}, {4, 0}});
  run(30ms);
  EXPECT_EQ(status().settled, epoch_);
}

TEST_F(Duplex, PacketsAreDarkIfTheReverseMirrorHasLeft) {
  light({{0, 4}, {4, 0}});
  optics_->disconnect(TorId(4));
  run(10ms);
  ASSERT_TRUE(shines(0, 4));
  send_frame(0, 4);
  EXPECT_EQ(dark_packets(), 2);
}

TEST_F(Duplex, APreparedLinkHidesItsCommitInTheDarkTime) {
  prepare({{0, 4}, {4, 0}});
  switch_.wait(4ms);
  command({{0, 4}, {4, 0}});
  switch_.wait(6ms);
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 4), Pair(4, 0)));
}

TEST_F(Duplex, APrepareThatNeverCommitsGivesBothDirectionsBack) {
  light({{0, 4}, {4, 0}});
  prepare({{0, 1}, {1, 0}});
  EXPECT_THAT(recalled(), ElementsAre(0, 4));
  release(0);
  release(1);
  run(site_.fabric.control.stuck_after + 10ms);
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 4), Pair(4, 0)));
}

TEST_F(Duplex, ARestartedAgentAdoptsNoLinkThatHasLostADirection) {
  light({{0, 4}, {4, 0}, {1, 5}, {5, 1}});
  optics_->disconnect(TorId(5));
  restart({{0, 4}, {4, 0}, {1, 5}, {5, 1}});
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 4), Pair(4, 0)));
}

class DuplexWithJitter : public Duplex {
 protected:
  DuplexWithJitter() : Duplex(8ms) {}
};

TEST_F(DuplexWithJitter, BothEndsAreConfirmedWhenTheSlowerDirectionLights) {
  command({{0, 4}, {4, 0}});
  bool one_was_first = false;
  while (!shines(0, 4) || !shines(4, 0)) {
    one_was_first |= shines(0, 4) || shines(4, 0);
    ASSERT_THAT(confirmed(), IsEmpty());
    switch_.wait(10us);
  }
  EXPECT_TRUE(one_was_first);
  EXPECT_THAT(confirmed(), UnorderedElementsAre(Pair(0, 4), Pair(4, 0)));
}

}  // namespace
}  // namespace heliostat::handshake
