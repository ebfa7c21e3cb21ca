#include <gmock/gmock.h>

#include "control/collector/collector.h"
#include "support/driver.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kLeadingReplica = node_of(ReplicaId(0));
constexpr SpineId kLow(2);
constexpr SpineId kHigh(3);
constexpr Token kTerm(7);
constexpr TorId kSrc(1);
constexpr TorId kDst(6);

class PlannerShardTest : public testing::Test {
 protected:
  static Fabric budgeted_fabric() {
    Fabric fabric = tiny_fabric();
    fabric.rehearsal.packet_budget = 25'000;
    return fabric;
  }

  void start(std::vector<Change> wiring, std::uint32_t index = 0) {
    collector_.emplace(make_collector(site_, index, {kStart, Incarnation(9)}));
    collector_->deliver(kLeadingReplica, DemandInterest{.leading = true});
    tell({.whole = true, .changes = std::move(wiring)});
    collector_->wait(1ms);
    collector_->out.messages.clear();
  }

  void tell(WiringNews news, std::vector<SpineId> open = {kLow, kHigh}) {
    news.token = kTerm;
    news.sequence = ++news_;
    news.open = std::move(open);
    collector_->deliver(kLeadingReplica, std::move(news));
  }

  // Returns what the switches are asked to prepare.
  std::vector<Circuit> report(std::int64_t rate_gbps, TorId src = kSrc, bool copied = false) {
    collector_->deliver(node_of(HostId(0)),
                        Reports{.stamp = {Incarnation(1), ++reports_},
                                .urgent = true,
                                .copied = copied,
                                .rows = packed({{.src = src, .pairs = {{kDst, gbps(rate_gbps)}}}})});
    std::vector<Circuit> circuits;
    for (const SpineId spine : {kLow, kHigh}) {
      for (const SwitchPrepare& prepare : take_sent<SwitchPrepare>(collector_->out, node_of(spine))) {
        EXPECT_EQ(prepare.token, kTerm);
        std::ranges::copy(prepare.circuits, std::back_inserter(circuits));
      }
    }
    return circuits;
  }

  std::vector<DemandUpdate> updates() { return take_sent<DemandUpdate>(collector_->out, kLeadingReplica); }

  Site site_{budgeted_fabric(), kTinyLayout};
  std::optional<Driver> collector_;
  std::uint64_t news_ = 0;
  std::uint64_t reports_ = 0;
};

TEST_F(PlannerShardTest, PreparesASpineThatIsFreeAtBothEndsAndTellsTheLeaderWithTheRow) {
  start({{kLow, TorId(3), kDst}});
  EXPECT_THAT(report(100), ElementsAre(Circuit{kHigh, kSrc, kDst}));
  const DemandUpdate update = updates().at(0);
  EXPECT_EQ(update.rows.size(), 1);
  EXPECT_THAT(update.prepared, ElementsAre(Circuit{kHigh, kSrc, kDst}));
}

TEST_F(PlannerShardTest, LeavesAMoveThatEvictsToTheLeader) {
  start({{kLow, TorId(3), kDst}, {kHigh, kSrc, TorId(5)}});
  EXPECT_THAT(report(100), IsEmpty());
}

TEST_F(PlannerShardTest, SeesThePortsThatAStageFrees) {
  start({{kLow, TorId(3), kDst}, {kHigh, kSrc, TorId(5)}});
  tell({.changes = {{kHigh, TorId(2), TorId(5)}}});
  EXPECT_THAT(report(100), ElementsAre(Circuit{kHigh, kSrc, kDst}));
}

TEST_F(PlannerShardTest, PreparesOnlyWhatAPairLacks) {
  start({{kLow, kSrc, kDst}});
  EXPECT_THAT(report(100), IsEmpty());
  EXPECT_THAT(report(200), ElementsAre(Circuit{kHigh, kSrc, kDst}));
}

TEST_F(PlannerShardTest, LeavesAReportThatTheLeaderHasHad) {
  start({});
  EXPECT_THAT(report(100, kSrc, true), IsEmpty());
}

TEST_F(PlannerShardTest, KeepsOffSpinesThatAreNotOpen) {
  start({});
  tell({}, {kHigh});
  EXPECT_THAT(report(200), ElementsAre(Circuit{kHigh, kSrc, kDst}));
}

TEST_F(PlannerShardTest, HoldsAChoiceUntilTheSwitchForgetsIt) {
  start({{kHigh, TorId(7), kDst}});
  EXPECT_THAT(report(100), ElementsAre(Circuit{kLow, kSrc, kDst}));
  EXPECT_THAT(report(100, TorId(2)), IsEmpty());
  collector_->wait(site_.fabric.control.stuck_after);
  EXPECT_THAT(report(100, TorId(3)), ElementsAre(Circuit{kLow, TorId(3), kDst}));
  tell({.changes = {{kLow, TorId(3), kDst}}});
  collector_->wait(site_.fabric.control.stuck_after);
  EXPECT_THAT(report(100, TorId(0)), IsEmpty());
}

TEST_F(PlannerShardTest, AnotherShardPrefersAnotherSpine) {
  start({}, 1);
  EXPECT_THAT(report(100), ElementsAre(Circuit{kHigh, kSrc, kDst}));
}

TEST_F(PlannerShardTest, AfterAGapItAsksForTheWholeWiringAndWaits) {
  start({});
  ++news_;
  tell({});
  EXPECT_THAT(report(100), IsEmpty());
  EXPECT_TRUE(updates().at(0).wants_wiring);
  tell({.whole = true});
  EXPECT_THAT(report(100, TorId(2)), ElementsAre(Circuit{kLow, TorId(2), kDst}));
}

}  // namespace
}  // namespace heliostat
