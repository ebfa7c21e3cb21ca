// A part that was called safe carries nothing, whichever node then restarts or wakes.
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

class LastingDrains : public Carrying {
 protected:
  Outcome drain(int id) { return outcome_of(SetDrained{{.spine = SpineId(id)}, true}); }
  void restart_out_of_the_collectors_reach(NodeId node) {
    for (const std::uint32_t index : {0, 1}) cut(node, {Role::kCollector, index});
    simulator_.restart(node);
    wait(3s);
  }
  void cut_off_a_collector_that_has_orders() {
    ASSERT_EQ(drain(1), Outcome::kDone);
    outcome_of(SetDrained{{.spine = SpineId(1)}, false});
    wait(1s);
    for (const NodeId id : replicas_) cut({Role::kCollector, 0}, id);
    wait(1s);
  }
  void lose_the_folder_and_reach_only_that_collector() {
    simulator_.replace_disk(host(0), {});
    cut(host(0), {Role::kCollector, 1});
    simulator_.restart(host(0));
    wait(3s);
  }
};

TEST_F(LastingDrains, ARestartedHostTakesNoCircuitOfASwitchThatMissedItsDrain) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 2))), Outcome::kDone);
  conditions_.side = {spine(4)};
  for (int id = 0; id < 4; ++id) cut(spine(4), host(id));
  ASSERT_EQ(drain(4), Outcome::kDone);
  conditions_.cut.clear();
  restart_out_of_the_collectors_reach(host(0));
  send({{0, 2, gbps(80)}});
  const Fate fate = during(500ms);
  EXPECT_GT(fate.delivered, Bytes());
  EXPECT_EQ(fate.by_circuit, Bytes());
}

TEST_F(LastingDrains, NorDoesAHostThatHasLostItsFolder) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 2))), Outcome::kDone);
  ASSERT_EQ(outcome_of(connect(circuit(5, 1, 3))), Outcome::kDone);
  conditions_.side = {spine(4)};
  for (int id = 0; id < 4; ++id) cut(spine(4), host(id));
  ASSERT_EQ(drain(4), Outcome::kDone);
  conditions_.cut.clear();
  simulator_.replace_disk(host(0), {});
  restart_out_of_the_collectors_reach(host(0));
  const Record record = ask<Record>(host(0), RecordRequest{.details = true, .circuits = true});
  EXPECT_THAT(record.host.value().lit,
              testing::ElementsAre(testing::Field(&CircuitUp::circuit, circuit(5, 1, 3))));
}

TEST_F(LastingDrains, TheOldOrdersOfACutOffCollectorGiveItNoSuchCircuit) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 2))), Outcome::kDone);
  cut_off_a_collector_that_has_orders();
  const auto cuts = conditions_.cut;
  conditions_.side = {spine(4)};
  for (int id = 0; id < 4; ++id) cut(spine(4), host(id));
  ASSERT_EQ(drain(4), Outcome::kDone);
  conditions_.cut = cuts;
  lose_the_folder_and_reach_only_that_collector();
  EXPECT_THAT(ask<Record>(host(0), RecordRequest{.details = true, .circuits = true}).host.value().lit,
              testing::IsEmpty());
}

TEST_F(LastingDrains, NorDoTheyPutItOnDrainedRotors) {
  cut_off_a_collector_that_has_orders();
  for (const int id : {2, 3}) ASSERT_EQ(drain(id), Outcome::kDone);
  lose_the_folder_and_reach_only_that_collector();
  send_everywhere();
  const Fate fate = during(500ms);
  EXPECT_GT(fate.delivered, Bytes());
  EXPECT_EQ(fate.by_rotor, Bytes());
}

TEST_F(LastingDrains, AHostThatKnowsOfNoneGetsItsCircuitsBackWithoutALeader) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 2))), Outcome::kDone);
  for (const NodeId id : replicas_) simulator_.kill(id);
  restart_out_of_the_collectors_reach(host(0));
  EXPECT_THAT(ask<Record>(host(0), RecordRequest{.details = true, .circuits = true}).host.value().lit,
              testing::SizeIs(1));
}

TEST_F(LastingDrains, ARestartedHostKeepsOffDrainedRotors) {
  for (const int id : {2, 3}) ASSERT_EQ(drain(id), Outcome::kDone);
  restart_out_of_the_collectors_reach(host(0));
  send_everywhere();
  EXPECT_EQ(during(500ms).by_rotor, Bytes());
}

TEST_F(LastingDrains, AHostThatHasLostItsFolderKeepsOffDrainedRotors) {
  for (const int id : {2, 3}) ASSERT_EQ(drain(id), Outcome::kDone);
  simulator_.replace_disk(host(0), {});
  restart_out_of_the_collectors_reach(host(0));
  send_everywhere();
  const Fate fate = during(500ms);
  EXPECT_GT(fate.delivered, Bytes());
  EXPECT_EQ(fate.by_rotor, Bytes());
}

TEST_F(LastingDrains, ItDoesSoFromItsStartWithNoControllerAndRestartedSpines) {
  for (const int id : {2, 3}) ASSERT_EQ(drain(id), Outcome::kDone);
  for (const NodeId id : replicas_) simulator_.kill(id);
  send_everywhere();
  simulator_.replace_disk(host(0), {});
  for (int id = 0; id < 6; ++id) simulator_.restart(spine(id));
  simulator_.restart(host(0));
  EXPECT_EQ(during(1s).by_rotor, Bytes());
  send_everywhere();
  expect_no_loss_once_noticed();
}

TEST_F(LastingDrains, ItHearsOfAnUndrainFromTheSpinesToo) {
  for (const int id : {2, 3}) ASSERT_EQ(drain(id), Outcome::kDone);
  simulator_.replace_disk(host(0), {});
  restart_out_of_the_collectors_reach(host(0));
  for (const int id : {2, 3}) outcome_of(SetDrained{{.spine = SpineId(id)}, false});
  send({{0, 1, gbps(80)}, {0, 2, gbps(80)}, {0, 5, gbps(80)}});
  EXPECT_GT(during(500ms).by_rotor, Bytes());
}

TEST_F(LastingDrains, HostsThatHaveAllLostTheirFoldersForwardWithNoController) {
  for (const NodeId id : replicas_) simulator_.kill(id);
  for (int id = 0; id < 4; ++id) {
    simulator_.replace_disk(host(id), {});
    simulator_.restart(host(id));
  }
  wait(1s);
  send_everywhere();
  expect_no_loss_once_noticed();
}

TEST_F(LastingDrains, ADrainedHostCountsAsOffOnlyIfTheSpinesDoNotHearIt) {
  for (const TorId tor : site_.layout.tors_of(HostId(3)))
    ASSERT_EQ(outcome_of(SetDrained{{.tor = tor}, true}), Outcome::kDone);
  for (const std::uint32_t index : {0, 1}) cut(host(3), {Role::kCollector, index});
  for (const NodeId id : replicas_) cut(host(3), id);
  wait(1s);
  EXPECT_EQ(drain(2), Outcome::kCommitted);
  EXPECT_THAT(leader().second.drains.back().waits, testing::HasSubstr("tor:3 does not report"));
  simulator_.kill(host(3));
  EXPECT_EQ(drain(2), Outcome::kDone);
}

TEST_F(LastingDrains, ALeaderThatWakesDoesNotUndoThem) {
  const NodeId old_leader = leader().first;
  simulator_.pause(old_leader);
  wait(1s);
  for (const int id : {2, 3}) ASSERT_EQ(drain(id), Outcome::kDone);
  send_everywhere();
  wait(2s);
  // So that it speaks before it hears of its successor.
  for (const NodeId id : replicas_) conditions_.cut.insert({id, old_leader});
  simulator_.resume(old_leader);
  EXPECT_EQ(during(1s).by_rotor, Bytes());
}

TEST_F(LastingDrains, HostsAreReadyWithoutWhatIsDrainedAndOff) {
  const auto ready = [&] { return ask<Record>(host(0), RecordRequest{.events = false}).ready; };
  for (const int id : {2, 4}) ASSERT_EQ(drain(id), Outcome::kDone);
  for (const TorId tor : site_.layout.tors_of(HostId(3)))
    ASSERT_EQ(outcome_of(SetDrained{{.tor = tor}, true}), Outcome::kDone);
  for (const NodeId node : {spine(4), spine(2), host(3)}) {
    simulator_.pause(node);
    wait(1s);
    EXPECT_TRUE(ready()) << node.name();
  }
  simulator_.pause(spine(5));
  wait(1s);
  EXPECT_FALSE(ready());
}

class DrainsOfStaticSpines : public Carrying {
 protected:
  static Fabric four_static_spines() {
    Fabric fabric = two_of_each_kind();
    fabric.statics.spines = 4;
    fabric.rotors.spines = 0;
    return fabric;
  }
  DrainsOfStaticSpines() : Carrying(four_static_spines()) {}

  Outcome drain_first() { return outcome_of(SetDrained{{.spine = SpineId(0)}, true}); }
};

TEST_F(DrainsOfStaticSpines, ABrokenLinkPutsNoneBackInUse) {
  cut(spine(1), host(0));
  wait(1s);
  send_everywhere();
  EXPECT_EQ(drain_first(), Outcome::kDone);
  expect_no_loss_once_noticed();
  EXPECT_EQ(leader().second.drains.at(0).waits, "");
}

TEST_F(DrainsOfStaticSpines, ADeadSpineDoesIfPairsHaveNoOtherPath) {
  ASSERT_EQ(drain_first(), Outcome::kDone);
  simulator_.pause(spine(1));
  wait(1s);
  EXPECT_NE(leader().second.drains.at(0).waits, "");
  simulator_.kill(spine(1));
  send_everywhere();
  expect_no_loss_once_noticed();
}

class DrainsOfManyTors : public Carrying {
 protected:
  static Fabric many_tors() {
    Fabric fabric = two_of_each_kind();
    fabric.tors = 512;
    return fabric;
  }
  DrainsOfManyTors() : Carrying(many_tors()) {}
};

TEST_F(DrainsOfManyTors, FollowersWaitOutTheCheck) {
  const auto [node, before] = leader();
  const OperatorCall& call =
      start(OperatorCall({node}, {RequestId(1000), SetDrained{{.tor = TorId(3)}, true}}, kPatience));
  wait(5ms);
  simulator_.pause(node);  // Work takes no virtual time.
  wait(300ms);
  simulator_.resume(node);
  EXPECT_EQ(end(call).outcome, Outcome::kDone);
  EXPECT_EQ(leader().second.term, before.term);
}

Fabric with_many_ports_to_drain() {
  Fabric fabric = two_of_each_kind();
  fabric.demand_aware.spines = 7;
  return fabric;
}

class ManyDrains : public Carrying {
 protected:
  ManyDrains() : Carrying(with_many_ports_to_drain()) {}
};

TEST_F(ManyDrains, OneThatWaitsHoldsUpNoneOfEightyOthers) {
  for (const int id : {4, 5}) ASSERT_EQ(outcome_of(connect(circuit(id, 0, 5))), Outcome::kDone);
  send({{0, 5, gbps(270)}});
  wait(300ms);
  ASSERT_EQ(outcome_of(SetDrained{{.spine = SpineId(4)}, true}), Outcome::kCommitted);
  for (int id = 6; id < 11; ++id)
    EXPECT_EQ(outcome_of(SetDrained{{SpineId(id), TorId(0)}, true, TorId(15)}), Outcome::kDone) << id;
}

TEST_F(LastingDrains, AHostThatMissedTheLossOfTheLogTakesNoOtherDrainForItsOwn) {
  const auto drain_rotor = [&](int id) -> const OperatorCall& {
    return start(OperatorCall(replicas_, {RequestId(9001), SetDrained{{.spine = SpineId(id)}, true}}, 20s));
  };
  ASSERT_EQ(end(drain_rotor(2)).outcome, Outcome::kDone);
  simulator_.kill(host(1));
  for (const NodeId id : replicas_) simulator_.cut_power(id);
  for (const NodeId id : replicas_) simulator_.replace_disk(id, {});
  for (const NodeId id : replicas_) simulator_.restart(id);
  wait(1s);
  ASSERT_EQ(force_resume(), "");
  wait(2s);
  outcome_of(ClearHalt{});
  const OperatorCall& other = drain_rotor(3);
  wait(8s);
  simulator_.restart(host(1));
  ASSERT_EQ(end(other).outcome, Outcome::kDone);
  simulator_.kill(spine(3));
  send({{4, -1, gbps(40)}});
  const Fate fate = during(1s);
  EXPECT_GT(fate.by_rotor, Bytes());
  EXPECT_EQ(fate.dropped, Bytes());
}

}  // namespace
}  // namespace heliostat::operating
