#include "control/controller/live/stage_order.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "fabric/wiring.h"
#include "support/driver.h"

namespace heliostat {
namespace {

TEST(StageOrder, KeepsTheEffectOfAnyStage) {
  const Fabric fabric = tiny_fabric();
  Random random(3);
  Wiring plain(fabric);
  Wiring ordered(fabric);
  for (int round = 0; round < 2000; ++round) {
    Stage stage;
    for (int change = 0; change < 6; ++change) {
      const TorId src(random.below(4));
      const TorId dst(random.below(4));
      stage.changes.push_back({SpineId(2 + random.below(2)), src, src == dst ? kNoTor : dst});
    }
    for (const Change& change : stage.changes) plain.apply(change);
    const Stage sorted = in_recorded_order(fabric, stage);
    for (const Change& change : sorted.changes) ordered.apply(change);
    ASSERT_TRUE(std::ranges::is_sorted(sorted.changes, {}, &Change::spine));
    ASSERT_EQ(ordered, plain);
  }
}

}  // namespace
}  // namespace heliostat
