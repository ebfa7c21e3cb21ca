#include "control/controller/live/port_epochs.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace heliostat {
namespace {

// The switch follows at a distance that varies, and questions come now and then.
TEST(PortEpochs, ASwitchSpeaksOfACircuitExactlyWhenItHasAppliedTheLastChangeOfBothPorts) {
  constexpr std::size_t kPorts = 16;
  Random random(1);
  const auto any_tor = [&] { return TorId(random.between(0, std::int64_t{kPorts} - 1)); };
  PortEpochs epochs;
  SpineState spine;
  IdVector<TorId, Epoch> sent(kPorts);
  IdVector<TorId, Epoch> received(kPorts);
  Epoch applied;
  for (int stage = 0; stage < 5000; ++stage) {
    spine.previous = std::exchange(spine.last.epoch, spine.last.epoch.next());
    const Change change{SpineId(0), any_tor(), stage % 5 == 0 ? kNoTor : any_tor()};
    sent[change.src] = spine.last.epoch;
    if (change.dst != kNoTor) received[change.dst] = spine.last.epoch;
    epochs.committed(kPorts, spine, {&change, 1}, false, applied);
    if (random.between(0, 9) == 0)
      applied = Epoch(random.between(static_cast<std::int64_t>(applied.value), std::int64_t{stage} + 1));
    if (random.between(0, 19) != 0) continue;
    ASSERT_LE(epochs.of_all(spine), applied);
    for (const TorId src : sent.ids()) {
      const TorId dst = any_tor();
      ASSERT_EQ(applied >= epochs.of(spine, {SpineId(0), src, dst}),
                applied >= std::max(sent[src], received[dst]));
    }
  }
}

}  // namespace
}  // namespace heliostat
