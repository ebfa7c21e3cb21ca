// Where the link model ends its stretches when it has too much work for short ones.
#include <gtest/gtest.h>

#include <set>

#include "data_plane/rig.h"
#include "emulation/link_model/link_model.h"

namespace heliostat {
namespace {

// The times of the solutions over a second in which an overloaded ring gets new partners each `period`.
std::set<Duration> solutions_for_changing_ring(Duration period) {
  constexpr int kRing = 24;
  constexpr Time kFirst = Time() + 1h;
  const Site site{fabric_of(kRing, 4, 6), Layout{.tors = kRing, .hosts = 1, .collectors = 1}};
  LinkModel model(site);
  std::vector<LoadChange> changes;
  for (int step = 0; period * step < 1s; ++step) {
    for (int src = 0; src < kRing; ++src) {
      for (int shift = 1; shift < kRing; ++shift) {
        changes.push_back({TorId(src), TorId((src + shift) % kRing), kFirst + (period * step),
                           (src + shift + step) % 3 == 0 ? gbps(200) : Rate()});
      }
    }
  }
  model.add(HostId(0), std::move(changes));
  for (Time horizon = kFirst; horizon < kFirst + 1s; horizon += 1ms) {
    while (!model.run_until(horizon)) continue;
  }
  std::set<Duration> times;
  for (const TorRates& rates : model.take_news(HostId(0)).rates) times.insert(rates.from - kFirst);
  return times;
}

TEST(Stretches, EndWhereMostTorsChangeAtOnce) {
  const std::set<Duration> solved = solutions_for_changing_ring(2ms);
  for (Duration change = 0s; change < 950ms; change += 2ms)
    ASSERT_TRUE(solved.contains(change)) << in_ms(change);
}

// The burst is so much work that the next stretches would be the longest.
TEST(Stretches, LeaveNoFlowOfABurstWaitingBesideIdleLinks) {
  constexpr int kTors = 64;
  std::vector<TraceRow> rows;
  for (int src = 0; src < kTors; ++src) {
    rows.push_back(flow(src, (src + 11) % kTors, mib(30), 100ms));
    if (src < kTors / 2) rows.push_back(flow(src, kAllTors.value, mib(30), 100ms));
  }
  Rig rig(fabric_of(kTors, 16, 32), rows);
  rig.drain();
  ASSERT_EQ(rig.finish_times().size(), rows.size());
  EXPECT_LT(in_ms(std::ranges::max(rig.finish_times() | std::views::values)), 102);
}

// Stretches grow with the work, so this counts work and not time.
TEST(Stretches, DoNotGrowBecauseAnIdleTorIsDown) {
  constexpr int kTors = 32;
  constexpr Time kFirst = Time() + 1h;
  const Site site{fabric_of(kTors, 2, 2), Layout{.tors = kTors, .hosts = 1, .collectors = 1}};
  LinkModel model(site);
  Outages outages{.tors = IdVector<TorId, bool>(kTors)};
  outages.tors[TorId(20)] = true;
  model.set_outages(outages);
  std::vector<LoadChange> changes(500);
  for (int step = 0; LoadChange & change : changes) {
    change = {TorId(step % 16), TorId(31), kFirst + (2ms * step), gbps(20 + (step % 7 * 5))};
    ++step;
  }
  model.add(HostId(0), std::move(changes));
  for (Time horizon = kFirst; horizon < kFirst + 1s; horizon += 1ms) {
    while (!model.run_until(horizon)) continue;
  }
  std::set<Time> solved;
  for (const TorRates& rates : model.take_news(HostId(0)).rates) solved.insert(rates.from);
  EXPECT_GE(solved.size(), 450);
}

TEST(Stretches, StayLongIfThatHappensAllTheTime) {
  EXPECT_LT(solutions_for_changing_ring(500us).size(), 1500);
}

}  // namespace
}  // namespace heliostat
