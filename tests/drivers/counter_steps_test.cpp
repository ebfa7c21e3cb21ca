#include "drivers/counter_steps.h"

#include <gtest/gtest.h>

#include "agents/tor/step_rates.h"
#include "support/driver.h"

namespace heliostat {
namespace {

// Adds up what the rates stand for, as a meter does: each holds from the start of the read that shows it.
struct RateIntegral : CounterListener {
  void read(Time end, std::span<const RateChange> changes) override {
    if (rate > Rate()) bytes += rate * (end - since);
    since = end;
    rate = changes.back().after;
  }

  Time since;
  Rate rate;
  Bytes bytes;
};

// On a busy machine, the sender runs while the agent waits.
TEST(CounterSteps, ALateReadCountsForAllTheTimeThatItCovers) {
  const Site site(tiny_fabric(), {.tors = 8, .hosts = 8});
  RateIntegral told;
  StepRates rates(site, HostId(0), told);
  Time now = kStart;
  CounterSteps steps(site, TorId(0), rates, now);
  const Duration period = steps.schedule().period();
  const Bytes each = gbps(80) * (9 * period);
  for (int round = 0; round < 20; ++round) {
    steps.count(TorId(1), each);
    steps.end_read(now += 9 * period, 9 * period);
    steps.end_read(now += period, period);
  }
  EXPECT_NEAR(static_cast<double>(told.bytes / each), 20, 1);
}

}  // namespace
}  // namespace heliostat
