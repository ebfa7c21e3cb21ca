// A ToR host, with the test playing one demand-aware switch and the collectors.
#include "emulation/host/tor_host.h"

#include <gmock/gmock.h>

#include "support/driver.h"

namespace heliostat {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr NodeId kSwitch = node_of(SpineId(2));
constexpr NodeId kHome{Role::kCollector, 0};
constexpr NodeId kSpare{Role::kCollector, 1};
constexpr Confirmation kConfirmation{TorId(1), TorId(6), Epoch(4)};

class TorHost : public testing::Test {
 protected:
  void SetUp() override {
    const LinkHeader asked = take_sent<Uplink>(host_.out, kSwitch).at(0).header;
    header_ = {Incarnation(100), asked.sender, asked.session, 0, asked.host_time};
    host_.wait(3ms);
    send({.confirmations = {kConfirmation}});
  }

  void send(Downlink downlink) {
    downlink.header = header_;
    downlink.lease = lease_;
    ++header_.sequence;
    host_.deliver(kSwitch, std::move(downlink));
  }

  // Since the start, of the events of one type.
  template <class E>
  std::vector<Duration> times() {
    std::vector<Duration> all;
    for (const Event& event : host_.record().events) {
      if (const E* found = std::get_if<E>(&event)) all.push_back(found->at - kStart);
    }
    return all;
  }

  Site site_{tiny_fabric(), kTinyLayout};
  Driver host_{make_tor_host(site_, HostId(0), {kStart, Incarnation(1)})};
  LinkHeader header_;
  Duration lease_ = site_.fabric.control.lease;
};

TEST_F(TorHost, GivesUpACircuitBeforeItSendsTheRelease) {
  EXPECT_EQ(times<CircuitUp>(), std::vector<Duration>{3ms});
  host_.wait(2ms);
  send({.release_requests = {{TorId(1)}}});
  EXPECT_THAT(take_sent<Uplink>(host_.out, kSwitch).back().releases, SizeIs(1));
  EXPECT_EQ(times<CircuitDown>(), std::vector<Duration>{5ms});
}

TEST_F(TorHost, CountsItsLeaseFromWhenItAsked) {
  host_.wait(5s);
  EXPECT_EQ(times<CircuitDown>(), std::vector<Duration>{site_.fabric.control.lease});
}

TEST_F(TorHost, KeepsToTheLeaseThatItsSwitchStates) {
  lease_ = 40ms;
  send({});
  host_.out.messages.clear();
  host_.wait(30ms);
  EXPECT_THAT(take_sent<Uplink>(host_.out, kSwitch), SizeIs(testing::Ge(2)));
  host_.wait(5s);
  EXPECT_EQ(times<CircuitDown>(), std::vector<Duration>{40ms});
}

TEST_F(TorHost, NoRenewalRevivesALeaseThatEndedDuringAPause) {
  host_.now += 5s;
  header_.host_time = host_.now;
  send({.confirmations = {kConfirmation}});
  EXPECT_THAT(times<CircuitUp>(), SizeIs(1));
  EXPECT_EQ(times<CircuitDown>(), std::vector<Duration>{site_.fabric.control.lease});
}

TEST_F(TorHost, IgnoresAConfirmationThatAReleaseHasOvertaken) {
  send({.release_requests = {{TorId(1)}}});
  header_.sequence = 0;
  send({.confirmations = {kConfirmation}});
  EXPECT_THAT(times<CircuitUp>(), SizeIs(1));
}

TEST_F(TorHost, AGapVoidsItsCircuitsAndOpensANewSession) {
  ++header_.sequence;
  send({});
  EXPECT_EQ(times<CircuitDown>(), std::vector<Duration>{3ms});
  EXPECT_GT(take_sent<Uplink>(host_.out, kSwitch).back().header.session, header_.session);
}

TEST_F(TorHost, ACircuitThatReplacesOneLostSinceTheNeedWasSeenMeetsNoNeed) {
  host_.deliver({}, IngressRequest{IngressHello{.feed = 1}});
  host_.deliver({}, IngressRequest{ArrivalBatch{.feed = 1,
                                                .host = Incarnation(1),
                                                .sequence = 1,
                                                .trace_start = kStart,
                                                .edges = {{TorId(2), TorId(5), 2ms, site_.fabric.link}},
                                                .read_at = 3ms}});
  // Meanwhile the port carries another pair's circuit.
  for (Epoch epoch(5); const TorId dst : {TorId(5), TorId(7), TorId(5)}) {
    host_.wait(1ms);
    send({.confirmations = {{TorId(2), dst, epoch}}});
    send({.release_requests = {{TorId(2)}}});
    epoch = epoch.next();
  }

  std::vector<Time> needed_at;
  for (const Event& event : host_.record().events) {
    if (const auto* up = std::get_if<CircuitUp>(&event)) needed_at.push_back(up->needed_at);
  }
  EXPECT_EQ(needed_at, (std::vector{kNever, kStart + 3ms, kNever, kNever}));
}

TEST_F(TorHost, ReportsEveryTorEachPeriod) {
  host_.out.messages.clear();
  host_.wait(20ms);
  std::size_t rows = 0;
  for (const Reports& reports : take_sent<Reports>(host_.out, kHome)) rows += reports.rows.size();
  EXPECT_EQ(rows, 2 * 4);
}

TEST_F(TorHost, LeavesACollectorAfterThreeUnansweredPeriods) {
  host_.deliver(kHome, ReportsHeard{});
  host_.wait(20ms);
  EXPECT_THAT(take_sent<Reports>(host_.out, kSpare), IsEmpty());
  host_.wait(10ms);
  EXPECT_EQ(take_sent<Reports>(host_.out, kSpare).at(0).rows.size(), 4);
}

TEST_F(TorHost, DoesNotBlameItsCollectorForItsOwnPause) {
  host_.deliver(kHome, ReportsHeard{});
  host_.now += 200ms;
  host_.wait(1ms);
  EXPECT_THAT(take_sent<Reports>(host_.out, kSpare), IsEmpty());
}

TEST_F(TorHost, KeepsInTouchWithTheNextCollectorButSendsItNoRows) {
  for (int period = 0; period < 100; ++period) {
    host_.deliver(kHome, ReportsHeard{});
    host_.wait(10ms);
  }
  const std::vector<Reports> probes = take_sent<Reports>(host_.out, kSpare);
  ASSERT_THAT(probes, SizeIs(1));
  EXPECT_TRUE(probes.front().rows.empty());
}

TEST_F(TorHost, MovesToAnotherCollectorAndBack) {
  host_.deliver(kHome, ReportsHeard{});
  host_.disconnect(kHome);
  EXPECT_EQ(take_sent<Reports>(host_.out, kSpare).at(0).rows.size(), 4);
  host_.deliver(kHome, ReportsHeard{});
  host_.wait(20ms);
  EXPECT_THAT(take_sent<Reports>(host_.out, kSpare),
              testing::Each(testing::Field(&Reports::rows, IsEmpty())));
}

}  // namespace
}  // namespace heliostat
