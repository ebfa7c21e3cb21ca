// A demand-aware switch, with the test playing the leader and two hosts. Host 0 has ToRs 0 to 3.
#include <gmock/gmock.h>

#include "support/driver.h"
#include "switch/switch_node.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Pair = std::pair<int, int>;

constexpr SpineId kSpine{2};
constexpr Incarnation kSwitchBoot{100};
constexpr NodeId kLeader = node_of(ReplicaId(0));

class Handshake : public testing::Test {
 protected:
  explicit Handshake(Fabric fabric = tiny_fabric()) : site_(std::move(fabric), kTinyLayout) {}

  void SetUp() override {
    switch_.wait(site_.fabric.control.lease_at_switch());
    open(0);
    open(1);
    command({}, true);
  }

  void open(int host, int boot = 1) {
    hosts_[host] = {.sender = Incarnation(boot), .session = hosts_[host].session + 1};
    send(host, {});
    hosts_[host].receiver = kSwitchBoot;
  }

  void send(int host, Uplink uplink) {
    uplink.header = hosts_[host];
    uplink.header.host_time = switch_.now;
    ++hosts_[host].sequence;
    hosts_[host].bytes_before += uplink.traffic.bytes();
    switch_.deliver(node_of(HostId(host)), std::move(uplink));
  }

  void command(const std::vector<Pair>& pairs, bool whole = false, bool blackout = false) {
    SwitchCommand next{Token(1), kSwitchBoot, {epoch_.next(), Token(1)}, epoch_, whole, blackout};
    epoch_ = epoch_.next();
    for (const auto& [src, dst] : pairs) next.changes.push_back({kSpine, TorId(src), TorId(dst)});
    switch_.deliver(kLeader, next);
  }

  void keep_alive(int host, Duration span) {
    for (; span > 0s; span -= 10ms) {
      send(host, {});
      switch_.wait(10ms);
    }
  }

  void light(const std::vector<Pair>& pairs) {
    command(pairs);
    switch_.wait(10ms);
    confirmed();
  }

  void read_downlinks() {
    for (const int host : {0, 1}) {
      for (const Downlink& down : take_sent<Downlink>(switch_.out, node_of(HostId(host)))) {
        for (const Confirmation& c : down.confirmations) confirmed_.emplace_back(c.src.value, c.dst.value);
        std::ranges::copy(down.release_requests, std::back_inserter(recalls_[host]));
      }
    }
  }
  std::vector<Pair> confirmed() {
    read_downlinks();
    return std::exchange(confirmed_, {});
  }
  // Answers the host's release requests, and returns how many there were.
  std::size_t release(int host) {
    read_downlinks();
    const std::size_t count = recalls_[host].size();
    send(host, {.releases = std::exchange(recalls_[host], {})});
    return count;
  }
  void send_frame(int src, int dst) {
    Uplink uplink;
    uplink.traffic.circuit_frames.push_back(
        {.src = TorId(src), .dst = TorId(dst), .epoch = epoch_, .bytes = Bytes(3000), .span = 1us});
    send(src / 4, std::move(uplink));
  }
  std::uint64_t dark_packets() { return switch_.record().ledger.dark_link_packets; }

  Site site_;
  Driver switch_{make_switch(site_, kSpine, {kStart, kSwitchBoot})};
  std::array<LinkHeader, 2> hosts_;
  std::array<std::vector<PortEpoch>, 2> recalls_;
  std::vector<Pair> confirmed_;
  Epoch epoch_;
};

TEST_F(Handshake, ConfirmsOnlyAfterTheDarkTime) {
  command({{0, 5}});
  switch_.wait(10ms - 1us);
  EXPECT_THAT(confirmed(), IsEmpty());
  switch_.wait(1us);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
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
  light({{4, 5}});
  command({{0, 5}});
  keep_alive(0, site_.fabric.control.lease);
  EXPECT_THAT(confirmed(), IsEmpty());
  keep_alive(0, 100ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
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
  send(1, {.releases = {{TorId(4), Epoch(2)}}});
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

TEST_F(Handshake, AFrameStampedAfterItsLeaseIsDark) {
  light({{0, 1}});
  switch_.wait(site_.fabric.control.lease);
  send_frame(0, 1);
  EXPECT_EQ(dark_packets(), 2);
}

TEST_F(Handshake, BytesInALostMessageAreCounted) {
  hosts_[0].bytes_before += Bytes(77);
  ++hosts_[0].sequence;
  send(0, {});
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
}  // namespace heliostat
