#include "control/controller/live/circuit_history.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "support/driver.h"

namespace heliostat {
namespace {

CircuitHistory::Answer whole_answer(CircuitHistory& history, TorId src, TorId dst, Time at) {
  for (;;) {
    if (auto answer = history.look_up(src, dst, at)) return *std::move(answer);
  }
}

TEST(CircuitHistory, SaysWhatTookAPairsCircuitAndWhenItHadAnother) {
  CircuitHistory history(kStart, Wiring(tiny_fabric()));
  history.add(kStart + 1s, {{{SpineId(2), TorId(0), TorId(1)}}});
  history.add(kStart + 2s, {{{SpineId(2), TorId(5), TorId(1)}}});
  history.add(kStart + 7s, {{{SpineId(3), TorId(0), TorId(1)}}});
  EXPECT_THAT(whole_answer(history, TorId(0), TorId(1), kStart + 3s).text,
              testing::EndsWith(
                  "ToR 0 had no circuit to ToR 1. Its last had gone 1.000 s before, when spine 2 joined "
                  "ToR 5 to ToR 1. Its next was committed 4.000 s after."));
  EXPECT_THAT(whole_answer(history, TorId(0), TorId(1), kStart + 1250ms).text,
              testing::EndsWith("The one on spine 2 was committed 0.250 s before, and went 0.750 s after."));
}

// The history holds several slices, and stages are added and forgotten between those of one search.
TEST(CircuitHistory, AgreesWithEveryWiringThatItStillReaches) {
  const Fabric fabric = tiny_fabric();
  Random random(7);
  std::vector wirings{Wiring(fabric)};
  CircuitHistory history(kStart, wirings.back(), 600'000);
  const auto any_pair = [&] {
    const TorId src(random.below(fabric.tors));
    return std::pair(src, TorId((src.value + 1 + random.below(fabric.tors - 1)) % fabric.tors));
  };
  const auto add_stage = [&] {
    Stage stage;
    wirings.push_back(wirings.back());
    for (int i = 0; i < 100; ++i) {
      const auto [src, dst] = any_pair();
      stage.changes.push_back({SpineId(2 + random.below(2)), src, random.below(8) == 0 ? kNoTor : dst});
      wirings.back().apply(stage.changes.back());
    }
    history.add(kStart + 1ms * (std::ssize(wirings) - 1), stage);
  };
  while (wirings.size() < 1500) add_stage();
  EXPECT_FALSE(whole_answer(history, TorId(0), TorId(1), kStart + 400ms).known);

  std::size_t circuits = 0;
  for (int question = 0; question < 100; ++question) {
    const auto [src, dst] = any_pair();
    const std::size_t stage = wirings.size() - 1 - random.below(900);
    const Time at = kStart + 1ms * static_cast<std::int64_t>(stage);
    ASSERT_FALSE(history.look_up(src, dst, at));
    add_stage();
    std::vector<SpineId> expected;
    std::ranges::copy_if(wirings[stage].spines(), std::back_inserter(expected),
                         [&](SpineId spine) { return wirings[stage].has({spine, src, dst}); });
    std::vector<SpineId> found;
    std::ranges::transform(whole_answer(history, src, dst, at).facts.circuits, std::back_inserter(found),
                           &PairCircuit::spine);
    EXPECT_EQ(found, expected);
    circuits += found.size();
  }
  EXPECT_GT(circuits, 5U);
}

}  // namespace
}  // namespace heliostat
