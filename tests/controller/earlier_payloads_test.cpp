// Entries of every kind, and the snapshot that they add up to, as 0.5.0 encoded them.
#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/replace.hpp>

#include "base/codec.h"
#include "control/controller/earlier/earlier_payloads.h"
#include "control/controller/state/stored_form.h"
#include "support/driver.h"

namespace heliostat {
namespace {

using testing::ElementsAre;

// NOLINTBEGIN(bugprone-suspicious-missing-comma)
constexpr std::array kEntriesOfVersion2{
    "02010000000800000000000000020000000000000002000000000000000200090000000000000000a3e11100000000000000"
    "0000000000",
    "02000000000010a5d4e80000000010a5d4e8000000010000000200000001000001",
    "020d00000001000000000000000010a5d4e8000000000001000000000000000000000001000000020000000100000010a5d4"
    "e800000000000000050000000600000076696577657200000000000000000000000000000000000000000000000000000000"
    "0000000000060000006665656465720100000000000000000000000000000000000000000000000000000000000000000900"
    "00007363686564756c6572020000000000000000000000000000000000000000000000000000000000000000080000006f70"
    "657261746f7203000000000000000000000000000000000000000000000000000000000000000003000000616e6100070000"
    "0000000000000000000000000000000000000000000000000000000000010000000000000001000000000000000100000001"
    "0000000000000063000000000000000010a5d4e800000002000000626f0e0000007363686564756c65207061757365010000"
    "0000000000000000000000000000",
    "02020000000100000000000000000000000000000001000000020000000100",
    "0203000000",
    "02050000000200000000000000000000000100000003000400050000000000",
    "0206000000040000006c6f7374",
    "020700000003000000000000001400000000000000",
    "0209000000040000000000000000",
    "020c000000050000000000000002090000007363686564756c65720300000000000000000000000000000000000000000000"
    "00000000000000000000",
    "020e000000060000000000000000030000070001",
    "02100000000003000007000200000000000000",
    "020f0000000700000000000000010000000e000000706c616e6e65722e706f6c6963790600000068656c696f730900000000"
    "000000",
    "020a00000008000000000000000000000000000000000100000000000000000000000100000002000200030000",
    "020b000000000000000000000008000000000000000010a5d4e800000003000000616e610e0000007363686564756c652061"
    "70706c790000000000000000",
    "020400000008000000000000000010a5d4e800000001000100000000f2052a0100000001000000020006000700000010a5d4"
    "e8000000",
    "02020000000800000000000000000000000000000001000000020002000300",
    "0208000000080000000000000000943577000000000100000000000000",
    "020a0000000a000000000000000000000000000000000100000000000000000000000100000002000300040000",
    "020b00000000000000000000000b000000000000000010a5d4e800000003000000616e610f0000007363686564756c652072"
    "6573756d650000000000000000"};
// NOLINTEND(bugprone-suspicious-missing-comma)
constexpr const char* kSnapshotOfVersion2 =
    "0208000000000000000200000000000000020000000000000015000000000000000200000009000000000000001500000000"
    "0000000100000000000000020000000000000000a3e111000000000000000000000000000000000000000015000000000000"
    "0001000000000000000000000000000000000000000000000000000000000000000100000015000000000000000100000000"
    "0000000800000002000000000000000003000000000000000004000000000000000105000000000000000006000000000000"
    "0000070000000000000000010000000000000000080000000000000000000800000000000000000200000000000000000000"
    "00010000000200020003000000f2052a01000000010000000200060007000000943577000000000100000000000000010000"
    "000000000008000000000000000100000003000400050001000000000a000000000000000100000000000000000000000100"
    "0000020003000400000400000006000000766965776572000000000000000000000000000000000000000000000000000000"
    "0000000000000600000066656564657201000000000000000000000000000000000000000000000000000000000000000008"
    "0000006f70657261746f7203000000000000000000000000000000000000000000000000000000000000000003000000616e"
    "6100070000000000000000000000000000000000000000000000000000000000000001000000000000000200000000000000"
    "0000000000000000000b000000000000000010a5d4e800000003000000616e610f0000007363686564756c6520726573756d"
    "65000000000000000002000000010000000000000063000000000000000010a5d4e800000002000000626f0e000000736368"
    "6564756c652070617573650100000000000000020000000000000008000000000000000010a5d4e800000003000000616e61"
    "0e0000007363686564756c65206170706c79150000000000000001000000020000000000000002000000080000000100ffff"
    "ffffffffffffffffffffffff08000000ffffffffffffffffffffffffffffffff01000000000300000700010000000e000000"
    "706c616e6e65722e706f6c6963790600000068656c696f730700000000000000030000000000000008000000000000000900"
    "000000000000010000000003000007000100000002000000010001000000020002000300";

std::string from_hex(const std::string& digits) { return boost::algorithm::unhex(digits); }

void expect_the_stored_orders(const CommittedState& state) {
  const CommittedFacts& facts = state.facts();
  EXPECT_THAT(facts.pins, ElementsAre(Circuit{SpineId(3), TorId(4), TorId(5)}));
  EXPECT_THAT(facts.drains.parts, ElementsAre(Drain{SpineId(3), TorId(7)}));
  EXPECT_EQ(facts.emptied, facts.drains);
  EXPECT_EQ(value_of(list_settings(state.fabric()), "planner.policy"), "helios");
  EXPECT_EQ(facts.tors_applied, 9);
  EXPECT_TRUE(facts.paused);
  EXPECT_EQ(facts.keyring.find_name("ana")->holder.key[0], 7);
  EXPECT_EQ(facts.keyring.find_name("scheduler"), nullptr);
}

void expect_the_stored_schedule(const CommittedState& state) {
  const RunningSchedule& running = state.facts().schedule.value();
  EXPECT_EQ(running.schedule.steps.size(), 2);
  EXPECT_EQ(running.next_step, 1);
  EXPECT_EQ(running.elapsed, 2s);
  EXPECT_THAT(state.intents().open(),
              ElementsAre(testing::Field(&Intent::change, Change{SpineId(2), TorId(2), TorId(3)})));
  EXPECT_EQ(state.steps_held(RequestId(10)), 1);
}

void expect_the_stored_state(const CommittedState& state) {
  EXPECT_EQ(state.facts().epoch, Epoch(21));
  EXPECT_EQ(state.spine(SpineId(2)).lease, 300ms);
  EXPECT_THAT(state.wiring().circuits(), ElementsAre(Circuit{SpineId(2), TorId(0), TorId(1)}));
  EXPECT_TRUE(state.find_request(RequestId(4))->unfinished());
  EXPECT_EQ(state.facts().history.records.back().by, "ana");
  EXPECT_EQ(state.facts().history.announced.value().what, "schedule resume");
  EXPECT_THAT(state.facts().history.point_numbers(), ElementsAre(2));
  expect_the_stored_orders(state);
  expect_the_stored_schedule(state);
}

TEST(Version2, EntriesReplayToTheStateThatTheyGave) {
  const Fabric fabric = tiny_fabric();
  CommittedState state(fabric);
  for (const char* entry : kEntriesOfVersion2)
    ASSERT_TRUE(state.apply(Token(1), decode_entry(from_hex(entry), {}).value()));
  expect_the_stored_state(state);
}

TEST(Version2, ASnapshotOpensWholeAndIsWrittenAgainInAFormatThatItsReleaseRefuses) {
  const Fabric fabric = tiny_fabric();
  CommittedState state(fabric);
  ASSERT_TRUE(restore_snapshot(from_hex(kSnapshotOfVersion2), {}, state));
  expect_the_stored_state(state);
  const std::string again = encode_snapshot(state);
  EXPECT_EQ(again[0], oldest_version());
  EXPECT_EQ(encode_entry(TargetReachedEntry{})[0], oldest_version());
  ASSERT_TRUE(restore_snapshot(again, {}, state));
  expect_the_stored_state(state);
}

TEST(Version2, AScheduleThatWaitsForItsDateKeepsIt) {
  const Fabric fabric = tiny_fabric();
  const version2::RequestRecord record{
      1, RequestId(8), {}, "ana", "schedule apply --at 1830355960.250 (steps: 1)"};
  const Time date(1'830'355'960'250ms);
  CommittedState state(fabric);
  ASSERT_TRUE(state.apply(Token(1), RecordEntry{widened<StoredRequest>(record)}));
  ASSERT_TRUE(state.apply(Token(1), decode_entry(from_hex(kEntriesOfVersion2[15]), {}).value()));
  EXPECT_EQ(state.facts().schedule.value().start_date, date);

  std::string stored = from_hex(kSnapshotOfVersion2);
  const std::string first_step_done =
      encode(Duration(2s)) + encode(std::uint64_t{1}) + encode(std::uint64_t{1});
  boost::replace_first(stored, first_step_done, encode(Duration(-2s)) + std::string(16, '\0'));
  boost::replace_first(stored, encode(std::string("schedule apply")), encode(record.what));
  CommittedState restored(fabric);
  ASSERT_TRUE(restore_snapshot(stored, {}, restored));
  EXPECT_EQ(restored.facts().schedule.value().start_date, date);
}

}  // namespace
}  // namespace heliostat
