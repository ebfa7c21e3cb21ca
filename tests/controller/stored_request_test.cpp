#include "control/controller/state/stored_request.h"

#include <gtest/gtest.h>

#include "control/controller/earlier/earlier_records.h"
#include "control/controller/state/tagged_codec.h"

namespace heliostat {
namespace {

ApplySchedule one_step(bool pauses, std::optional<Time> start) {
  return {.schedule = {.steps = {{}}}, .start = start, .pause_planning = pauses, .checksum = 0xabc};
}

TEST(StoredRequests, TheWordsOfEarlierReleasesGiveWhatWasAsked) {
  using enum ChangeCredential::Action;
  const std::vector<std::pair<std::string, decltype(OperatorRequest::body)>> cases{
      {"schedule apply (steps: 1, changes: 1) #0000000000000abc", one_step(true, {})},
      {"schedule apply --keep-planning --at 1830355960.250 (steps: 1) #0000000000000abc",
       one_step(false, Time(1'830'355'960'250ms))},
      {"schedule apply (steps: 0, changes: 0) #0000000000000abc", ApplySchedule{.checksum = 0xabc}},
      {"schedule rollback 7", RollBack{7}},
      {"schedule pause", SetPaused{true}},
      {"schedule resume", SetPaused{false}},
      {"schedule pin 6 0 1", SetPins{}},
      {"drain --spine 3 --tor 7", SetDrained{{SpineId(3), TorId(7)}, true}},
      {"undrain --tor 0", SetDrained{{.tor = TorId(0)}, false}},
      {"fabric apply (policy: greedy)", ApplyFabric{}},
      {"replica add 3", ChangeMembers{ReplicaId(3), true}},
      {"replica remove 0", ChangeMembers{ReplicaId(0), false}},
      {"replica clear-halt", ClearHalt{}},
      {"credential issue drain --kind viewer", ChangeCredential{kIssue, "drain", Credential::kViewer}},
      {"credential rotate ana", ChangeCredential{kRotate, "ana"}},
      {"credential revoke tor:3", ChangeCredential{kRevoke, "tor:3"}}};
  for (const auto& [words, body] : cases) {
    const StoredRequest read = decode<StoredRequest>(encode(version2::RequestRecord{.what = words})).value();
    const StoredRequest made = record_of({.body = body}, Time(), "");
    EXPECT_EQ(read.asked, made.asked) << words;
    EXPECT_EQ(read.repeatable, made.repeatable) << words;
    EXPECT_FALSE(read.what.contains('#')) << words;
    EXPECT_EQ(decode<StoredRequest>(encode(made)).value().asked, made.asked) << words;
  }
}

TEST(StoredRequests, TodaysWordsDecideNothing) {
  StoredRequest record = record_of({.body = SetPaused{true}}, Time(), "ana");
  record.what = "schedule rollback";
  EXPECT_EQ(decode<StoredRequest>(encode(record)).value().asked.kind, RequestKind::kPause);
}

struct ShortRecord {
  std::uint8_t count = 0;
  TorId tor;
};
struct LongRecord {
  std::uint64_t count = 0;
  TorId tor;
  std::vector<std::string> names;
  std::uint64_t added = 7;
};

template <class T>
T read_tagged(std::string_view bytes, const IdLimits& limits = {}) {
  T message;
  tagged::decode(bytes, limits, message);
  return message;
}

TEST(TaggedCodec, AStructMayGrowAtItsEnd) {
  const std::string bytes = tagged::encode(ShortRecord{150, TorId(2)});
  EXPECT_EQ(bytes, "\x08\x96\x01\x10\x02");
  EXPECT_EQ(read_tagged<LongRecord>(bytes).added, 7);
  EXPECT_EQ(read_tagged<ShortRecord>(tagged::encode(LongRecord{1, TorId(2), {"a", ""}})).tor, TorId(2));
}

TEST(TaggedCodec, RefusesWhatItsTypesRuleOut) {
  EXPECT_THROW(read_tagged<ShortRecord>(tagged::encode(LongRecord{256})), cereal::Exception);
  EXPECT_THROW(read_tagged<ShortRecord>("\x10\x09", {.tors = 8}), cereal::Exception);
  EXPECT_THROW(read_tagged<ShortRecord>("\x0a\x01z"), cereal::Exception);
  EXPECT_THROW(read_tagged<LongRecord>("\x1a\x7fz"), cereal::Exception);
}

}  // namespace
}  // namespace heliostat
