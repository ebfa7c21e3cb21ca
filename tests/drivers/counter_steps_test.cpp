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

// Reads come after these waits. Returns the gaps that they leave in a recording.
std::uint64_t gaps_after(Duration lease, std::initializer_list<Duration> waits) {
  Fabric fabric = tiny_fabric();
  fabric.control.lease = lease;
  const Site site(fabric, {.tors = 8, .hosts = 8});
  RateIntegral told;
  StepRates rates(site, HostId(0), told);
  Time now = kStart;
  CounterSteps steps(site, TorId(0), rates, now);
  for (const Duration wait : waits) {
    for (const Time end = now + wait; now < end; now += 1ms) steps.bridge_silence(now, 5s);
    steps.count(TorId(1), gbps(80) * wait);
    steps.end_read(now, wait);
  }
  return steps.cover(now).gaps;
}

// Bug 3282.
TEST(CounterSteps, OnlyRatesThatWereMadeUpLeaveAGap) {
  EXPECT_EQ(gaps_after(1s, {1500ms, 1500ms, 1500ms}), 0U);
  EXPECT_EQ(gaps_after(4s, {5ms, 1900ms, 5ms}), 0U);
  EXPECT_EQ(gaps_after(1s, {5ms, 1500ms, 5ms}), 1U);
  EXPECT_EQ(gaps_after(4s, {5ms, 3s, 5ms}), 1U);
}

}  // namespace
}  // namespace heliostat
