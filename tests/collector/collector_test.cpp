#include "control/collector/collector.h"

#include <gmock/gmock.h>

#include "collector/update_reader.h"
#include "support/driver.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kLeader = node_of(ReplicaId(0));
constexpr NodeId kStandby = node_of(ReplicaId(1));

class Collector : public testing::Test {
 protected:
  void SetUp() override {
    collector_.deliver(kLeader, DemandInterest{.leading = true});
    collector_.deliver(kStandby, DemandInterest{});
    collector_.wait(1ms);
    report(45);
    collector_.wait(10ms);
    passed_to(kLeader);
    passed_to(kStandby);
    collector_.out.messages.clear();
  }

  // ToR 1's demand toward ToR 6.
  void report(std::int64_t rate_gbps, std::uint64_t told_others = 0, bool copied = false) {
    collector_.deliver(node_of(HostId(0)),
                       Reports{.stamp = {Incarnation(1), ++sequence_},
                               .told_others = told_others,
                               .copied = copied,
                               .rows = packed({{.src = TorId(1), .pairs = {{TorId(6), gbps(rate_gbps)}}}})});
  }

  // The same, as one of the two copies of an urgent report.
  void report_twin(std::int64_t rate_gbps, Twin twin, Incarnation boot = Incarnation(1)) {
    collector_.deliver(node_of(HostId(0)),
                       Reports{.stamp = {boot, ++sequence_},
                               .urgent = true,
                               .twin = twin,
                               .rows = packed({{.src = TorId(1), .pairs = {{TorId(6), gbps(rate_gbps)}}}})});
  }

  std::vector<std::int64_t> passed_to(NodeId replica) {
    std::vector<std::int64_t> rates;
    for (const DemandUpdate& update : take_sent<DemandUpdate>(collector_.out, replica)) {
      for (const DemandRow& row : readers_[replica].take(update))
        rates.push_back(row.pairs.front().rate / gbps(1));
    }
    return rates;
  }

  Site site_{tiny_fabric(), kTinyLayout};
  Driver collector_{make_collector(site_, {kStart, Incarnation(9)})};
  std::map<NodeId, UpdateReader> readers_;
  std::uint64_t sequence_ = 0;
};

TEST_F(Collector, KeepsBackWhatWouldNotChangeAPlan) {
  report(45);
  report(49);
  collector_.wait(20ms);
  EXPECT_THAT(passed_to(kLeader), IsEmpty());
  EXPECT_EQ(collector_.record().reports_taken, 3);
}

// The replica tells from the numbers alone that it has missed an update, and the first after a cut may be
// lost.
TEST_F(Collector, GoesOnNumberingTheUpdatesOfAReplicaThatWasLongCutOff) {
  collector_.wait(10s);
  const std::uint64_t last = take_sent<DemandUpdate>(collector_.out, kStandby).back().sequence;
  collector_.deliver(kStandby, DemandInterest{});
  collector_.wait(1ms);
  const DemandUpdate first = take_sent<DemandUpdate>(collector_.out, kStandby).at(0);
  EXPECT_TRUE(first.whole);
  EXPECT_EQ(first.sequence, last + 1);
}

TEST_F(Collector, OrdersThatWereLongOnTheirWayAreOld) {
  const auto old_after = [&](std::optional<Time> echo) {
    collector_.deliver(
        kLeader,
        DemandInterest{.leading = true, .orders = HostOrders(), .clock = ClockReading{kStart, echo}});
    collector_.wait(10ms);
    report(45);
    return take_sent<ReportsHeard>(collector_.out, node_of(HostId(0))).at(0).old_orders;
  };
  EXPECT_TRUE(old_after(std::nullopt));
  const Time before_the_cut = collector_.now;
  collector_.wait(1s);
  EXPECT_TRUE(old_after(before_the_cut));
  EXPECT_FALSE(old_after(collector_.now));
}

TEST_F(Collector, KeepsNothingBackFromADrainThatWaits) {
  report(50);
  const DrainSet drains{{{.spine = SpineId(2)}}};
  HostOrders orders{.id = RequestId(1), .drains = drains};
  orders.waiting = drains;
  collector_.deliver(kLeader, DemandInterest{.leading = true, .orders = orders});
  report(50);
  collector_.wait(10ms);
  EXPECT_THAT(passed_to(kLeader), ElementsAre(50));
}

TEST_F(Collector, TellsTheLeaderOfANewNeedAtOnceAndAStandbyWithinAPeriod) {
  report(50);
  EXPECT_THAT(passed_to(kLeader), ElementsAre(50));
  EXPECT_THAT(passed_to(kStandby), IsEmpty());
  collector_.wait(10ms);
  EXPECT_THAT(passed_to(kStandby), ElementsAre(50));
}

TEST_F(Collector, DoesNotHurryARowThatTheLeaderHasBeenSent) {
  report(50, 0, true);
  EXPECT_THAT(passed_to(kLeader), IsEmpty());
  collector_.wait(5ms);
  EXPECT_THAT(passed_to(kLeader), ElementsAre(50)) << "in case it was lost";
}

TEST_F(Collector, PassesOnEveryRowThatTheLeaderHasBeenSent) {
  report(46, 0, true);
  collector_.wait(10ms);
  EXPECT_THAT(passed_to(kStandby), ElementsAre(46)) << "so that the next change fits the leader's row too";
}

TEST_F(Collector, PassesOnEveryRowThatAnotherCollectorMayHavePassedOn) {
  report_twin(46, Twin::kFirst);
  EXPECT_THAT(passed_to(kLeader), ElementsAre(46));
}

TEST_F(Collector, HandsASecondCopyToTheLeaderAloneAndVouchesForNothing) {
  report_twin(300, Twin::kSecond);
  const DemandUpdate update = take_sent<DemandUpdate>(collector_.out, kLeader).at(0);
  EXPECT_THAT(UpdateReader().take(update), testing::SizeIs(1)) << "even to one that lacks the row before";
  EXPECT_EQ(update.stamps.at(0).stamp.sequence, sequence_);
  collector_.wait(20ms);
  EXPECT_THAT(passed_to(kStandby), IsEmpty());
  for (const DemandUpdate& later : take_sent<DemandUpdate>(collector_.out, kLeader))
    EXPECT_TRUE(later.ages.empty() && later.renewals.empty());
}

TEST_F(Collector, DropsASecondCopyOfAnotherBootOrOneThatWasOvertaken) {
  report_twin(300, Twin::kSecond, Incarnation(2));
  sequence_ = 0;
  report_twin(300, Twin::kSecond);
  collector_.wait(20ms);
  EXPECT_THAT(passed_to(kLeader), IsEmpty());
}

TEST_F(Collector, SendsOneWholeRowInPlaceOfManyChanges) {
  for (std::int64_t change = 1; change <= 200; ++change) report(100 * (1 + change % 3));
  collector_.wait(10ms);
  EXPECT_THAT(passed_to(kStandby), ElementsAre(300));
}

TEST_F(Collector, DoesNotSendTheChangesOfOneBootUnderTheStampOfAnother) {
  report(300);
  collector_.deliver(node_of(HostId(0)), Reports{.stamp = {Incarnation(2), 1}});
  collector_.wait(10ms);
  EXPECT_THAT(passed_to(kStandby), IsEmpty());
}

TEST_F(Collector, TheNewestReportWins) {
  sequence_ = 5;
  report(300);
  sequence_ = 3;
  report(100);
  collector_.wait(20ms);
  EXPECT_THAT(passed_to(kLeader), ElementsAre(300));
}

TEST_F(Collector, PassesRowsOnAfterAGapOnlyIfAnotherMayHaveHeardWhatItMissed) {
  const std::uint64_t heard = sequence_++;
  report(46, heard);
  EXPECT_THAT(passed_to(kLeader), IsEmpty());
  const std::uint64_t missed = ++sequence_;
  report(47, missed);
  EXPECT_THAT(passed_to(kLeader), ElementsAre(47));
}

TEST_F(Collector, TellsHostsWhoLeads) {
  const auto leader_told = [&] {
    collector_.wait(10ms);
    report(45);
    return take_sent<ReportsHeard>(collector_.out, node_of(HostId(0))).at(0).leader;
  };
  EXPECT_EQ(leader_told(), ReplicaId(0));
  collector_.deliver(kStandby, DemandInterest{.leading = true});
  collector_.deliver(kLeader, DemandInterest{});
  EXPECT_EQ(leader_told(), ReplicaId(1));
  collector_.deliver(kStandby, DemandInterest{});
  EXPECT_EQ(leader_told(), std::nullopt);
}

TEST_F(Collector, SendsEverythingAgainOnRequest) {
  collector_.deliver(kStandby, DemandInterest{.wants_whole = true});
  EXPECT_THAT(passed_to(kStandby), ElementsAre(45));
}

TEST_F(Collector, LeavesOutTheRowsOfAHostThatHasLeftUntilItReturns) {
  collector_.wait(site_.fabric.control.stale_after);
  collector_.deliver(kStandby, DemandInterest{.wants_whole = true});
  EXPECT_THAT(passed_to(kStandby), IsEmpty());
  report(45);
  collector_.wait(10ms);
  EXPECT_THAT(passed_to(kStandby), ElementsAre(45));
}

TEST_F(Collector, LeavesOutTheRowsOfAHostsEarlierBoot) {
  collector_.deliver(node_of(HostId(0)), Reports{.stamp = {Incarnation(2), 1}});
  collector_.deliver(kStandby, DemandInterest{.wants_whole = true});
  EXPECT_THAT(passed_to(kStandby), IsEmpty());
}

TEST_F(Collector, IsReadyOnlyWhileALeaderHearsIt) {
  EXPECT_TRUE(collector_.record().ready);
  Driver restarted(make_collector(site_, {kStart, Incarnation(10)}));
  restarted.deliver(kStandby, DemandInterest{});
  restarted.deliver(kLeader, DemandInterest{.leading = true, .unheard = true});
  EXPECT_FALSE(restarted.record().ready);
  restarted.deliver(kLeader, DemandInterest{.leading = true});
  EXPECT_TRUE(restarted.record().ready);
}

TEST_F(Collector, IgnoresRowsOfAnotherHostsTors) {
  collector_.deliver(node_of(HostId(1)),
                     Reports{.stamp = {Incarnation(2), 1}, .rows = packed({{.src = TorId(1)}})});
  collector_.wait(20ms);
  EXPECT_THAT(passed_to(kLeader), IsEmpty());
}

}  // namespace
}  // namespace heliostat
