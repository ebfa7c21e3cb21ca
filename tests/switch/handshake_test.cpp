#include "switch/handshake.h"

namespace heliostat::handshake {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(Handshake, ConfirmsOnlyAfterTheDarkTime) {
  command({{0, 5}});
  switch_.wait(10ms - 1us);
  EXPECT_THAT(confirmed(), IsEmpty());
  switch_.wait(1us);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
}

TEST_F(Handshake, AHeartbeatThatWasLongOnItsWayShowsNoLeader) {
  const auto leaderless_after = [&](Time echo) {
    SwitchCommand heartbeat{Token(1), kSwitchBoot, {epoch_, Token(1)}, epoch_};
    heartbeat.echo = echo;
    switch_.deliver(kLeader, heartbeat);
    keep_alive(0, 100ms);
    return take_sent<Downlink>(switch_.out, node_of(HostId(0))).back().leaderless;
  };
  const auto last_status = [&] { return take_sent<SwitchStatus>(switch_.out, kLeader).back().sent_at; };
  const Time before_the_cut = last_status();
  keep_alive(0, 1s);
  EXPECT_TRUE(leaderless_after(before_the_cut));
  EXPECT_FALSE(leaderless_after(last_status()));
}

TEST_F(Handshake, TellsObserversItsEpoch) {
  command({{0, 5}});
  EXPECT_EQ(switch_.record().applied, epoch_);
}

TEST_F(Handshake, TellsAnObserverOnlyTheStagesThatItLacks) {
  const auto stages = [&](const RecordRequest& request) {
    switch_.deliver({}, request);
    return take_sent<Record>(switch_.out, {}).at(0).events;
  };
  command({{0, 5}});
  command({{1, 6}});
  switch_.wait(5ms);
  command({{2, 7}});
  EXPECT_THAT(stages({}), IsEmpty());
  const auto events = stages(
      {.incarnation = kSwitchBoot, .next_event = 1, .known = KnownStages{Token(1), Epoch(1), Epoch(2), 1ms}});
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(std::get<StageApplied>(events[0]).stamp, (EpochStamp{Epoch(3), Token(1)}));
  EXPECT_THAT(std::get<StageApplied>(events[0]).stage.changes,
              ElementsAre(Change{kSpine, TorId(1), TorId(6)}));
}

TEST_F(Handshake, TellsAnObserverEveryPortOfAWholeMatching) {
  command({{0, 5}}, true);
  switch_.deliver({}, RecordRequest{.known = KnownStages{Token(1), Epoch(1), epoch_}});
  const Stage stage = std::get<StageApplied>(take_sent<Record>(switch_.out, {}).at(0).events.at(1)).stage;
  EXPECT_EQ(stage.changes.size(), site_.fabric.tors);
  EXPECT_THAT(stage.changes,
              testing::IsSupersetOf({Change{kSpine, TorId(0), TorId(5)}, Change{kSpine, TorId(7), kNoTor}}));
}

TEST_F(Handshake, MovesOnlyOnceBothEvictedCircuitsAreReleased) {
  light({{0, 1}, {4, 5}});
  command({{0, 5}});
  EXPECT_EQ(release(0), 1);
  switch_.wait(50ms);
  EXPECT_THAT(confirmed(), IsEmpty());
  EXPECT_EQ(release(1), 1);
  switch_.wait(10ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
}

TEST_F(Handshake, OtherCircuitsForwardThroughAMove) {
  light({{0, 1}, {4, 5}});
  command({{0, 2}});
  release(0);
  switch_.wait(1ms);
  send_frame(4, 5);
  EXPECT_EQ(dark_packets(), 0);
}

TEST_F(Handshake, TheOpticsCountFramesOnDarkAndWrongPorts) {
  command({{0, 1}});
  send_frame(0, 1);
  EXPECT_EQ(dark_packets(), 2);
  switch_.wait(11ms);
  send_frame(0, 2);
  EXPECT_EQ(dark_packets(), 4);
}

TEST_F(Handshake, ABlockedPortGoesStraightToItsNewestTarget) {
  light({{0, 1}});
  command({{0, 2}});
  command({{0, 3}});
  EXPECT_EQ(release(0), 1);
  switch_.wait(30ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 3)));
}

TEST_F(Handshake, ASilentTorBlocksOnlyItsOwnCircuitAndIsReported) {
  light({{4, 5}});
  command({{0, 5}, {1, 6}});
  switch_.wait(100ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(1, 6)));
  EXPECT_THAT(take_sent<SwitchStatus>(switch_.out, kLeader).back().stuck,
              ElementsAre(Circuit{kSpine, TorId(0), TorId(5)}));
}

TEST_F(Handshake, ASilentTorsCircuitMovesOnlyAfterItsLease) {
  light({{4, 1}});
  command({{0, 1}});
  keep_alive(0, site_.fabric.control.lease);
  EXPECT_THAT(confirmed(), IsEmpty());
  keep_alive(0, 100ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 1)));
}

TEST_F(Handshake, AGapDoesNotCountAsARelease) {
  light({{4, 5}});
  command({{0, 5}});
  ++hosts_[1].sequence;
  release(1);
  switch_.wait(50ms);
  EXPECT_THAT(confirmed(), IsEmpty());
  open(1);
  switch_.wait(10ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
}

TEST_F(Handshake, ARestartedHostWaitsOutTheOldLeaseThenGetsItsCircuitsBack) {
  light({{4, 5}});
  open(1, 2);
  keep_alive(1, site_.fabric.control.lease);
  EXPECT_THAT(confirmed(), IsEmpty());
  keep_alive(1, 100ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(4, 5)));
}

TEST_F(Handshake, ARestartedHostIsReachedAtOnceButCannotReleaseItsPredecessorsCircuit) {
  light({{0, 6}, {4, 5}});
  open(1, 2);
  switch_.wait(1ms);
  send_frame(0, 6);
  command({{1, 5}});
  send(1, {.releases = {{TorId(4), grants_[4]}}});
  switch_.wait(50ms);
  EXPECT_THAT(confirmed(), IsEmpty());
  EXPECT_THAT(switch_.record().peers,
              testing::Contains(testing::AllOf(testing::Field(&PeerBytes::incarnation, Incarnation(2)),
                                               testing::Field(&PeerBytes::sent, ByteCounter{3000}))));
}

TEST_F(Handshake, AnEpochIsNotSettledByALaterOneThatIsStillDark) {
  command({{0, 5}});
  const Epoch first = epoch_;
  command({{0, 5}}, false, true);
  command({{0, 5}}, true);
  EXPECT_LT(take_sent<SwitchStatus>(switch_.out, kLeader).back().settled, first);
  switch_.wait(20ms);
  EXPECT_EQ(take_sent<SwitchStatus>(switch_.out, kLeader).back().settled, epoch_);
}

TEST_F(Handshake, AMissedEpochIsNotSettledUntilTheWholeMatchingIsLit) {
  const Epoch missed = epoch_ = epoch_.next();
  command({{0, 5}}, true);
  EXPECT_LT(take_sent<SwitchStatus>(switch_.out, kLeader).back().settled, missed);
  switch_.wait(20ms);
  EXPECT_EQ(take_sent<SwitchStatus>(switch_.out, kLeader).back().settled, epoch_);
}

TEST_F(Handshake, ARepeatOfAnOldBootsRequestDoesNotReviveItsSession) {
  light({{4, 5}});
  switch_.wait(site_.fabric.control.lease_at_switch());
  open(1, 2);
  switch_.wait(site_.fabric.control.lease_at_switch());
  confirmed();
  hosts_[1].session = 0;
  open(1, 1);
  EXPECT_THAT(confirmed(), IsEmpty());
}

TEST_F(Handshake, BytesInALostMessageAreCounted) {
  last_frames_[0].bytes_before += Bytes(77);
  ++last_frames_[0].sequence;
  send_traffic(0, {});
  EXPECT_EQ(switch_.record().ledger.dropped[DropCause::kLinkLost].value, 77);
}

TEST_F(Handshake, ABlackoutDarkensCircuitsThatDoNotMove) {
  light({{0, 1}});
  command({{4, 5}}, false, true);
  EXPECT_EQ(release(0), 1);
  switch_.wait(9ms);
  EXPECT_THAT(confirmed(), IsEmpty());
  switch_.wait(1ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 1), Pair(4, 5)));
}

class FreshSwitch : public Handshake {
  void SetUp() override {}
};

TEST_F(FreshSwitch, StaysDarkForOneLease) {
  command({{0, 1}}, true);
  switch_.wait(site_.fabric.control.lease);
  open(0);
  switch_.wait(10ms);
  EXPECT_THAT(confirmed(), IsEmpty());
  switch_.wait(50ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 1)));
}

class NoOverlap : public Handshake {
 protected:
  NoOverlap()
      : Handshake([] {
          Fabric fabric = tiny_fabric();
          fabric.demand_aware.overlapping_moves = false;
          return fabric;
        }()) {}
};

TEST_F(NoOverlap, AMoveWaitsForTheOneUnderWay) {
  command({{0, 1}, {2, 3}});
  switch_.wait(1ms);
  command({{4, 5}});
  switch_.wait(18ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 1), Pair(2, 3)));
  switch_.wait(1ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(4, 5)));
}

}  // namespace
}  // namespace heliostat::handshake
