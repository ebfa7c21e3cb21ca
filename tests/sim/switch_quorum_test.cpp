// What the switches do for operators' writes once replicas have been forced out.
#include <gtest/gtest-spi.h>

#include "control/operator/path_view.h"
#include "control/operator/views.h"
#include "protocol/generation.h"
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class SwitchRounds : public Operating {
 protected:
  explicit SwitchRounds(std::size_t switches = 3) : Operating(fabric_with(3, switches)) {}

  // The answer to a pin by whichever of these leads.
  OperatorReply pin_at(const std::vector<NodeId>& replicas, Circuit pin) {
    return end(start(OperatorCall(replicas, {RequestId(clients_ + 1), SetPins{{pin}}}, kPatience)));
  }
  Outcome force(int id, std::vector<ReplicaId> gone) {
    const Outcome outcome =
        ask<OperatorReply>(replica(id), OperatorRequest{.body = ForceResume{std::move(gone)}}).outcome;
    wait(1s);
    return outcome;
  }
  ControllerStatus status_of(int id) {
    return ask<OperatorReply>(replica(id), OperatorRequest{.body = ShowStatus{}}).status.value();
  }
  // Replica 2 is forced to go on alone, while replica 0 still leads the other two.
  void force_out_a_working_majority() {
    conditions_.side = {replica(0), replica(1)};
    wait(1s);
    ASSERT_EQ(force(2, {ReplicaId(0), ReplicaId(1)}), Outcome::kDone);
    ASSERT_EQ(pin_at({replica(2)}, circuit(2, 0, 1)).outcome, Outcome::kDone);
    ASSERT_TRUE(status_of(0).leading);
  }
  void have_miss_many_resumes(NodeId absent) {
    force_out_a_working_majority();
    for (const NodeId id : {replica(0), replica(1), absent}) simulator_.kill(id);
    for (std::size_t missed = 0; missed <= Resume::kMostHeardOf; ++missed) {
      simulator_.cut_power(replica(2));
      simulator_.restart(replica(2));
      wait(1s);
      ASSERT_EQ(force(2, {}), Outcome::kDone);
    }
    simulator_.restart(absent);
    wait(1s);
  }
};

TEST_F(SwitchRounds, AWriteNeedsHalfOfTheSwitchesAndStatusSaysSo) {
  simulator_.kill(spine(3));
  EXPECT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  simulator_.kill(spine(4));
  const OperatorReply reply = pin_at(replicas_, circuit(2, 2, 3));
  EXPECT_EQ(reply.outcome, Outcome::kRefused);
  EXPECT_THAT(reply.text, HasSubstr("only 1 of 3 demand-aware switches"));
  EXPECT_EQ(status_of(0).refusal, reply.text);
  simulator_.restart(spine(4));
  EXPECT_EQ(pin_at(replicas_, circuit(2, 2, 3)).outcome, Outcome::kDone);
  EXPECT_EQ(status_of(0).refusal, "");
}

TEST_F(SwitchRounds, ALeaderThatWasForcedOutTakesNoWriteWhetherOrNotItReachesThem) {
  conditions_.from_switches = true;
  force_out_a_working_majority();
  EXPECT_EQ(pin_at({replica(0), replica(1)}, circuit(3, 2, 3)).outcome, Outcome::kRefused);
  conditions_.from_switches = false;
  EXPECT_THAT(pin_at({replica(0), replica(1)}, circuit(3, 2, 3)).text,
              HasSubstr("A resume was forced without"));

  conditions_.side.clear();
  wait(1s);
  EXPECT_FALSE(status_of(0).leading || status_of(1).leading);
  EXPECT_EQ(outcome_of(SetPins{{circuit(2, 4, 5)}}), Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1), circuit(2, 4, 5)));
}

TEST_F(SwitchRounds, ALeaderThatWasForcedOutDoesNotUndoADrainAtTheHosts) {
  force_out_a_working_majority();
  const OperatorRequest drain{RequestId(clients_ + 1), SetDrained{{.spine = SpineId(1)}, true}};
  ASSERT_EQ(end(start(OperatorCall({replica(2)}, drain, kPatience))).outcome, Outcome::kDone);
  for (int look = 0; look < 100; ++look) {
    wait(37ms);
    ASSERT_EQ(status_of(2).drains.at(0).waits, "") << look;
  }
}

TEST_F(SwitchRounds, ALeaderThatWasForcedOutAndReachesNoneRevokesNothingAndAnswersNoRead) {
  conditions_.from_switches = true;
  force_out_a_working_majority();
  const ChangeCredential revoke{ChangeCredential::Action::kRevoke, "feeder"};
  for (const decltype(OperatorRequest::body)& body : std::vector<decltype(OperatorRequest::body)>{
           revoke, ChangeMembers{ReplicaId(2), false}, ShowWiring{}, ShowAccess{}, TakeBackup{},
           Explain{TorId(0), TorId(1)}, Explain{TorId(0), TorId(1), simulator_.now()}}) {
    const OperatorCall call({replica(0), replica(1)}, {RequestId(clients_ + 1), body}, kPatience);
    EXPECT_EQ(end(start(call)).outcome, Outcome::kRefused) << body.index();
  }
}

TEST_F(SwitchRounds, TheLogCanBeReadWithoutThemWhileEveryMemberFollows) {
  for (const int id : {2, 3, 4}) simulator_.kill(spine(id));
  EXPECT_EQ(outcome_of(ShowWiring{}), Outcome::kDone);
  EXPECT_EQ(outcome_of(TakeBackup{}), Outcome::kDone);
}

TEST_F(SwitchRounds, SoCanThatOfAForcedResume) {
  force_out_a_working_majority();
  for (const NodeId id : {replica(0), replica(1), spine(2), spine(3), spine(4)}) simulator_.kill(id);
  wait(1s);
  EXPECT_EQ(outcome_of(ShowWiring{}), Outcome::kDone);
}

TEST_F(SwitchRounds, TheyStillRefuseALeaderThatWasForcedOutAfterAllHaveRestarted) {
  force_out_a_working_majority();
  simulator_.kill(replica(2));
  for (const int id : {2, 3, 4}) simulator_.cut_power(spine(id));
  for (const int id : {2, 3, 4}) simulator_.restart(spine(id));
  wait(1s);
  EXPECT_EQ(pin_at({replica(0), replica(1)}, circuit(3, 2, 3)).outcome, Outcome::kRefused);
  for (const int id : {2, 3, 4}) EXPECT_EQ(ask<OpticsView>(spine(id), ReadOptics{}).applied, Epoch());
}

TEST_F(SwitchRounds, ALeaderThatKnowsItWasForcedOutWiresNoSwitchThatHasLostItsDisk) {
  force_out_a_working_majority();
  simulator_.kill(replica(2));
  simulator_.replace_disk(spine(2), {});
  simulator_.restart(spine(2));
  wait(1s);
  simulator_.restart(replica(2));
  wait(1s);
  EXPECT_EQ(status_of(2).refusal, "");
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
}

TEST_F(SwitchRounds, ASingleSwitchThatAnAbandonedResumeTookCanBeForcedBack) {
  conditions_.side = {replica(2), spine(4)};
  conditions_.from_switches = true;
  wait(1s);
  ASSERT_EQ(force(2, {ReplicaId(0), ReplicaId(1)}), Outcome::kDone);
  simulator_.kill(replica(2));
  conditions_.side.clear();
  wait(1s);
  ASSERT_FALSE(status_of(0).switches.back().serving);
  ASSERT_EQ(force_resume({ReplicaId(2)}), "");
  wait(2s);
  outcome_of(ClearHalt{});
  EXPECT_EQ(outcome_of(connect(circuit(4, 0, 1))), Outcome::kDone);
}

TEST_F(SwitchRounds, ASwitchServesAfterItHasMissedMoreResumesThanOneCanList) {
  ASSERT_NO_FATAL_FAILURE(have_miss_many_resumes(spine(4)));
  EXPECT_EQ(pin_at({replica(2)}, circuit(4, 0, 1)).outcome, Outcome::kDone);
}

// Replica 2 was forced while it was alone, and then given up. It is back, with the higher token.
class ForcedAndGivenUp : public SwitchRounds {
 protected:
  static constexpr Circuit kPin{SpineId(2), TorId(0), TorId(1)};

  void give_up_after(ForceResume alone) {
    const std::vector<NodeId> rest{replica(0), replica(1), spine(2), spine(3), spine(4)};
    alone.gone = {ReplicaId(0), ReplicaId(1)};
    for (const NodeId id : rest) simulator_.cut_power(id);
    wait(1s);
    ASSERT_EQ(ask<OperatorReply>(replica(2), OperatorRequest{.body = alone}).outcome, Outcome::kDone);
    wait(1s);
    ASSERT_TRUE(status_of(2).leading);
    simulator_.kill(replica(2));
    for (const NodeId id : rest) simulator_.restart(id);
    wait(1s);
    ASSERT_EQ(force_resume({ReplicaId(2)}), "");
    wait(2s);
    ASSERT_EQ(outcome_of(SetPins{{kPin}}), Outcome::kDone);
    simulator_.restart(replica(2));
    wait(2s);
  }
  void give_up_after_two_resumes() { give_up_after({.above = start_generation(Token(), ReplicaId(2), 0)}); }
  void expect_survivors_to_serve(Circuit pin) {
    ASSERT_EQ(pin_at({replica(0), replica(1)}, pin).outcome, Outcome::kDone);
    EXPECT_THAT(lit(2), ElementsAre(kPin));
  }
};

TEST_F(ForcedAndGivenUp, ItTakesNoSwitchAndIsToldWhy) {
  give_up_after_two_resumes();
  EXPECT_THAT(status_of(2).refusal, HasSubstr("A resume was forced without these replicas"));
  expect_survivors_to_serve(circuit(3, 2, 3));
}

TEST_F(ForcedAndGivenUp, CallsPassOverItWhetherOrNotItReachesTheSwitches) {
  give_up_after_two_resumes();
  for (const bool cut_off : {false, true}) {
    conditions_.side = {replica(2)};
    conditions_.from_switches = cut_off;
    wait(1s);
    for (const Duration late : {0ms, 100ms, 400ms}) {
      const auto call = [&](decltype(OperatorRequest::body) body) {
        for (const int id : {0, 1}) conditions_.slow[{replica(id), {Role::kClient, clients_ + 1}}] = late;
        return end(begin(std::move(body)));
      };
      EXPECT_EQ(call(SetPaused{true}).outcome, Outcome::kDone);
      EXPECT_EQ(call(Explain{TorId(0), TorId(1)}).outcome, Outcome::kDone);
      if (cut_off && late > 100ms) continue;  // Nothing then shows that it was given up.
      EXPECT_THAT(call(ShowWiring{}).wiring.value_or(WiringView()).pins, ElementsAre(kPin));
      EXPECT_EQ(call(ClearHalt{}).outcome, Outcome::kInvalid);
    }
  }
}

TEST_F(ForcedAndGivenUp, StatusNamesItAndShowsTheSurvivorsWhateverItsClockSaid) {
  give_up_after({.after = simulator_.now() + 1h});
  std::vector<NodeId> nodes = switches_and_hosts(site_);
  nodes.insert(nodes.end(), replicas_.begin(), replicas_.end());
  const Survey& survey = start(status_survey(nodes));
  while (!survey.finished()) wait(1ms);
  const auto status = status_json(site_, nodes, survey);
  EXPECT_EQ(status.at("pins"), 1);
  EXPECT_EQ(status.at("accepting_schedules"), true);
  EXPECT_THAT(status_text(status), HasSubstr("is led by controller:2"));
}

TEST_F(ForcedAndGivenUp, AddingItDeposesNobody) {
  give_up_after_two_resumes();
  end(start(OperatorCall({replica(0), replica(1)},
                         {RequestId(clients_ + 1), ChangeMembers{ReplicaId(2), true}}, kPatience)));
  expect_survivors_to_serve(circuit(3, 2, 3));
}

TEST_F(ForcedAndGivenUp, AThirdResumeKeepsTheSurvivorsLog) {
  give_up_after_two_resumes();
  for (const int id : {0, 1}) simulator_.cut_power(replica(id));
  simulator_.restart(replica(0));
  wait(1s);
  ASSERT_EQ(force_resume({ReplicaId(1)}), "");
  wait(2s);
  expect_survivors_to_serve(circuit(3, 2, 3));
}

TEST_F(ForcedAndGivenUp, AClockThatWasAheadChangesNeither) {
  give_up_after({.after = simulator_.now() + 1h});
  expect_survivors_to_serve(circuit(3, 2, 3));
  for (const int id : {0, 1}) simulator_.cut_power(replica(id));
  simulator_.restart(replica(0));
  wait(1s);
  ASSERT_EQ(force_resume({ReplicaId(1)}), "");
  wait(2s);
  expect_survivors_to_serve(circuit(3, 4, 5));
}

class ForcedApartWithSwitchesOff : public ForcedAndGivenUp {
 protected:
  void expect_refusal_until_it_is_stopped() {
    for (const int id : {2, 3, 4}) simulator_.cut_power(spine(id));
    for (const int id : {0, 1, 2}) simulator_.cut_power(replica(id));
    for (const int id : {0, 1, 2}) simulator_.restart(replica(id));
    wait(1s);
    ASSERT_THAT(force_resume(), HasSubstr("replicas {0, 1} and {2} were forced apart"));
    simulator_.kill(replica(2));
    ASSERT_EQ(force_resume({ReplicaId(2)}), "");
    for (const int id : {2, 3, 4}) simulator_.restart(spine(id));
    wait(2s);
    expect_survivors_to_serve(circuit(3, 2, 3));
  }
};

TEST_F(ForcedApartWithSwitchesOff, ALaterDateDoesNotDecide) {
  give_up_after({.after = simulator_.now() + 1h});
  expect_refusal_until_it_is_stopped();
}

TEST_F(ForcedApartWithSwitchesOff, MoreResumesDoNotDecide) {
  give_up_after_two_resumes();
  expect_refusal_until_it_is_stopped();
}

TEST_F(SwitchRounds, ThoseThatWereForcedOutCanBeForcedBackPastTheSwitchesToken) {
  force_out_a_working_majority();
  simulator_.kill(replica(2));
  ASSERT_EQ(force(0, {ReplicaId(2)}), Outcome::kDone);
  EXPECT_EQ(forced_resumes(status_of(0).term), 2);
  EXPECT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  EXPECT_EQ(outcome_of(SetPins{{circuit(3, 2, 3)}}), Outcome::kDone);
}

TEST_F(ForcedAndGivenUp, NorDoTwoResumesWithAClockThatWasAhead) {
  give_up_after({.above = start_generation(Token(), ReplicaId(2), 0), .after = simulator_.now() + 1h});
  expect_survivors_to_serve(circuit(3, 2, 3));
  end(start(OperatorCall({replica(0), replica(1)},
                         {RequestId(clients_ + 1), ChangeMembers{ReplicaId(2), true}}, kPatience)));
  expect_survivors_to_serve(circuit(3, 4, 5));
  for (const int id : {0, 1}) simulator_.cut_power(replica(id));
  simulator_.restart(replica(0));
  wait(1s);
  ASSERT_EQ(force_resume({ReplicaId(1)}), "");
  wait(2s);
  expect_survivors_to_serve(circuit(3, 6, 7));
}

TEST_F(SwitchRounds, AResumeThatARevokedKeyForcedTakesNothingAndItsReplicaRejoins) {
  conditions_.side = {replica(2)};
  conditions_.from_switches = true;
  wait(1s);
  const HeldKeyring held{.keyring = {.revoked = {{.process = replica(3)}}}};
  for (const NodeId id : {replica(0), replica(1), spine(2), spine(3), spine(4)})
    simulator_.node(id)->keyring_changed(held);
  ASSERT_EQ(pin_at({replica(0), replica(1)}, circuit(2, 0, 1)).outcome, Outcome::kDone);
  const ForceResume force{.gone = {ReplicaId(0), ReplicaId(1)}, .resume = {.key = ReplicaId(3)}};
  ASSERT_EQ(ask<OperatorReply>(replica(2), OperatorRequest{.body = force}).outcome, Outcome::kDone);
  wait(1s);
  conditions_.side.clear();
  wait(1s);
  EXPECT_EQ(pin_at({replica(0), replica(1)}, circuit(2, 2, 3)).outcome, Outcome::kDone);
  simulator_.node(replica(2))->keyring_changed(held);
  wait(1s);
  EXPECT_EQ(status_of(2).pins, 2);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1), circuit(2, 2, 3)));
}

class TwoSwitches : public SwitchRounds {
 protected:
  TwoSwitches() : SwitchRounds(2) {}

  // After this, only a switch can tell replicas 0 and 1 of the resume.
  void have_the_others_forget() {
    for (std::uint32_t index = 0; index < site_.layout.collectors; ++index)
      simulator_.restart({Role::kCollector, index});
    for (const int id : {0, 1}) simulator_.restart(replica(id));
  }
  void restart_with(int id, DiskImage disk) {
    simulator_.replace_disk(spine(id), std::move(disk));
    simulator_.restart(spine(id));
  }
};

// The parameter says whether the other processes forget the resume.
class ForgetfulSwitch : public TwoSwitches, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(TwoSwitches, ForgetfulSwitch, testing::Bool());

TEST_P(ForgetfulSwitch, OneThatHasLostItsFolderDoesNotSpeakForReplicasThatWereGivenUp) {
  force_out_a_working_majority();
  for (const NodeId id : {replica(2), replica(0), spine(3)}) simulator_.kill(id);
  restart_with(2, {});
  if (GetParam())
    have_the_others_forget();
  else
    simulator_.restart(replica(0));
  wait(1s);
  const OperatorReply reply = pin_at({replica(0), replica(1)}, circuit(2, 2, 3));
  EXPECT_EQ(reply.outcome, Outcome::kRefused);
  EXPECT_THAT(reply.text,
              HasSubstr(GetParam() ? "A switch that has lost its data folder" : "has lost its data folder"));
}

TEST_P(ForgetfulSwitch, NorDoesAnOldCopyWhileTheOtherReportsTheResume) {
  const DiskImage copy = simulator_.disk(spine(2));
  force_out_a_working_majority();
  simulator_.kill(replica(2));
  restart_with(2, copy);
  if (GetParam()) have_the_others_forget();
  wait(1s);
  const OperatorReply reply = pin_at({replica(0), replica(1)}, circuit(2, 2, 3));
  EXPECT_EQ(reply.outcome, Outcome::kRefused);
  EXPECT_THAT(reply.text, HasSubstr("a demand-aware switch refuses this leader"));
}

// A simulated disk goes back whole, so its switch cannot tell that it has.
class RolledBack : public TwoSwitches {
 protected:
  void SetUp() override {
    const DiskImage copy = simulator_.disk(spine(2));
    force_out_a_working_majority();
    for (const NodeId id : {replica(0), replica(1), replica(2), spine(3)}) simulator_.kill(id);
    restart_with(2, copy);
    for (std::uint32_t index = 0; index < site_.layout.collectors; ++index)
      collectors_.push_back({Role::kCollector, index});
  }
  OperatorReply pin_at_those_given_up() {
    for (const NodeId id : {replica(0), replica(1)}) simulator_.restart(id);
    wait(2s);
    return pin_at({replica(0), replica(1)}, circuit(2, 2, 3));
  }

  std::vector<NodeId> collectors_;
};

TEST_F(RolledBack, ACollectorStopsThoseGivenUpWhileTheOtherSwitchIsSilent) {
  const OperatorReply reply = pin_at_those_given_up();
  EXPECT_EQ(reply.outcome, Outcome::kRefused);
  EXPECT_THAT(reply.text, HasSubstr("A resume was forced without these replicas"));
  for (const NodeId id : {replica(2), spine(3)}) simulator_.restart(id);
  wait(2s);
  EXPECT_EQ(pin_at({replica(2)}, circuit(3, 2, 3)).outcome, Outcome::kDone);
}

TEST_F(RolledBack, SoDoesOneThatIsHeardOnlyLater) {
  for (const NodeId id : collectors_) simulator_.pause(id);
  for (const NodeId id : {replica(0), replica(1)}) simulator_.restart(id);
  wait(2s);
  for (const NodeId id : collectors_) simulator_.resume(id);
  wait(1s);
  EXPECT_EQ(pin_at({replica(0), replica(1)}, circuit(2, 2, 3)).outcome, Outcome::kRefused);
}

TEST_F(RolledBack, SoDoesOneThatHasKeptOnlyTheSuccessorsKeyring) {
  const HeldKeyring held{
      .last_resume = {simulator_.now(), generation_of(start_generation(Token(), ReplicaId(2), 0))}};
  for (const NodeId id : collectors_) simulator_.restart(id);
  wait(1s);
  simulator_.node(collectors_.back())->keyring_changed(held);
  EXPECT_EQ(pin_at_those_given_up().outcome, Outcome::kRefused);
}

// 0.7.0 passed on the keyring of a resume whether or not any switch accepted it.
TEST_F(SwitchRounds, AKeyringOfALaterResumeDoesNotStopALeaderByItself) {
  const HeldKeyring held{.generation = generation_of(start_generation(Token(), ReplicaId(2), 0)),
                         .resumed_at = simulator_.now()};
  for (const NodeId id : {NodeId{Role::kCollector, 0}, replica(0)})
    simulator_.node(id)->keyring_changed(held);
  wait(1s);
  EXPECT_EQ(pin_at(replicas_, circuit(2, 0, 1)).outcome, Outcome::kDone);
}

TEST_F(RolledBack, ThoseGivenUpServeAgainOnlyOnTheOperatorsWord) {
  restart_with(3, simulator_.disk(spine(2)));
  EXPECT_EQ(pin_at_those_given_up().outcome, Outcome::kRefused);
  ASSERT_EQ(force_resume({ReplicaId(2)}), "");
  wait(2s);
  outcome_of(ClearHalt{});
  EXPECT_EQ(pin_at({replica(0), replica(1)}, circuit(2, 2, 3)).outcome, Outcome::kDone);
}

TEST_F(RolledBack, ThoseGivenUpServeNothingThoughTheyHearNobodyElse) {
  for (const NodeId id : collectors_) simulator_.kill(id);
  EXPECT_EQ(pin_at_those_given_up().outcome, Outcome::kRefused);
}

// Replicas 0 and 1 share a room with one switch of two. Replica 2 has the other.
class TwoRooms : public TwoSwitches {
 protected:
  void SetUp() override {
    ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
    conditions_.side.insert(room_.begin(), room_.end());
    conditions_.from_switches = true;
    wait(1s);
  }
  void switch_off(const std::vector<NodeId>& nodes) {
    for (const NodeId id : nodes) simulator_.kill(id);
    wait(1s);
  }
  void switch_on(const std::vector<NodeId>& nodes) {
    for (const NodeId id : nodes) simulator_.restart(id);
    wait(2s);
  }
  OperatorReply pin_in_the_room() { return pin_at({replica(0), replica(1)}, circuit(2, 2, 3)); }

  const std::vector<NodeId> room_{replica(0), replica(1), spine(2)};
  const std::vector<ReplicaId> both_{ReplicaId(0), ReplicaId(1)};
};

TEST_F(TwoRooms, ThoseGivenUpConfirmNothingWithTheSwitchThatMissedTheResume) {
  switch_off(room_);
  ASSERT_EQ(force_resume(both_), "");
  wait(1s);
  switch_on(room_);
  const OperatorReply reply = pin_in_the_room();
  EXPECT_EQ(reply.outcome, Outcome::kRefused);
  EXPECT_THAT(reply.text, HasSubstr("may have missed a forced resume"));
}

TEST_F(TwoRooms, NorIfThatSwitchNeverStopped) {
  switch_off({replica(0), replica(1)});
  ASSERT_EQ(force_resume(both_), "");
  wait(1s);
  switch_on({replica(0), replica(1)});
  EXPECT_EQ(pin_in_the_room().outcome, Outcome::kRefused);
}

TEST_F(TwoRooms, HalfOfTheSwitchesAreEnoughWhileTheReplicasRestartInTurn) {
  for (const int id : {0, 1, 0}) {
    switch_off({replica(id)});
    switch_on({replica(id)});
    EXPECT_EQ(pin_in_the_room().outcome, Outcome::kDone);
  }
}

TEST_F(TwoRooms, AndAfterAllHaveRestartedIfEveryVoterIsBack) {
  conditions_.side.clear();
  switch_off({replica(0), replica(1), replica(2), spine(3)});
  switch_on({replica(0), replica(1), replica(2)});
  EXPECT_EQ(pin_at(replicas_, circuit(2, 2, 3)).outcome, Outcome::kDone);
}

TEST_F(TwoRooms, OrElseOnTheOperatorsWordWhichStartsNoGeneration) {
  switch_off({replica(0), replica(1), replica(2), spine(3)});
  switch_on({replica(0), replica(1)});
  ASSERT_EQ(pin_in_the_room().outcome, Outcome::kRefused);
  ASSERT_EQ(force_resume(), "");
  EXPECT_EQ(pin_in_the_room().outcome, Outcome::kDone);
  EXPECT_EQ(forced_resumes(status_of(0).term), 0);
}

TEST_F(TwoRooms, AResumeThatCannotShutThemOutNeedsTheWordThatTheyAreDestroyed) {
  switch_off({replica(0), replica(1), spine(2), spine(3)});
  EXPECT_THAT(force_resume(both_), HasSubstr("add --destroyed"));
  EXPECT_FALSE(status_of(2).leading);
  ASSERT_EQ(force_resume(both_, true), "");
  wait(1s);
  EXPECT_TRUE(status_of(2).leading);
}

TEST_F(TwoSwitches, OneServesAfterItHasMissedMoreResumesThanOneCanList) {
  ASSERT_NO_FATAL_FAILURE(have_miss_many_resumes(spine(3)));
  const OperatorReply reply = pin_at({replica(2)}, circuit(3, 0, 1));
  // Bug 3146: it takes the last resume for a rival, and the other is too few to show that it is none.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply.outcome, Outcome::kDone), "outcome");
  EXPECT_THAT(reply.text, HasSubstr("force-resume"));
  ASSERT_EQ(force(2, {}), Outcome::kDone);
  EXPECT_EQ(pin_at({replica(2)}, circuit(3, 0, 1)).outcome, Outcome::kDone);
}

TEST_F(TwoSwitches, OneIsEnoughForAResumeThatTheOtherNeverHeardOf) {
  for (const NodeId id : {replica(0), replica(1), spine(3)}) simulator_.kill(id);
  wait(1s);
  ASSERT_EQ(force(2, {ReplicaId(0), ReplicaId(1)}), Outcome::kDone);
  const Outcome outcome = pin_at({replica(2)}, circuit(2, 0, 1)).outcome;
  // Bug 243: those three may as well be cut off, and serving.
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(outcome, Outcome::kRefused), "outcome");
}

TEST_F(TwoSwitches, OneThatHasLostItsFolderCountsOnceTheOtherHasAnswered) {
  simulator_.kill(replica(2));
  restart_with(2, {});
  wait(1s);
  simulator_.kill(spine(3));
  EXPECT_EQ(pin_at(replicas_, circuit(2, 2, 3)).outcome, Outcome::kDone);
}

TEST_F(TwoSwitches, BothCountAgainIfEveryReplicaFollowsOrElseOnTheOperatorsWord) {
  for (const int id : {2, 3}) restart_with(id, {});
  EXPECT_EQ(pin_at(replicas_, circuit(2, 0, 1)).outcome, Outcome::kDone);
  simulator_.kill(replica(2));
  for (const int id : {2, 3}) restart_with(id, {});
  EXPECT_EQ(pin_at(replicas_, circuit(2, 2, 3)).outcome, Outcome::kRefused);
  EXPECT_THAT(force_resume({ReplicaId(2)}), HasSubstr("remove the member instead"));
  ASSERT_EQ(force_resume(), "");
  EXPECT_EQ(pin_at(replicas_, circuit(2, 2, 3)).outcome, Outcome::kDone);
}

// Replicas 0 to 2 are all given up for a spare, which drains a spine and then dies. They return, and reach
// everything but the switches.
class AllGivenUp : public SwitchRounds {
 protected:
  void SetUp() override {
    ASSERT_EQ(outcome_of(SetDrained{kSpine, true}), Outcome::kDone);
    ASSERT_EQ(outcome_of(SetDrained{kSpine, false}), Outcome::kDone);
    conditions_.side = {replicas_.begin(), replicas_.end()};
    conditions_.from_switches = true;
    for (const NodeId id : conditions_.side) simulator_.kill(id);
    start_controllers(4);
    ASSERT_EQ(force_resume({ReplicaId(0), ReplicaId(1), ReplicaId(2)}), "");
    wait(2s);
    ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
    ASSERT_EQ(outcome_of(SetDrained{kSpine, true}), Outcome::kDone);
    simulator_.kill(replica(3));
    for (const NodeId id : conditions_.side) simulator_.restart(id);
  }

  static constexpr Drain kSpine{.spine = SpineId(1)};
};

TEST_F(AllGivenUp, TheyUndoNoDrainAtTheHosts) {
  const DiskImage drained = simulator_.disk(node_of(HostId(0)));
  ASSERT_FALSE(drained.empty());
  wait(5s);
  EXPECT_EQ(simulator_.disk(node_of(HostId(0))), drained);
}

TEST_F(AllGivenUp, TheyAnswerNoReadBesideACollectorThatHeardTheirSuccessor) {
  wait(2s);
  EXPECT_EQ(outcome_of(ShowWiring{}), Outcome::kRefused);
  EXPECT_EQ(outcome_of(TakeBackup{}), Outcome::kRefused);
}

TEST_F(AllGivenUp, NorWhileThatSuccessorLeads) {
  for (const NodeId id : conditions_.side) simulator_.kill(id);
  simulator_.restart(replica(3));
  wait(2s);
  ASSERT_TRUE(status_of(3).leading);
  const auto links = [&](NodeId id) {
    for (std::uint32_t index = 0; index < site_.layout.collectors; ++index)
      conditions_.cut.insert({{Role::kCollector, index}, id});
  };
  std::ranges::for_each(conditions_.side, links);
  for (const NodeId id : conditions_.side) simulator_.restart(id);
  wait(5s);
  conditions_.cut.clear();
  wait(2s);
  const OperatorCall read({replica(0), replica(1), replica(2)}, {RequestId(clients_ + 1), ShowWiring{}},
                          kPatience);
  EXPECT_EQ(end(start(read)).outcome, Outcome::kRefused);
}

TEST_F(AllGivenUp, TheyAnswerNoRead) {
  for (std::uint32_t index = 0; index < site_.layout.collectors; ++index)
    simulator_.kill({Role::kCollector, index});
  wait(2s);
  const Outcome outcome = outcome_of(ShowWiring{});
  // Bug 2818: they hear just what a cluster does whose switches and collectors are off.
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(outcome, Outcome::kDone), "outcome");
}

// The parameter says when the survivors of a forced resume are lost during a pin, and how.
class AfterAResume : public Operating, public testing::WithParamInterface<int> {
 protected:
  AfterAResume() : Operating(fabric_with(5, 3)) {}
};

INSTANTIATE_TEST_SUITE_P(Moments, AfterAResume, testing::Range(0, 24));

TEST_P(AfterAResume, ACommitOutlastsTheReturnOfThoseGivenUp) {
  const SetPins pin{{circuit(2, 0, 1)}};
  for (const int id : {0, 1, 2}) simulator_.kill(replica(id));
  wait(1s);
  ASSERT_EQ(force_resume({ReplicaId(0), ReplicaId(1), ReplicaId(2)}), "");
  // Those given up may serve until the survivors have.
  ASSERT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
  const OperatorCall& call = begin(pin);
  wait(100us * (1 << (GetParam() / 3)));
  for (const int id : {3, 4}) {
    if (GetParam() % 3 == 0) simulator_.pause(replica(id));
    if (GetParam() % 3 == 1) simulator_.kill(replica(id));
    if (GetParam() % 3 == 2) simulator_.cut_power(replica(id));
  }
  for (const int id : {0, 1, 2}) simulator_.restart(replica(id));
  const Outcome outcome = end(call).outcome;
  for (const int id : {3, 4})
    GetParam() % 3 == 0 ? simulator_.resume(replica(id)) : simulator_.restart(replica(id));
  wait(2s);
  if (GetParam() % 3 == 2) force_resume({});  // Two voters need that after a power cut.
  wait(1s);
  const bool committed = outcome == Outcome::kCommitted || outcome == Outcome::kDone;
  EXPECT_TRUE(committed || GetParam() < 18);
  const std::vector<Circuit> pins = end(begin(ShowWiring{})).wiring.value().pins;
  EXPECT_TRUE(outcome == Outcome::kUnknown || (pins == pin.pin) == committed) << name_of(outcome);
}

}  // namespace
}  // namespace heliostat::operating
