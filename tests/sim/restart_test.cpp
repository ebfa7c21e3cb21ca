// What `cluster restart` does before it ends the process of a switch or a host.
#include "control/operator/sparing_probe.h"
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::HasSubstr;
using Drops = std::map<std::string_view, std::uint64_t>;  // By cause.

class Restarting : public Carrying {
 protected:
  explicit Restarting(const Fabric& fabric = two_of_each_kind()) : Carrying(fabric) {}

  const SparingProbe& ask_to_spare(int id) {
    const SparingProbe& probe = start(SparingProbe(replicas_, SpineId(id), RequestId(1)));
    for (int waited = 0; waited < 1000 && !probe.is_spare(); waited += 10) wait(10ms);
    return probe;
  }
  void restart(NodeId id) {
    Node& node = *simulator_.node(id);
    node.prepare_to_restart();
    for (int waited = 0; !node.ready_to_stop(); ++waited) {
      ASSERT_LT(waited, 2000) << id.name() << " never shed its traffic";
      wait(1ms);
    }
    simulator_.kill(id);
    wait(100ms);
    simulator_.restart(id);
    wait(1500ms);
  }
  void restart_switch(int id) {
    const SparingProbe& probe = ask_to_spare(id);
    ASSERT_TRUE(probe.is_spare()) << id << ": " << probe.why_not();
    const NodeId client{Role::kClient, clients_};
    restart(spine(id));
    simulator_.kill(client);
    wait(10ms);
  }
  // With what was written off when a process ended.
  Drops dropped() {
    Drops all;
    for (const NodeId node : switches_and_hosts(site_)) {
      const auto record = ask<Record>(node, RecordRequest{.events = false});
      for (const DropCause cause : all_values<DropCause>()) {
        if (const auto bytes = record.shown_drops[cause].value; bytes > 0) all[name_of(cause)] += bytes;
      }
    }
    return all;
  }
  std::vector<Circuit> committed() { return end(begin(ShowWiring{})).wiring.value().committed; }
  [[nodiscard]] Rate links(int percent) const { return site_.fabric.link * percent / 100; }
};

TEST_F(Restarting, EveryKindOfSwitchDropsNothing) {
  std::vector<Stream> streams;
  for (int src = 0; src < 16; ++src) {
    streams.push_back({src, (src + 5) % 16, links(90)});
    streams.push_back({src, (src + 7) % 16, links(3)});
    streams.push_back({src, -1, links(10)});
  }
  send(streams);
  wait(1s);
  const Drops before_restart = dropped();
  for (int id = 0; id < 6; ++id) {
    restart_switch(id);
    ASSERT_EQ(dropped(), before_restart) << "spine " << id;
  }
}

TEST_F(Restarting, AHostDropsNothingThatItRelays) {
  ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  send({{0, 9, links(20)}, {10, 2, links(20)}, {13, 1, links(20)}});
  wait(1s);
  const Drops before_restart = dropped();
  restart(host(1));
  EXPECT_EQ(dropped(), before_restart);
}

TEST_F(Restarting, ScheduledAndPinnedCircuitsStayCommittedAndComeBack) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 5))), Outcome::kDone);
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(4, 1, 6)}}), Outcome::kDone);
  send({{0, 5, links(40)}, {1, 6, links(40)}});
  wait(1s);
  const std::vector<Circuit> before = committed();
  const Drops before_restart = dropped();
  restart_switch(4);
  EXPECT_EQ(dropped(), before_restart);
  EXPECT_EQ(committed(), before);
  EXPECT_EQ(lit(4), before);
}

TEST_F(Restarting, ASwitchWhoseCircuitIsNeededIsNotSpare) {
  send({{0, 5, links(290)}});
  wait(1s);
  const std::vector<Circuit> before = committed();
  const Drops before_restart = dropped();
  const SparingProbe& probe = ask_to_spare(4);
  EXPECT_FALSE(probe.is_spare());
  EXPECT_THAT(probe.why_not(), HasSubstr("ToR 0 does not fit"));
  EXPECT_EQ(committed(), before);
  EXPECT_EQ(dropped(), before_restart);
}

TEST_F(Restarting, NorIsARotorThatIsNeeded) {
  std::vector<Stream> streams;
  streams.reserve(16);
  for (int src = 0; src < 16; ++src) streams.push_back({src, -1, links(230)});
  send(streams);
  wait(1s);
  EXPECT_THAT(ask_to_spare(2).why_not(), HasSubstr("does not fit"));
}

TEST_F(Restarting, ACommandThatFallsSilentLeavesNothingBehind) {
  ASSERT_TRUE(ask_to_spare(4).is_spare());
  simulator_.pause({Role::kClient, clients_});
  EXPECT_THAT(ask_to_spare(5).why_not(), HasSubstr("another command is restarting switch:4"));
  simulator_.kill({Role::kClient, clients_});
  send({{0, 5, links(190)}});
  wait(3s);
  EXPECT_THAT(lit(4), testing::ElementsAre(circuit(4, 0, 5)));
}

TEST_F(Restarting, ANewLeaderTakesItUp) {
  send({{0, 5, links(90)}});
  wait(1s);
  const Drops before_restart = dropped();
  simulator_.kill(leader().first);
  restart_switch(4);
  restart_switch(5);
  EXPECT_EQ(dropped(), before_restart);
}

TEST_F(Restarting, ItIsJudgedWhileAStagedScheduleRuns) {
  ApplySchedule slow = connect(circuit(4, 0, 5), true);
  slow.schedule.steps.push_back({.at = 20s, .stage = {{{SpineId(4), TorId(0), TorId(6)}}}});
  begin(slow);
  send({{0, 5, links(40)}});
  wait(1s);
  const Drops before_restart = dropped();
  restart_switch(4);
  EXPECT_EQ(dropped(), before_restart);
  EXPECT_THAT(lit(4), testing::ElementsAre(circuit(4, 0, 5)));
}

Fabric three_of_each_kind() {
  Fabric fabric = two_of_each_kind();
  fabric.statics.spines = fabric.rotors.spines = fabric.demand_aware.spines = 3;
  return fabric;
}

class RestartingNearTheLimit : public Restarting {
 protected:
  RestartingNearTheLimit() : Restarting(three_of_each_kind()) {}
};

// The receiver has room enough in sum, and some of its relays have not.
TEST_F(RestartingNearTheLimit, NoSwitchIsSpareIfARelayWouldOverflow) {
  send({{1, 9, gbps(139)}, {2, 9, gbps(139)}, {3, 9, gbps(139)}});
  wait(1s);
  const Drops before_restart = dropped();
  for (const int id : {0, 3, 4, 5, 6}) {
    const bool spare = ask_to_spare(id).is_spare();
    const NodeId client{Role::kClient, clients_};
    if (spare) restart(spine(id));
    simulator_.kill(client);
    wait(100ms);
    ASSERT_EQ(dropped(), before_restart) << "spine " << id;
  }
}

Fabric with_no_static_spines() {
  Fabric fabric = three_of_each_kind();
  fabric.statics.spines = 0;
  fabric.demand_aware.spines = 4;
  return fabric;
}

class RestartingWithoutStatics : public Restarting {
 protected:
  RestartingWithoutStatics() : Restarting(with_no_static_spines()) {}
};

TEST_F(RestartingWithoutStatics, ARotorIsNotSpareOnTheWordOfFillers) {
  send({{0, -1, gbps(260)}});
  wait(1s);
  const Drops before_restart = dropped();
  if (ask_to_spare(0).is_spare()) restart(spine(0));
  EXPECT_EQ(dropped(), before_restart);
}

Fabric with_twelve_steered() {
  Fabric fabric = three_of_each_kind();
  fabric.demand_aware.spines = 12;
  return fabric;
}

class RestartingBesideRelays : public Restarting {
 protected:
  RestartingBesideRelays() : Restarting(with_twelve_steered()) {}

  void spread_from_all(Rate rate) {
    std::vector<Stream> streams(16, {0, -1, rate});
    for (int src = 0; Stream & stream : streams) stream.src = src++;
    send(streams);
    wait(500ms);
  }
};

TEST_F(RestartingBesideRelays, EveryKindOfSwitchIsSpareIfTheCircuitsCanRelayItsPart) {
  spread_from_all(gbps(450));
  const Drops before_restart = dropped();
  for (const int id : {6, 3, 0}) {
    restart_switch(id);
    ASSERT_EQ(dropped(), before_restart) << "spine " << id;
  }
}

TEST_F(RestartingBesideRelays, AStaticSwitchIsNotSpareIfOnlyTheMeanOfTheOthersHasRoom) {
  spread_from_all(gbps(314));
  const Drops before_restart = dropped();
  if (ask_to_spare(0).is_spare()) restart(spine(0));
  EXPECT_EQ(dropped(), before_restart);
}

}  // namespace
}  // namespace heliostat::operating
