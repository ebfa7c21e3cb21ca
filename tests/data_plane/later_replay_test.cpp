// A replay's flows have the same trace lines as those of earlier replays on the same hosts.
#include <gtest/gtest.h>

#include "data_plane/rig.h"

namespace heliostat {
namespace {

// The first replay's flow loses its last note, or else its first. The second replay has no fault.
class LaterReplay : public testing::TestWithParam<bool> {};

TEST_P(LaterReplay, IsNotTimedByHalfOfALostFlow) {
  Fabric fabric;
  fabric.tors = 16;
  // The end that left its half behind is made the slower, so that pairing with that half ends the flow early.
  const bool loses_last = GetParam();
  std::vector<TraceRow> rows = {flow(0, 9, mib(32768), 1ms)};
  for (int other = 1; other < 4; ++other)
    rows.push_back(loses_last ? flow(other, 9, mib(32768), 1ms) : flow(0, other, mib(32768), 1ms));
  const auto completion = [&](Rig& rig) {
    rig.run_until(3s);
    const Duration start = rig.replay(rows);
    rig.drain();
    return rig.finish_times().at(1) - start;
  };
  Rig fresh(fabric, {});

  Rig used(fabric, rows);
  if (loses_last) used.run_until(20ms);
  for (const SpineId spine : fabric.spines()) used.kill(spine);
  used.run_until(loses_last ? 1s : 140ms);
  for (const SpineId spine : fabric.spines()) used.revive(spine);
  used.run_until(2s);
  ASSERT_TRUE(used.finish_times().empty());

  EXPECT_EQ(whole_us(completion(used)), whole_us(completion(fresh)));
}
INSTANTIATE_TEST_SUITE_P(LosingEitherNote, LaterReplay, testing::Bool());

}  // namespace
}  // namespace heliostat
