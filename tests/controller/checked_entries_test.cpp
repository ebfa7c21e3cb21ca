// An entry takes effect only on the state that it was checked against.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "control/controller/earlier/earlier_payloads.h"
#include "control/controller/state/stored_form.h"
#include "control/controller/state/stored_parts.h"
#include "support/driver.h"

namespace heliostat {
namespace {

class CheckedEntries : public testing::Test {
 protected:
  static Schedule connecting(int spine, int src, int dst) {
    return {.steps = {{.stage = {{{SpineId(spine), TorId(src), TorId(dst)}}}}}};
  }
  Entry checked_now(Entry entry) {
    *checked_at_of(entry) = state_.facts().revision;
    return entry;
  }
  void commit(const Entry& entry) { ASSERT_TRUE(state_.apply(Token(1), entry)); }
  // Whether a part that connects 0->1 on spine 2 outlasts the entry, on a replica that has it from a
  // snapshot.
  bool part_outlasts(const Entry& entry) {
    commit(checked_now(PartEntry{RequestId(1), 0, connecting(2, 0, 1)}));
    EXPECT_TRUE(restore_snapshot(encode_snapshot(state_), {}, state_));
    commit(checked_now(entry));
    return state_.steps_held(RequestId(1)) == 1;
  }

  Fabric fabric_ = tiny_fabric();
  CommittedState state_{fabric_};
};

TEST_F(CheckedEntries, OneThatAnotherOvertookChangesNothing) {
  const Entry schedule = checked_now(ScheduleEntry{.request = RequestId(1), .schedule = connecting(2, 0, 1)});
  const Entry part = checked_now(PartEntry{RequestId(2), 0, connecting(2, 0, 1)});
  const Entry restore = checked_now(RestoreEntry{.wiring = {RequestId(3)}});
  commit(checked_now(SettingEntry{RequestId(4), SetPins{{{SpineId(2), TorId(0), TorId(7)}}}}));
  const std::string before = encode_snapshot(state_);
  for (const Entry& late : {schedule, part, restore}) {
    EXPECT_FALSE(state_.admits(late));
    commit(late);
  }
  EXPECT_EQ(encode_snapshot(state_), before);
}

TEST_F(CheckedEntries, AScheduleIsFollowedWithThePortsOfItsOwnPartsUntilItIsHeld) {
  const Change first{SpineId(2), TorId(0), TorId(1)};
  const Change last{SpineId(3), TorId(4), TorId(5)};
  for (const int id : {1, 2}) {
    commit(checked_now(PartEntry{RequestId(1), 0, connecting(2, 0, 1)}));
    ASSERT_TRUE(restore_snapshot(encode_snapshot(state_), {}, state_));
    commit(checked_now(ScheduleEntry{.request = RequestId(id), .schedule = connecting(3, 4, 5)}));
    CommittedState restored(fabric_);
    ASSERT_TRUE(restore_snapshot(encode_snapshot(state_), {}, restored));
    ASSERT_EQ(restored.followed().size(), 1);
    EXPECT_EQ(restored.followed()[0].ports, (id == 1 ? std::vector{first, last} : std::vector{last}));
  }
  commit(HeldEntry{RequestId(1)});
  commit(UndoneEntry{RequestId(2)});
  commit(HeldEntry{RequestId(2)});
  EXPECT_EQ(state_.find_request(RequestId(1))->end, RequestEnd::kReplaced);
  EXPECT_EQ(state_.find_request(RequestId(2))->end, RequestEnd::kUnfinished);
  EXPECT_TRUE(state_.followed().empty());
}

TEST_F(CheckedEntries, ASnapshotThatEndsBeforeTheFollowedRequestsOpens) {
  commit(checked_now(SettingEntry{RequestId(1), SetPaused{true}}));
  CommittedFacts facts = state_.facts();
  facts.requests.back().end = RequestEnd::kDone;
  std::string snapshot = encode_versioned(version3::State{facts}, version3::kVersion);
  // That version listed the open requests ahead of its last two facts.
  snapshot.insert(encode_versioned(facts, version3::kVersion).size() - encode(facts.cleared).size() -
                      encode(facts.restated).size(),
                  encode(std::vector{RequestId(1)}));
  ASSERT_TRUE(restore_snapshot(snapshot, {}, state_));
  EXPECT_TRUE(state_.is_open(RequestId(1)));
  EXPECT_TRUE(state_.followed().empty());
}

TEST_F(CheckedEntries, ThoseOfEarlierFormatsLeaveTheRevisionAsTheirSnapshotsDo) {
  commit(SettingEntry{RequestId(1), SetPaused{true}});
  EXPECT_TRUE(state_.facts().paused);
  EXPECT_EQ(state_.facts().revision, 0);
}

TEST_F(CheckedEntries, APinDropsOnlyPartsThatWouldDisplaceIt) {
  const auto pin = [](int spine, int src, int dst) {
    return SettingEntry{RequestId(2), SetPins{{{SpineId(spine), TorId(src), TorId(dst)}}}};
  };
  EXPECT_TRUE(part_outlasts(pin(3, 0, 2)));
  EXPECT_TRUE(part_outlasts(pin(2, 1, 0)));
  EXPECT_TRUE(part_outlasts(pin(2, 0, 1)));
  EXPECT_FALSE(part_outlasts(pin(2, 0, 2)));
  EXPECT_FALSE(part_outlasts(pin(2, 3, 1)));
}

TEST_F(CheckedEntries, ADrainDropsOnlyPartsThatUseWhatItDrains) {
  const auto drain = [](Drain part) { return DrainEntry{RequestId(2), {part, true}}; };
  EXPECT_TRUE(part_outlasts(drain({.spine = SpineId(1)})));
  EXPECT_TRUE(part_outlasts(drain({SpineId(3), TorId(0)})));
  EXPECT_TRUE(part_outlasts(drain({.tor = TorId(2)})));
  EXPECT_FALSE(part_outlasts(drain({.spine = SpineId(2)})));
  EXPECT_FALSE(part_outlasts(drain({.tor = TorId(1)})));
  EXPECT_FALSE(part_outlasts(drain({SpineId(2), TorId(0)})));
}

}  // namespace
}  // namespace heliostat
