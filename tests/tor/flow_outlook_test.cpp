#include "emulation/host/flow_outlook.h"

#include <gmock/gmock.h>

#include "support/driver.h"

namespace heliostat {
namespace {

constexpr TorId kSrc(1);
constexpr TorId kDst(6);
constexpr Bytes kEndless(1'000'000'000'000);

class FlowOutlookTest : public testing::Test, private ArrivalListener {
 protected:
  void settle(Duration from, Duration until, Rate rate) {
    outlook_.arrived(kSrc, kStart + from, kStart + until,
                     std::array{ArrivalRun{kDst, rate * (until - from)}});
  }
  // With so many bytes waiting at `since`.
  void show(Duration until, Duration since, Bytes bytes, ServerEnds servers = {}) {
    outlook_.show(kStart + until, kStart + until, {{kSrc, kDst, kStart + since, servers, bytes}});
  }

  Site site_{tiny_fabric(), kTinyLayout};
  FlowOutlook outlook_{site_, HostId(0), *this};
  Rate rate_;
  Bytes shown_;

 private:
  void arrived(TorId /*src*/, Time start, Time end, std::span<const ArrivalRun> runs) override {
    EXPECT_GE(start, std::exchange(end_, end));
    const Bytes bytes = runs.empty() ? Bytes() : runs.front().bytes;
    shown_ += bytes;
    rate_ = bytes / (end - start);
  }

  Time end_ = kLongAgo;
};

TEST_F(FlowOutlookTest, AFlowThatIsNeverSettledShowsAtOnceAndEndsWithItsBytes) {
  const Bytes size = site_.fabric.fallback_rate() * 5ms;
  show(1ms, 0ms, size);
  EXPECT_GE(rate_, site_.fabric.fallback_rate() / 2);
  for (Duration until = 2ms; until < 20ms; until += 1ms) show(until, 0ms, size);
  EXPECT_EQ(rate_, Rate());
  EXPECT_EQ(shown_, size);
}

TEST_F(FlowOutlookTest, APairKeepsItsSettledRateAndFollowsItsCircuits) {
  const Circuit circuit{SpineId(2), kSrc, kDst};
  settle(0ms, 1ms, gbps(30));
  show(2ms, 1ms, kEndless);
  EXPECT_EQ(rate_, gbps(30));
  outlook_.change_circuit(kStart + 2ms, circuit, true);
  show(5ms, 1ms, kEndless);
  EXPECT_EQ(rate_, gbps(30) + site_.fabric.link);
  settle(2ms, 3ms, gbps(20) + site_.fabric.link);
  outlook_.change_circuit(kStart + 5ms, circuit, false);
  show(6ms, 3ms, kEndless);
  EXPECT_EQ(rate_, gbps(20));
}

TEST_F(FlowOutlookTest, NoTimeShowsTwiceOnceTheHostCatchesUp) {
  settle(0ms, 1ms, gbps(80));
  show(4ms, 1ms, kEndless);
  settle(1ms, 3ms, gbps(80));
  settle(3ms, 6ms, gbps(80));
  EXPECT_EQ(shown_, gbps(80) * 6ms);
  outlook_.show(kStart + 7ms, kStart + 7ms, {});
  EXPECT_EQ(rate_, Rate());
  EXPECT_EQ(outlook_.due(), kNever);
}

TEST_F(FlowOutlookTest, AServersFlowIsNoFasterThanItsLink) {
  for (const int spine : {2, 3}) outlook_.change_circuit(kStart, {SpineId(spine), kSrc, kDst}, true);
  show(1ms, 0ms, kEndless, {.per_tor = 1});
  EXPECT_EQ(rate_, site_.fabric.link);
}

}  // namespace
}  // namespace heliostat
