#include "protocol/pair_spool.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

class Spooling : public testing::Test {
 protected:
  static constexpr Incarnation kBoot{7};
  static constexpr std::size_t kMostNotes = 3 * PairSpool::kMostPerRecord;

  void tell(std::size_t notes, Duration apart) {
    for (; notes > 0; --notes) spool_.delivered({TorId(0), TorId(1)}, now_ += apart);
  }
  Record ask(std::uint32_t reader, std::uint64_t next) {
    Record record{.incarnation = kBoot, .as_of = now_};
    spool_.answer({Role::kClient, reader}, {.incarnation = kBoot, .next_pair_note = next}, record);
    return record;
  }

  PairSpool spool_{kMostNotes};
  Time now_{1h};
};

TEST_F(Spooling, WithNoReaderItKeepsTwoSeconds) {
  tell(100, 1s);
  EXPECT_EQ(ask(1, 0).pairs.value().first, 97);
}

TEST_F(Spooling, ItKeepsWhatTheSlowestReaderLacksUntilThatOneHasGone) {
  ask(1, 0);
  tell(100, 1s);
  EXPECT_TRUE(ask(2, 100).pairs.value().notes.empty());
  EXPECT_EQ(ask(1, 0).pairs.value().notes.size(), 100);
  tell(200, 1s);
  EXPECT_EQ(ask(1, 100).pairs.value().first, 297);
}

TEST_F(Spooling, BothTheQueueAndEachReplyAreBounded) {
  ask(1, 0);
  tell(kMostNotes + 5, 1us);
  const Record record = ask(1, 0);
  EXPECT_EQ(record.pairs.value().first, 5);
  EXPECT_EQ(record.pairs.value().notes.size(), PairSpool::kMostPerRecord);
  EXPECT_TRUE(record.more_events);
}

TEST_F(Spooling, ANoteThatNoNodeCouldHaveMadeIsNotEntered) {
  EXPECT_FALSE(enter(PairCarried{kAllTors, TorId(1)}, 0s, spool_));
  EXPECT_FALSE(enter(PairCarried{.src = TorId(0), .dst = TorId(1), .dropped = Bytes(-1)}, 0s, spool_));
  EXPECT_FALSE(enter(StreamsLost{TorId(1), {}, Bytes(9), now_, now_ + 24h}, 0s, spool_));
  EXPECT_TRUE(enter(StreamsLost{TorId(1), {}, Bytes(9), now_, now_ + 1s}, 1s, spool_));
  const PairNotes kept = ask(1, 0).pairs.value();
  ASSERT_EQ(kept.notes.size(), 1);
  EXPECT_EQ(std::get<StreamsLost>(kept.notes[0]).until, now_);
}

}  // namespace
}  // namespace heliostat
