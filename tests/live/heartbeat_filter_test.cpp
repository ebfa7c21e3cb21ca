#include "runtime/net/heartbeat_filter.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

constexpr Duration kBeat = 60ms;

int passed_of_sixty(const Frames& frames, Duration trip) {
  HeartbeatFilter filter(kBeat);
  int passed = 0;
  for (int beat = 0; beat < 60; ++beat)
    passed += filter.passes(Time(100s) + beat * kBeat, node_of(SpineId(0)), frames, trip) ? 1 : 0;
  return passed;
}

TEST(HeartbeatFilter, SparesEverySecondHeartbeatOnlyOnAConnectionThatIsBackedUp) {
  EXPECT_EQ(passed_of_sixty({}, 20ms), 60);
  EXPECT_EQ(passed_of_sixty({}, 200ms), 30);
}

TEST(HeartbeatFilter, NeverDropsTraffic) {
  Frames frames;
  frames.traffic.static_frames.push_back({TorId(0), TorId(1), false, {.dst = TorId(1), .bytes = Bytes(100)}});
  EXPECT_EQ(passed_of_sixty(frames, 200ms), 60);
}

}  // namespace
}  // namespace heliostat
