// A leader that hears nothing of a ToR or a switch must not take it for dead, and let a needed circuit go.
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::Contains;
using testing::Not;

enum class Wish : std::uint8_t { kDrain, kDisconnect, kPin };

// The traffic from ToR 0 to ToR 5 needs both of its circuits. The parameter says what asks for the one on
// spine 4.
class DeafLeader : public Carrying, public testing::WithParamInterface<Wish> {
 protected:
  DeafLeader() {
    for (const int id : {4, 5}) EXPECT_EQ(outcome_of(connect(circuit(id, 0, 5))), Outcome::kDone);
  }

  void load() {
    send({{0, 5, gbps(270)}});
    wait(300ms);
  }
  void ask_for_the_circuit() {
    if (GetParam() == Wish::kDrain) begin(SetDrained{{.spine = SpineId(4)}, true});
    if (GetParam() == Wish::kDisconnect) begin(connect({SpineId(4), TorId(0), kNoTor}));
    if (GetParam() == Wish::kPin) begin(SetPins{.pin = {circuit(4, 0, 2)}});
    wait(300ms);
  }
  void cut_from_replicas(NodeId node) {
    for (const NodeId id : replicas_) cut(id, node);
  }
  void lose_all_reports() {
    for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) simulator_.kill({Role::kCollector, id});
    for (const HostId id : site_.layout.all_hosts()) cut_from_replicas(node_of(id));
  }
  std::vector<Circuit> committed() { return end(begin(ShowWiring{})).wiring.value().committed; }
  void expect_it_to_stay() {
    wait(5s);
    EXPECT_THAT(committed(), Contains(circuit(4, 0, 5)));
    conditions_.cut.clear();
    for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) simulator_.restart({Role::kCollector, id});
    wait(1s);
    EXPECT_THAT(lit(4), Contains(circuit(4, 0, 5)));
    EXPECT_EQ(during(500ms).dropped.value, 0);
  }
  void expect_it_to_stay_behind_its_switch(int end) {
    load();
    ask_for_the_circuit();
    cut_from_replicas(spine(4));
    cut_from_replicas(host(end));
    cut(host(end), spine(5));
    for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) cut(host(end), {Role::kCollector, id});
    wait(4s);
    simulator_.pause(spine(4));
    wait(1200ms);
    simulator_.resume(spine(4));
    expect_it_to_stay();
  }
};
INSTANTIATE_TEST_SUITE_P(Each, DeafLeader, testing::Values(Wish::kDrain, Wish::kDisconnect, Wish::kPin));

TEST_P(DeafLeader, KeepsACircuitWhileNoReportsCome) {
  load();
  ask_for_the_circuit();
  lose_all_reports();
  expect_it_to_stay();
}

TEST_P(DeafLeader, KeepsACircuitWhoseTrafficItHasNeverHeardOf) {
  lose_all_reports();
  load();
  for (const NodeId id : replicas_) simulator_.restart(id);
  wait(2s);
  ask_for_the_circuit();
  expect_it_to_stay();
}

TEST_P(DeafLeader, KeepsACircuitOfASwitchThatOnlyTheToRsHear) {
  load();
  ask_for_the_circuit();
  cut_from_replicas(spine(4));
  expect_it_to_stay();
}

TEST_P(DeafLeader, KeepsACircuitWhenItHearsNeitherItsSwitchNorReports) {
  load();
  ask_for_the_circuit();
  cut_from_replicas(spine(4));
  lose_all_reports();
  expect_it_to_stay();
}

TEST_P(DeafLeader, KeepsACircuitWhoseSenderOnlyItsUnheardSwitchReaches) {
  expect_it_to_stay_behind_its_switch(0);
}
TEST_P(DeafLeader, KeepsACircuitWhoseReceiverOnlyItsUnheardSwitchReaches) {
  expect_it_to_stay_behind_its_switch(1);
}

TEST_P(DeafLeader, KeepsACircuitThroughARestartOfAToRThatItHasLongNotHeard) {
  load();
  ask_for_the_circuit();
  lose_all_reports();
  wait(4s);
  simulator_.restart(host(1));
  expect_it_to_stay();
}

TEST_P(DeafLeader, KeepsACircuitThroughAStallOfASenderThatItHasLongNotHeard) {
  load();
  ask_for_the_circuit();
  lose_all_reports();
  wait(4s);
  simulator_.pause(host(0));
  wait(1500ms);
  simulator_.resume(host(0));
  expect_it_to_stay();
}

TEST_P(DeafLeader, LetsACircuitGoIfItsSwitchHadSaidThatAnEndIsDead) {
  load();
  lose_all_reports();
  simulator_.kill(host(1));
  wait(300ms);
  ask_for_the_circuit();
  wait(4400ms);
  EXPECT_THAT(committed(), Not(Contains(circuit(4, 0, 5))));
}

using DeafPlanning = Carrying;

TEST_F(DeafPlanning, LetsNoScheduleTakeTheOnlyCircuitOfAPairThatWasIdleWhenLastHeardOf) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 5))), Outcome::kDone);
  for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) cut(host(0), {Role::kCollector, id});
  for (const NodeId id : replicas_) cut(host(0), id);
  wait(100ms);
  EXPECT_EQ(outcome_of(connect(circuit(4, 0, 2))), Outcome::kCommitted);
  EXPECT_EQ(outcome_of(connect(circuit(4, 0, 5))), Outcome::kDone);
}

TEST_F(DeafPlanning, GivesAwayNoCircuitOfAToRThatOnlyCannotReport) {
  send({{0, 5, gbps(270)}});
  wait(500ms);
  for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) cut(host(0), {Role::kCollector, id});
  for (const NodeId id : replicas_) cut(host(0), id);
  wait(2s);
  send({{8, 5, gbps(60)}});
  wait(1s);
  for (const int id : {4, 5}) EXPECT_THAT(lit(id), Contains(circuit(id, 0, 5)));
}

}  // namespace
}  // namespace heliostat::operating
