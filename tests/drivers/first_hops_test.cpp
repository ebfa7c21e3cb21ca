#include "drivers/linux/first_hops.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

// Its uplinks lead to ToRs 1 and 2. It sends to ToR 7, and perhaps to ToR 1.
class FirstHopsTest : public testing::Test {
 protected:
  void pass(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += 10ms) {
      hops_.count(TorId(7), to_far_tor_ * 10ms);
      hops_.count(TorId(1), to_first_peer_ * 10ms);
      loans_ = hops_.review(now_, uplinks_, statics_queued_);
    }
  }

  FirstHops hops_{2};
  std::array<FirstHops::Uplink, 2> uplinks_{{{.dst = TorId(1), .may_lend = true, .speed = gbps(8)},
                                             {.dst = TorId(2), .may_lend = true, .speed = gbps(8)}}};
  std::span<const Loan> loans_;
  Rate to_far_tor_ = gbps(32);
  Rate to_first_peer_;
  bool statics_queued_ = true;
  Time now_{1h};
};

TEST_F(FirstHopsTest, LendsEachUplinkWhatItsOwnPairLeaves) {
  to_first_peer_ = gbps(4);
  pass(500ms);
  EXPECT_EQ(loans_[0].dst, TorId(7));
  EXPECT_EQ(loans_[0].buckets.count(), 6);
  EXPECT_EQ(loans_[1].buckets.count(), 14);
  EXPECT_TRUE((loans_[0].buckets & loans_[1].buckets).none());
}

TEST_F(FirstHopsTest, LendsNothingForQueuesThatComeAndGo) {
  for (int turn = 0; turn < 50; ++turn) {
    statics_queued_ = turn % 4 != 0;
    pass(10ms);
    EXPECT_EQ(loans_[0], Loan());
  }
}

TEST_F(FirstHopsTest, GivesWayToTheOwnPairAtTheNextReading) {
  pass(500ms);
  to_first_peer_ = gbps(4);
  uplinks_[0].queued = true;
  pass(10ms);
  EXPECT_EQ(loans_[0], Loan());
  EXPECT_EQ(loans_[1].buckets.count(), 14);
}

TEST_F(FirstHopsTest, TakesFlowsHomeOnceTheirOwnPathHasRoom) {
  pass(500ms);
  statics_queued_ = false;
  pass(1s);
  EXPECT_EQ(loans_[1], Loan());
}

TEST_F(FirstHopsTest, HelpsAPairThatOverfillsItsOwnCircuit) {
  statics_queued_ = false;
  to_first_peer_ = gbps(16);
  uplinks_[0].queued = true;
  pass(500ms);
  EXPECT_EQ(loans_[0], Loan());
  EXPECT_EQ(loans_[1].dst, TorId(1));
  EXPECT_EQ(loans_[1].buckets.count(), 28);
}

TEST_F(FirstHopsTest, KeepsFlowsFromARelayThatSentThemBackForAMinute) {
  uplinks_[1].may_lend = false;
  pass(500ms);
  hops_.take_returns(now_, {TorId(7)});
  pass(10ms);
  hops_.take_returns(now_, {});
  uplinks_[1].may_lend = true;
  pass(59s);
  EXPECT_EQ(loans_[0], Loan());
  EXPECT_EQ(loans_[1].dst, TorId(7));
  pass(2s);
  EXPECT_EQ(loans_[0].dst, TorId(7));
}

}  // namespace
}  // namespace heliostat
