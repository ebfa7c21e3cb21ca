#include "drivers/gnmi/state_audit.h"

#include <gmock/gmock.h>

#include "drivers/gnmi/sample_watch.h"

namespace heliostat {
namespace {

// The subscription keeps speaking of the port that ToR 1 transmits to.
class BusyAudit : public testing::Test {
 protected:
  Result<StateChanges> next_reading() {
    for (bool reads = false; !reads; now_ += 1s) {
      reads = *audit_.begin_round();
      audit_.hear({.statuses = {{{TorId(1), false}, PortStatus::kTuning}}});
    }
    return audit_.take_reading(now_, known_, read_);
  }

  StateAudit audit_{2, 3s};
  DeviceState known_{2, PortState{{}, PortStatus::kDark, PortStatus::kDark}};
  DeviceState read_ = known_;
  Time now_{1h};
};

TEST_F(BusyAudit, APortHasGoneUnlessTheSubscriptionHasSpokenOfItSince) {
  read_[TorId(1)] = {};
  EXPECT_THAT(next_reading()->statuses,
              testing::ElementsAre(std::pair(SwitchPort{TorId(1), true}, PortStatus::kAbsent)));
  EXPECT_FALSE(audit_.confirmed());
}

TEST_F(BusyAudit, APortThatIsBackUnannouncedEndsTheContactOnceNoWordCanBeOnItsWay) {
  known_[TorId(0)].status = PortStatus::kAbsent;
  EXPECT_TRUE(next_reading());
  EXPECT_TRUE(next_reading());
  EXPECT_FALSE(next_reading());
}

TEST(StateAudit, ASubscriptionThatSamplesHasStalledOnlyOnceASampleIsOverdue) {
  SampleWatch samples(1);
  EXPECT_EQ(samples.period(), SampleWatch::kLongestPeriod);
  StateChanges sample{.statuses = {{{TorId(0), false}, PortStatus::kDark}}};
  for (const Time at : {Time(1s), Time(11s)}) samples.take(at, sample);
  EXPECT_EQ(samples.period(), 10s);
  EXPECT_EQ(sample.peers.size(), 1) << "two samples have lacked its peer";

  StateAudit audit(1, 7s);
  audit.set_sample_period(samples.period());
  audit.hear(sample);
  int rounds = 0;
  for (; audit.begin_round() && rounds < 100; ++rounds)
    ASSERT_TRUE(audit.take_reading(Time(rounds * 1s), DeviceState(1),
                                   DeviceState(1, {.status = PortStatus::kTuned})));
  EXPECT_EQ(rounds, 12);
}

}  // namespace
}  // namespace heliostat
