// Neither an outage of the cluster's, other jobs' requests nor other equipment costs a job its reservation,
// or the cluster its leader.
#include "sim/reserving.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;

TEST_F(Reserving, NoTimeRunsWhileRenewalsWouldBeRefused) {
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 100}}, 0, 1s)), Outcome::kDone);
  for (const std::vector<NodeId>& frozen : {std::vector{spine(4), spine(5)}, replicas_}) {
    for (const NodeId id : frozen) simulator_.pause(id);
    wait(3s);
    for (const NodeId id : frozen) simulator_.resume(id);
    wait(200ms);
    EXPECT_THAT(standing(), ElementsAre("a"));
  }
  wait(2500ms);
  EXPECT_THAT(standing(), IsEmpty());
}

TEST_F(Reserving, TheWaitingRenewalsOfADarkJobKeepOutNoOther) {
  ASSERT_EQ(outcome_of(job("dark", {{0, 1, 200}})), Outcome::kDone);
  ASSERT_EQ(outcome_of(job("sound", {{2, 3, 100}})), Outcome::kDone);
  simulator_.kill(spine(5));
  wait(400ms);
  for (int each = 0; each < 70; ++each) begin(job("dark", {{0, 1, 200}}));
  wait(500ms);
  EXPECT_EQ(outcome_of(job("sound", {{2, 3, 100}})), Outcome::kDone);
  EXPECT_EQ(outcome_of(job("new", {{4, 5, 100}})), Outcome::kDone);
}

TEST_F(Reserving, AHigherPriorityEndsNoJobThatCouldHaveStayed) {
  for (const Reserve& each : {job("bystander", {{4, 5, 100}}, 1), job("rival", {{4, 6, 100}, {7, 1, 200}}, 1),
                              job("high", {{4, 2, 100}, {7, 3, 100}}, 5)})
    ASSERT_EQ(outcome_of(each), Outcome::kDone);
  EXPECT_THAT(standing(), UnorderedElementsAre("bystander", "high"));
}

Fabric many_duplex_spines() {
  Fabric fabric = without_relays(16);
  fabric.demand_aware.duplex = true;
  return fabric;
}

class LongSearch : public Reserving {
 protected:
  LongSearch() : Reserving(many_duplex_spines()) {}
};

// Every ToR has just the ports for an odd ring, but each spine must leave one of them out.
TEST_F(LongSearch, OtherRequestsAreServedWhileItGoesOn) {
  ASSERT_EQ(outcome_of(job("a", {{14, 15, 100}})), Outcome::kDone);
  Reserve ring = job("ring", {});
  for (int tor = 0; tor < 13; ++tor) ring.pairs.push_back({TorId(tor), TorId((tor + 1) % 13), gbps(800)});
  const OperatorCall& hopeless = begin(ring);
  wait(3ms);
  EXPECT_EQ(outcome_of(job("a", {{14, 15, 100}})), Outcome::kDone);
  EXPECT_FALSE(hopeless.result());
  EXPECT_EQ(end(hopeless).reason, Reason::kNoPort);

  // The last of so many waits for long enough that its client asks again.
  for (int each = 0; each < 60; ++each) begin(ring);
  const Time asked_at = simulator_.now();
  EXPECT_EQ(outcome_of(ring), Outcome::kRefused);
  EXPECT_GT(simulator_.now(), asked_at + 600ms);
}

class OtherEquipment : public Reserving {
 protected:
  void restart_with(const std::function<void(Fabric&)>& edit) {
    Fabric fabric = site_.fabric;
    edit(fabric);
    const std::unique_ptr<Site> in_use = std::move(other_);
    other_ = std::make_unique<Site>(fabric, site_.layout);
    for (const NodeId id : all_but_collectors()) {
      impostors_[id] = [=, this](const Boot& boot) { return make_node(*other_, id, boot); };
      simulator_.restart(id);
    }
    wait(4s);
  }
  void TearDown() override {
    for (const NodeId id : all_but_collectors()) simulator_.kill(id);
  }

 private:
  [[nodiscard]] std::vector<NodeId> all_but_collectors() const {
    std::vector<NodeId> nodes = switches_and_hosts(site_);
    std::ranges::copy(replicas_, std::back_inserter(nodes));
    return nodes;
  }

  std::unique_ptr<Site> other_;
};

TEST_F(OtherEquipment, PinsThatMisfitAreBlockedUntilEachIsUnpinnedAndJobsArePlacedAnew) {
  const std::vector pins{circuit(4, 0, 1), circuit(4, 1, 2)};
  ASSERT_EQ(outcome_of(SetPins{.pin = pins}), Outcome::kDone);
  ASSERT_EQ(outcome_of(job("a", {{5, 4, 100}, {4, 6, 100}})), Outcome::kDone);
  restart_with([](Fabric& fabric) { fabric.demand_aware.duplex = true; });
  EXPECT_THAT(view_of("a").placed, SizeIs(4));
  EXPECT_EQ(all_lit(), view_of("a").placed);
  EXPECT_THAT(leader().second.blocked.at(1).why, HasSubstr("circuits are duplex"));
  EXPECT_EQ(outcome_of(connect(circuit(4, 8, 9))), Outcome::kDone);
  for (const Circuit& pin : pins) EXPECT_EQ(outcome_of(SetPins{.unpin = {pin}}), Outcome::kDone);
  EXPECT_THAT(leader().second.blocked, IsEmpty());
}

TEST_F(OtherEquipment, AOneWayPinHoldsOnceAScheduleHasMadeItsLink) {
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(4, 0, 1)}}), Outcome::kDone);
  restart_with([](Fabric& fabric) { fabric.demand_aware.duplex = true; });
  ApplySchedule link = connect(circuit(4, 0, 1));
  link.pause_planning = false;
  ASSERT_EQ(outcome_of(link), Outcome::kDone);
  EXPECT_THAT(leader().second.blocked, IsEmpty());
  send({{0, 2, gbps(400)}});
  wait(2s);
  EXPECT_THAT(lit(4), testing::Contains(circuit(4, 0, 1)));
}

TEST_F(OtherEquipment, AStepWithNoFibreIsBlockedUnderAnyLeaderUntilItIsCancelled) {
  ApplySchedule apply = connect(circuit(4, 2, 12));
  apply.schedule.steps[0].at = 1s;
  begin(apply);
  wait(100ms);
  restart_with([](Fabric& fabric) {
    fabric.demand_aware.ports = 8;
    fabric.demand_aware.cabling.pattern = CablingPattern::kPods;
  });
  simulator_.restart(leader().first);
  wait(2s);
  EXPECT_THAT(leader().second.blocked.at(0).why, HasSubstr("no fibre"));
  EXPECT_EQ(outcome_of(ApplySchedule{}), Outcome::kDone);
}

TEST_F(OtherEquipment, ARollbackLeavesOutAndNamesWhatNoLongerFits) {
  for (const Circuit& each : {circuit(4, 0, 1), circuit(4, 1, 0), circuit(4, 2, 3), circuit(4, 0, 5)})
    ASSERT_EQ(outcome_of(connect(each)), Outcome::kDone);
  restart_with([](Fabric& fabric) { fabric.demand_aware.duplex = true; });
  EXPECT_THAT(end(begin(RollBack{})).text, HasSubstr("from ToR 2 to ToR 3: circuits are duplex"));
  EXPECT_THAT(all_lit(), ElementsAre(circuit(4, 0, 1), circuit(4, 1, 0)));
}

TEST_F(OtherEquipment, NoCircuitThatAJobNoLongerNeedsStandsInForOneThatItDoes) {
  ASSERT_EQ(outcome_of(job("a", {{0, 1, 100}})), Outcome::kDone);
  restart_with([](Fabric& fabric) { fabric.demand_aware.duplex = true; });
  ASSERT_THAT(view_of("a").placed, ElementsAre(circuit(4, 0, 1), circuit(4, 1, 0)));
  restart_with([](Fabric& fabric) { fabric.link = gbps(50); });
  EXPECT_THAT(view_of("a").placed, ElementsAre(circuit(4, 0, 1), circuit(5, 0, 1)));
  EXPECT_EQ(view_of("a").dark, 0);
}

TEST_F(OtherEquipment, SlowerLinksGiveAJobMoreCircuitsOrCountThemAsDark) {
  ASSERT_EQ(outcome_of(job("fits", {{0, 1, 100}})), Outcome::kDone);
  ASSERT_EQ(outcome_of(job("short", {{2, 3, 200}})), Outcome::kDone);
  restart_with([](Fabric& fabric) { fabric.link = gbps(50); });
  EXPECT_THAT(end(begin(job("fits", {{0, 1, 100}}))).reservations.at(0).placed, SizeIs(2));
  EXPECT_EQ(outcome_of(job("short", {{2, 3, 200}})), Outcome::kCommitted);
  EXPECT_EQ(view_of("short").dark, 2);
}

}  // namespace
}  // namespace heliostat::operating
