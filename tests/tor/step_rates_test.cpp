#include "agents/tor/step_rates.h"

#include <gmock/gmock.h>

#include "support/driver.h"

namespace heliostat {
namespace {

struct LastRate final : CounterListener {
  void read(Time /*end*/, std::span<const RateChange> changes) override { rate = changes.back().after; }

  ShortRate rate;
};

TEST(StepRates, ARateEndsWhenItsReadsCeaseHoweverLongTheyWentOn) {
  const Site site{tiny_fabric(), {.tors = 8, .hosts = 8}};
  const Duration gap = longest_counter_gap(site.fabric);
  LastRate last;
  StepRates steps(site, HostId(0), last);
  Time now = kStart;
  for (; now < kStart + gap * 5 / 2; now += 1ms) {
    steps.arrived(TorId(0), now - 1ms, now, std::array{ArrivalRun{TorId(1), Bytes(1'000'000)}});
    steps.expire(now);
  }
  EXPECT_NE(last.rate, ShortRate());
  for (const Time end = now + gap; now <= end; now += 1ms) steps.expire(now);
  EXPECT_EQ(last.rate, ShortRate());
}

}  // namespace
}  // namespace heliostat
