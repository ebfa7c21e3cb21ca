// Random jobs that fill their ports, and drains that make them rearrange themselves.
#include "sim/reserving.h"
#include "support/lit_order.h"

namespace heliostat::operating {
namespace {

Fabric crowded_equipment(int seed) {
  Fabric fabric = without_relays(4);
  fabric.demand_aware.duplex = seed % 2 == 1;
  if (seed % 8 >= 6) fabric.demand_aware.ports = 6;
  return fabric;
}

class RearrangedJobs : public Reserving, public testing::WithParamInterface<int> {
 protected:
  RearrangedJobs() : Reserving(crowded_equipment(GetParam())) {}

  // No ToR needs more than three of the four spines.
  Reserve draw_job() {
    const bool duplex = site_.fabric.demand_aware.duplex;
    const int tors = duplex ? 8 : 5;
    std::map<std::pair<bool, int>, int> ports;
    std::map<std::pair<int, int>, int> rates;
    for (int tries = 0; tries < 22; ++tries) {
      const auto src = static_cast<int>(random_.below(tors));
      const auto dst = static_cast<int>(random_.below(tors));
      if (src == dst || (duplex && dst < src) || ports[{false, src}] == 3 || ports[{!duplex, dst}] == 3)
        continue;
      ++ports[{false, src}];
      ++ports[{!duplex, dst}];
      rates[{src, dst}] += 100;
    }
    Reserve request = job("a", {});
    for (const auto& [pair, rate] : rates)
      request.pairs.push_back({TorId(pair.first), TorId(pair.second), gbps(rate)});
    return request;
  }

  void drain_and_judge(SpineId drained, bool paused) {
    const std::vector<Circuit> before = view_of("a").placed;
    LitOrderCase given{.own = {before.begin(), before.end()},
                       .is_open = [&](const Circuit& each) { return each.spine != drained; }};
    for (const Circuit& each : committed()) {
      if (paused && !given.own.contains(each)) given.others.insert(each);
      if (each.spine == drained && given.own.contains(each)) given.leaving.insert(each);
    }
    const OperatorCall& drain = begin(SetDrained{{.spine = drained}, true});
    std::size_t dark = 0;
    while (!drain.result()) dark += view_of("a").dark;
    const OperatorReply reply = end(drain);
    if (has_lit_order(site_, given)) {
      EXPECT_EQ(reply.outcome, Outcome::kDone) << reply.text;
      EXPECT_EQ(dark, 0);
    } else {
      EXPECT_THAT(reply.outcome, testing::AnyOf(Outcome::kDone, Outcome::kInvalid)) << reply.text;
    }
    EXPECT_EQ(view_of("a").dark, 0);
  }

  Random random_{static_cast<std::uint64_t>(GetParam())};
};
INSTANTIATE_TEST_SUITE_P(Seeds, RearrangedJobs, testing::Range(0, 16));
INSTANTIATE_TEST_SUITE_P(OnceWrong, RearrangedJobs, testing::Values(36, 38, 43, 48, 121, 142, 337));

TEST_P(RearrangedJobs, ADrainEndsAndDarkensNoneThatCanMoveInTheLight) {
  const bool paused = GetParam() % 3 == 0;
  ASSERT_EQ(outcome_of(SetPaused{paused}), Outcome::kDone);
  while (outcome_of(draw_job()) != Outcome::kDone) continue;
  for (const SpineId each : site_.fabric.spines(SpineKind::kDemandAware)) {
    drain_and_judge(each, paused);
    ASSERT_EQ(outcome_of(SetDrained{{.spine = each}, false}), Outcome::kDone);
    wait(100ms);
  }
}

}  // namespace
}  // namespace heliostat::operating
