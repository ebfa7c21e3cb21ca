#include <gmock/gmock.h>

#include "control/controller/requests/request_checks.h"
#include "control/controller/state/stored_form.h"
#include "support/driver.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Change change(int spine, int src, int dst) { return {SpineId(spine), TorId(src), TorId(dst)}; }
Circuit circuit(int spine, int src, int dst) { return {SpineId(spine), TorId(src), TorId(dst)}; }
Schedule one_step(Change only) { return {.steps = {{.stage = {{only}}}}}; }

class State : public testing::Test {
 protected:
  void commit(int term, const Entry& entry) {
    ASSERT_TRUE(state_.apply(Token(term), decode_entry(encode_entry(entry), {}).value()));
  }
  void stage(int term, std::vector<Change> changes) {
    commit(term, StageEntry{.stage = {std::move(changes)}});
  }

  Fabric fabric_ = tiny_fabric();
  CommittedState state_{fabric_};
};

TEST_F(State, ChainsTheEpochsOfEachSpine) {
  stage(1, {change(2, 0, 1), change(2, 1, 2)});
  stage(1, {change(3, 0, 1)});
  stage(2, {change(2, 3, 1)});
  EXPECT_EQ(state_.spine(SpineId(2)).last, (EpochStamp{Epoch(3), Token(2)}));
  EXPECT_EQ(state_.spine(SpineId(2)).previous, Epoch(1));
  EXPECT_THAT(state_.wiring().circuits(), ElementsAre(circuit(2, 1, 2), circuit(2, 3, 1), circuit(3, 0, 1)));
}

TEST_F(State, ARecordCountsOnlyWithItsRequestEvenAcrossASnapshot) {
  stage(1, {change(2, 0, 1)});
  commit(1, RecordEntry{{.request = RequestId(1), .by = "lost"}});
  commit(2, CredentialEntry{RequestId(2), {ChangeCredential::Action::kRevoke, "scheduler"}});
  commit(2, RecordEntry{{.request = RequestId(3), .by = "ana"}});
  ASSERT_TRUE(restore_snapshot(encode_snapshot(state_), {}, state_));
  commit(2, ScheduleEntry{.request = RequestId(3), .schedule = one_step(change(2, 0, 5))});

  CommittedState restored(fabric_);
  ASSERT_TRUE(restore_snapshot(encode_snapshot(state_), {}, restored));
  const RequestHistory& history = restored.facts().history;
  ASSERT_EQ(history.records.size(), 1);
  EXPECT_EQ(history.records[0].by, "ana");
  EXPECT_EQ(history.point_before(1).value()->ports.table().at(0).at(0), TorId(1));
  EXPECT_EQ(restored.facts().keyring.find_name("scheduler"), nullptr);
}

std::vector<Change> open_changes(const CommittedState& state) {
  std::vector<Change> changes;
  std::ranges::transform(state.intents().open(), std::back_inserter(changes), &Intent::change);
  return changes;
}

TEST_F(State, KnowsWhichEpochsItHasLost) {
  stage(1, {});
  stage(3, {});
  EXPECT_TRUE(state_.contains({Epoch(1), Token(1)}));
  EXPECT_FALSE(state_.contains({Epoch(2), Token(2)}));
  EXPECT_FALSE(state_.contains({Epoch(9), Token(2)}));
  commit(3, ClearHaltEntry{RequestId(1), Epoch(9)});
  EXPECT_TRUE(state_.contains({Epoch(9), Token(2)}));
  EXPECT_EQ(state_.facts().epoch, Epoch(10));
}

TEST_F(State, ALaterTargetDisplacesAnEarlierOne) {
  commit(1, TargetEntry{.changes = {change(2, 0, 5)}});
  commit(1, TargetEntry{.changes = {change(2, 1, 5)}});
  EXPECT_THAT(open_changes(state_), ElementsAre(change(2, 0, kNoTor.value), change(2, 1, 5)));
}

TEST_F(State, RemembersThatAnUnfinishedScheduleWasReplaced) {
  commit(1, ScheduleEntry{.request = RequestId(1), .schedule = one_step(change(2, 0, 1))});
  commit(1, ScheduleEntry{.request = RequestId(2)});
  commit(1, ScheduleEntry{.request = RequestId(3)});
  EXPECT_TRUE(state_.find_request(RequestId(1))->unfinished());
  EXPECT_FALSE(state_.find_request(RequestId(2))->unfinished());
}

TEST_F(State, NeverForgetsTheLastSchedule) {
  commit(1, ScheduleEntry{.request = RequestId(1), .schedule = one_step(change(2, 0, 1))});
  for (int id = 2; id < 3000; ++id) commit(1, SettingEntry{RequestId(id), SetPaused{true}});
  EXPECT_NE(state_.find_request(RequestId(1)), nullptr);
  EXPECT_EQ(state_.facts().requests.front().id, RequestId(1));
  EXPECT_NE(state_.facts().older_requests.find(RequestId(2)), nullptr);
  EXPECT_NE(state_.find_request(RequestId(3000 - 1024)), nullptr);
}

TEST_F(State, CarriesALeaseForwardUntilABootHasWaitedItOut) {
  const auto admit = [&](int boot, Duration lease, int served) {
    commit(1, AdmitEntry{state_.facts().shape, SpineId(2), Incarnation(boot), lease, Incarnation(served)});
    return state_.spine(SpineId(2)).earlier_lease;
  };
  EXPECT_EQ(admit(1, 5s, 0), 0s);
  EXPECT_EQ(admit(2, 200ms, 1), 5s);
  EXPECT_EQ(admit(3, 100ms, 1), 5s);
  EXPECT_EQ(admit(4, 300ms, 3), 100ms);
}

TEST_F(State, ASnapshotHoldsEverything) {
  stage(1, {change(2, 0, 1)});
  commit(1, SettingEntry{RequestId(1), SetPins{.pin = {circuit(3, 4, 5)}}});
  commit(1, ScheduleEntry{RequestId(2), kStart, true, one_step(change(2, 2, 3))});
  commit(1, TargetEntry{.changes = {change(2, 6, 7)}});
  CommittedState restored(fabric_);
  ASSERT_TRUE(restore_snapshot(encode_snapshot(state_), {}, restored));
  EXPECT_EQ(restored.wiring(), state_.wiring());
  EXPECT_THAT(open_changes(restored), ElementsAre(change(2, 6, 7)));
  EXPECT_THAT(restored.facts().pins, ElementsAre(circuit(3, 4, 5)));
  EXPECT_EQ(encode_snapshot(restored), encode_snapshot(state_));
}

TEST_F(State, RefusesASnapshotOfAnotherFabricOrFormat) {
  Fabric smaller = fabric_;
  smaller.tors = 7;
  CommittedState other(smaller);
  std::string snapshot = encode_snapshot(state_);
  EXPECT_THAT(restore_snapshot(snapshot, {}, other).error().message, HasSubstr("is for 8 ToRs"));
  snapshot[0] = 5;
  EXPECT_THAT(restore_snapshot(snapshot, {}, state_).error().message, HasSubstr("format"));
}

TEST_F(State, ALargerFabricMayLeadOnlyOnceItHasBeenApplied) {
  stage(1, {change(2, 0, 1)});
  Fabric larger = fabric_;
  larger.tors = 9;
  CommittedState grown(larger);
  ASSERT_TRUE(restore_snapshot(encode_snapshot(state_), {}, grown));
  EXPECT_THAT(grown.check_growth().error().message, HasSubstr("is for 8 ToRs"));
  EXPECT_TRUE(restore_snapshot(encode_snapshot(grown), {}, state_));  // The mistake can be undone.
  ASSERT_TRUE(grown.apply(Token(1), FabricEntry{RequestId(1), {}, 9}));
  EXPECT_TRUE(grown.check_growth());
  EXPECT_EQ(grown.wiring().circuits(), state_.wiring().circuits());
}

TEST_F(State, ASnapshotOpensWithMoreSpinesAndKnowsWhichWereAdded) {
  ASSERT_TRUE(state_.apply(Token(1), AdmitEntry{state_.facts().shape, SpineId(2), Incarnation(1)}));
  stage(1, {change(2, 0, 1)});
  Fabric larger = fabric_;
  const SpineId added(larger.spine_count());
  ++larger.demand_aware.spines;
  CommittedState grown(larger);
  ASSERT_TRUE(restore_snapshot(encode_snapshot(state_), {}, grown));
  EXPECT_FALSE(grown.check_growth());
  EXPECT_TRUE(restore_snapshot(encode_snapshot(grown), {}, state_));  // The mistake can be undone.
  ASSERT_TRUE(grown.apply(
      Token(1),
      FabricEntry{.request = RequestId(1), .tors = 8, .growths = {{8, "", larger.demand_aware.spines}}}));
  ASSERT_TRUE(grown.apply(Token(1), AdmitEntry{grown.facts().shape, added, Incarnation(1)}));

  CommittedState reopened(larger);
  ASSERT_TRUE(restore_snapshot(encode_snapshot(grown), {}, reopened));
  EXPECT_TRUE(reopened.check_growth());
  EXPECT_EQ(reopened.wiring().circuits(), state_.wiring().circuits());
  EXPECT_TRUE(reopened.was_added(added));
  EXPECT_FALSE(reopened.was_added(SpineId(2)));
  EXPECT_FALSE(restore_snapshot(encode_snapshot(grown), {}, state_));
}

TEST_F(State, AFabricFromBeforeAGrowthIsToldTheSizeOfTheLog) {
  const IdLimits limits{.tors = fabric_.tors, .spines = fabric_.spine_count()};
  Fabric larger = fabric_;
  larger.tors = 12;
  larger.demand_aware.spines = 5;
  const auto gives_size = HasSubstr("the log is for 12 ToRs and 5 demand-aware spines");
  CommittedState grown(larger);
  const AdmitEntry admit{grown.facts().shape, SpineId(larger.spine_count() - 1), Incarnation(1)};
  EXPECT_THAT(decode_next_entry(encode_entry(admit), limits, state_).error().message, gives_size);

  ASSERT_TRUE(grown.apply(Token(1), admit));
  ASSERT_TRUE(grown.apply(Token(1), StageEntry{.stage = {{change(2, 0, 11)}}}));
  EXPECT_THAT(restore_snapshot(encode_snapshot(grown), limits, state_).error().message, gives_size);

  commit(1, FabricEntry{.request = RequestId(1), .tors = 12, .growths = {{12, "", 5}}});
  const std::string pin = encode_entry(SettingEntry{RequestId(2), SetPins{.pin = {circuit(2, 0, 11)}}});
  EXPECT_THAT(decode_next_entry(pin, limits, state_).error().message, gives_size);
  EXPECT_THAT(decode_next_entry(pin + "x", limits, state_).error().message, HasSubstr("malformed"));
}

TEST_F(State, KeepsWhatAWaitingStepCountsOnAcrossSnapshotsUntilAnotherSchedule) {
  const auto reopen = [&] {
    const std::string snapshot = encode_snapshot(state_);
    ASSERT_TRUE(restore_snapshot(encode_snapshot(CommittedState(fabric_)), {}, state_));
    ASSERT_EQ(state_.intents().size(), 0);
    ASSERT_TRUE(restore_snapshot(snapshot, {}, state_));
  };
  const Change builds = change(3, 0, 1);
  const Change displaces = change(2, 0, 2);
  stage(1, {change(2, 0, 1)});
  commit(1, ScheduleEntry{.request = RequestId(1),
                          .schedule = {.steps = {{0s, {{builds}}}, {1s, {{displaces}}}}}});
  commit(1, TargetEntry{{RequestId(1), 0}, {builds}});
  stage(1, {builds});
  commit(1, TargetReachedEntry{});
  reopen();
  commit(1, TargetEntry{{RequestId(1), 1}, {displaces}});
  reopen();
  EXPECT_THAT(state_.intents().all(), ElementsAre(Intent{displaces, 1, Intent::State::kWaiting},
                                                  Intent{builds, 0, Intent::State::kSettled}));
  commit(1, ScheduleEntry{.request = RequestId(2), .schedule = one_step(change(2, 4, 5))});
  EXPECT_EQ(state_.intents().size(), 0);
  EXPECT_TRUE(state_.find_request(RequestId(1))->unfinished());
}

TEST_F(State, AReplacedIntentStillRemovesTheCircuitAtItsReceiver) {
  stage(1, {change(2, 0, 1)});
  commit(1, TargetEntry{{RequestId(1), 3}, {change(2, 2, 1)}, true});
  commit(1, TargetEntry{{RequestId(1), 4}, {change(2, 2, 3)}, true});
  EXPECT_THAT(state_.intents().all(),
              ElementsAre(Intent{change(2, 0, kNoTor.value), 3}, Intent{change(2, 2, 3), 4}));
  stage(1, {change(2, 2, 3)});
  EXPECT_TRUE(state_.intents().waits(SpineId(2), TorId(0)));
  EXPECT_FALSE(state_.intents().waits(SpineId(2), TorId(2)));
}

TEST_F(State, KeepsKnownFaultsAcrossASnapshotAndNoTraceOnceTheyEnd) {
  const std::string without = encode_snapshot(state_);
  const KnownFaults faults{{TorId(4)}, {circuit(3, 0, 1)}};
  commit(1, FaultsEntry{SpineId(3), faults});
  CommittedState restored(fabric_);
  ASSERT_TRUE(restore_snapshot(encode_snapshot(state_), {}, restored));
  ASSERT_EQ(restored.faults().size(), 1);
  EXPECT_EQ(restored.faults()[0].faults, faults);
  commit(1, FaultsEntry{SpineId(3)});
  EXPECT_EQ(encode_snapshot(state_), without);
}

Checked<Entry> entry_for_pins(const CommittedState& state, SetPins pins) {
  const Site site(state.fabric(), {.tors = state.fabric().tors});
  PathCounts counts(site);
  OperatorRequest request{.body = std::move(pins)};
  return steering_entry(site, counts, state, Time(), request);
}

TEST_F(State, RequestsMayNotDisplaceAPinOrMoveAnotherKindOfSpine) {
  commit(1, SettingEntry{RequestId(1), SetPins{.pin = {circuit(2, 4, 5)}}});
  EXPECT_TRUE(schedule_entry(state_, kStart, RequestId(2), {one_step(change(2, 4, 5))}));
  EXPECT_THAT(schedule_entry(state_, kStart, RequestId(2), {one_step(change(2, 0, 5))}).error().message,
              HasSubstr("pinned"));
  EXPECT_THAT(schedule_entry(state_, kStart, RequestId(2), {one_step(change(1, 0, 5))}).error().message,
              HasSubstr("not demand-aware"));
  EXPECT_FALSE(entry_for_pins(state_, SetPins{.pin = {circuit(2, 4, 6)}}));
  EXPECT_TRUE(entry_for_pins(state_, SetPins{.pin = {circuit(2, 4, 6)}, .unpin = {circuit(2, 4, 5)}}));
}

TEST_F(State, AnUnpinIsInvalidIfItLeavesOneOfItsPortsPinned) {
  commit(1, SettingEntry{RequestId(1), SetPins{.pin = {circuit(2, 4, 5)}}});
  for (const Circuit& mistaken : {circuit(2, 4, 6), circuit(2, 3, 5)}) {
    EXPECT_THAT(entry_for_pins(state_, SetPins{.unpin = {mistaken}}).error().message,
                HasSubstr("`heliostat schedule unpin 2 4 5`"));
  }
  EXPECT_TRUE(entry_for_pins(state_, SetPins{.unpin = {circuit(3, 4, 6)}}));
}

}  // namespace
}  // namespace heliostat
