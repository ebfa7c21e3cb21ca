#include "control/operator/traffic_view.h"

#include <gtest/gtest.h>

#include "support/driver.h"

namespace heliostat {
namespace {

class TrafficViewTest : public testing::Test {
 protected:
  explicit TrafficViewTest(const Fabric& fabric = tiny_fabric()) : site_(fabric, kTinyLayout) {}

  // Every switch answers, and so does the first host, with `host_`.
  nlohmann::ordered_json look_after(Duration span) {
    host_.as_of += span;
    Survey survey;
    Outbox out;
    survey.ask(node_of(HostId(0)), RecordRequest{});
    survey.receive(host_.as_of, node_of(HostId(0)), host_, out);
    for (const SpineId spine : site_.fabric.spines()) {
      survey.ask(node_of(spine), RecordRequest{});
      survey.receive(host_.as_of, node_of(spine), Record{}, out);
    }
    return view_.take(host_.as_of, survey);
  }

  void retarget(int times, Duration time) {
    if (!host_.host) host_.host.emplace();
    for (int i = 0; i < times; ++i)
      host_.host->retargets.add(time, site_.fabric.demand_aware.shortest_dark());
  }

  Site site_;
  TrafficView view_{site_};
  Record host_{.incarnation = Incarnation(1), .as_of = kStart, .host = HostRecord{}};
};

TEST_F(TrafficViewTest, RatesComeFromTheGrowthBetweenTwoSurveys) {
  host_.ledger.accepted.value = UINT64_MAX - 5;
  EXPECT_TRUE(look_after(1s)["gbps"].is_null());
  host_.ledger.accepted += gbps(80) * 2s;
  EXPECT_DOUBLE_EQ(look_after(2s)["gbps"]["accepted"].get<double>(), 80);
}

TEST_F(TrafficViewTest, DropsIncludeWhatWasWrittenOffAndNotWhatAPeerHasShown) {
  look_after(1s);
  host_.ledger.dropped[DropCause::kLinkLost] += mib(1);
  host_.shown_drops[DropCause::kSwitchDown] += gbps(8) * 1s;
  const auto view = look_after(1s);
  EXPECT_EQ(view["bytes"]["dropped"]["switch_down"], 1e9);
  EXPECT_EQ(view["gbps"]["dropped"]["switch_down"], 8);
  EXPECT_EQ(view["bytes"]["dropped"]["link_lost"], 0);
}

TEST_F(TrafficViewTest, ARestartedHostAddsNothingUntilItsSecondSurvey) {
  host_.ledger.accepted += mib(1);
  retarget(5, 12ms);
  look_after(1s);
  host_ = {.incarnation = Incarnation(2), .as_of = host_.as_of, .host = HostRecord{}};
  const auto view = look_after(1s);
  EXPECT_EQ(view["gbps"]["accepted"], 0);
  EXPECT_EQ(view["retargets"]["count"], 0);
}

TEST_F(TrafficViewTest, RetargetTimesCoverOnlyTheWindow) {
  retarget(1000, 1s);
  look_after(1s);
  retarget(98, 11'800us);
  retarget(2, 35ms);
  const auto recent = look_after(1s)["retargets"];
  EXPECT_EQ(recent["count"], 100);
  EXPECT_NEAR(recent["p50_ms"].get<double>(), 11.8, 0.3);
  EXPECT_NEAR(recent["p99_ms"].get<double>(), 35, 5);
  EXPECT_TRUE(look_after(TrafficView::kWindow)["retargets"]["p50_ms"].is_null());
}

class SlowLockTest : public TrafficViewTest {
 protected:
  SlowLockTest() : TrafficViewTest(slow_to_lock()) {}

  static Fabric slow_to_lock() {
    Fabric fabric = tiny_fabric();
    fabric.demand_aware.reconfiguration = 25ms;
    fabric.demand_aware.lock = 100ms;
    return fabric;
  }
};

TEST_F(SlowLockTest, TheFineBucketsStartAfterTheLock) {
  look_after(1s);
  retarget(100, 126ms);
  const auto recent = look_after(1s)["retargets"];
  EXPECT_NEAR(recent["p50_ms"].get<double>(), 126, 0.5);
  EXPECT_EQ(recent["dark_ms"], 125);
}

}  // namespace
}  // namespace heliostat
