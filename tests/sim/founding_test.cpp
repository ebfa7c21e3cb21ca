// When a whole cluster founds a log, and where a resume is forced.
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Resuming : public Operating {
 protected:
  std::string refusal_of(int id) {
    return ask<OperatorReply>(replica(id), OperatorRequest{.body = ShowStatus{}}).status.value().refusal;
  }
  std::vector<Circuit> pins() { return end(begin(ShowWiring{})).wiring.value().pins; }
  void wipe(const std::vector<NodeId>& nodes) {
    for (const NodeId id : nodes) simulator_.kill(id);
    for (const NodeId id : nodes) simulator_.replace_disk(id, {});
    for (const NodeId id : nodes) simulator_.restart(id);
    wait(2s);
  }
};

TEST_F(Resuming, OneSwitchThatHasHadALeaderPreventsAFoundingEvenAfterAPowerCut) {
  simulator_.cut_power(spine(3));
  wipe({replica(0), replica(1), replica(2), spine(2)});
  EXPECT_THAT(refusal_of(0), HasSubstr("these have not: 3"));
  simulator_.restart(spine(3));
  wait(2s);
  EXPECT_THAT(refusal_of(0), HasSubstr("the log is missing"));
}

TEST_F(Resuming, EachFoundingOutranksWhatTheSwitchesRemember) {
  for (int losses = 0; losses < 3; ++losses) {
    for (const int id : {2, 3}) simulator_.kill(spine(id));
    wipe(replicas_);
    for (const int id : {2, 3}) simulator_.restart(spine(id));
    ASSERT_EQ(force_resume(), "");
    wait(2s);
    EXPECT_EQ(outcome_of(SetPins{{circuit(2, 0, 1)}}), Outcome::kDone) << losses;
  }
}

TEST_F(Resuming, SoDoesOneThatWasForcedWhileTheyWereOff) {
  for (const bool off : {false, false, true, true}) {
    if (off) {
      for (const int id : {2, 3}) simulator_.cut_power(spine(id));
    }
    wipe(replicas_);
    ASSERT_EQ(force_resume(), "");
    wait(1s);
    for (const int id : {2, 3}) simulator_.restart(spine(id));
    wait(2s);
    outcome_of(ClearHalt{});
    ASSERT_EQ(outcome_of(SetPins{{circuit(2, 0, 1)}}), Outcome::kDone) << refusal_of(0);
  }
}

TEST_F(Resuming, IsRefusedIfAReplicaThatItNamesAnswers) {
  conditions_.side = {replica(2)};
  wait(1s);
  ASSERT_EQ(outcome_of(SetPins{{circuit(2, 0, 1)}}), Outcome::kDone);
  EXPECT_THAT(force_resume({ReplicaId(0), ReplicaId(1)}), HasSubstr("replica 0 is not gone"));
  EXPECT_THAT(force_resume(), HasSubstr("nothing needs forcing"));
  conditions_.side.clear();
  wait(1s);
  EXPECT_THAT(pins(), ElementsAre(circuit(2, 0, 1)));
}

TEST_F(Resuming, KeepsTheBestLogThoughAStaleReplicaDoesNotKnowOfItsHolder) {
  simulator_.kill(replica(2));
  start_controllers(4);
  ASSERT_EQ(outcome_of(ChangeMembers{ReplicaId(3), true}), Outcome::kDone);
  ASSERT_EQ(outcome_of(SetPins{{circuit(2, 0, 1)}}), Outcome::kDone);
  for (const int id : {0, 1, 3}) simulator_.cut_power(replica(id));
  simulator_.restart(replica(2));
  EXPECT_THAT(force_resume({ReplicaId(0), ReplicaId(1)}), HasSubstr("controller 3 does not answer"));
  simulator_.restart(replica(3));
  wait(1s);
  ASSERT_EQ(force_resume({ReplicaId(0), ReplicaId(1)}), "");
  wait(2s);
  EXPECT_THAT(pins(), ElementsAre(circuit(2, 0, 1)));
}

// As after going back to an earlier release and upgrading again, if the switches keep their folders.
TEST_F(Resuming, AnotherLogOfTheSameGenerationServesOnceItIsForcedAndLosesNothing) {
  const std::vector<NodeId> switches{spine(2), spine(3)};
  std::map<NodeId, DiskImage> of_first_log;
  for (const NodeId id : switches) of_first_log[id] = simulator_.disk(id);
  wipe({replica(0), replica(1), replica(2), spine(2), spine(3)});
  ASSERT_EQ(outcome_of(SetPins{{circuit(2, 0, 1)}}), Outcome::kDone);
  for (const NodeId id : switches) simulator_.kill(id);
  for (const NodeId id : switches) simulator_.replace_disk(id, of_first_log[id]);
  for (const NodeId id : switches) simulator_.restart(id);
  wait(2s);
  EXPECT_THAT(end(begin(ShowWiring{})).text, HasSubstr("going back to an earlier release"));
  ASSERT_EQ(force_resume(), "");
  wait(2s);
  EXPECT_THAT(pins(), ElementsAre(circuit(2, 0, 1)));
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
}

// Only one voter's disk is old. The other two founders are no voters, so they may hold anything.
TEST_F(Resuming, FoundersThatWereReplacedServeNothingThoughTheyElectALeader) {
  const std::vector<NodeId> founders = replicas_;
  std::map<NodeId, DiskImage> old_disks;
  for (const NodeId id : founders) old_disks[id] = simulator_.disk(id);
  start_controllers(5);
  for (const int id : {3, 4}) ASSERT_EQ(outcome_of(ChangeMembers{ReplicaId(id), true}), Outcome::kDone);
  for (const int id : {1, 2}) ASSERT_EQ(outcome_of(ChangeMembers{ReplicaId(id), false}), Outcome::kDone);
  ASSERT_EQ(outcome_of(SetPins{{circuit(2, 0, 1)}}), Outcome::kDone);

  for (const NodeId id : replicas_) simulator_.kill(id);
  for (const NodeId id : founders) simulator_.replace_disk(id, old_disks[id]);
  for (const NodeId id : {replica(0), replica(1), replica(2), spine(2), spine(3)}) simulator_.restart(id);
  wait(2s);
  EXPECT_THAT(end(begin(ShowWiring{})).text, HasSubstr("voters that replaced these"));
  EXPECT_EQ(outcome_of(SetPins{{circuit(3, 2, 3)}}), Outcome::kRefused);

  for (const int id : {1, 2}) simulator_.kill(replica(id));
  for (const int id : {3, 4}) {
    simulator_.cut_power(replica(id));
    simulator_.restart(replica(id));
  }
  wait(2s);
  EXPECT_THAT(pins(), ElementsAre(circuit(2, 0, 1)));
}

}  // namespace
}  // namespace heliostat::operating
