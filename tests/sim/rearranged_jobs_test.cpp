// Random jobs that fill their ports, and drains that make them rearrange themselves.
#include <gtest/gtest-spi.h>

#include "control/controller/requests/fibre_count.h"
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

// Each job is a random wiring that leaves no room for another circuit, so it is known to fit.
class FullJobs : public Reserving {
 protected:
  FullJobs(std::size_t tors, std::size_t ports) : Reserving(cabled(tors, ports)) {}

  static Fabric cabled(std::size_t tors, std::size_t ports) {
    Fabric fabric = without_relays(4);
    fabric.tors = tors;
    fabric.demand_aware.ports = ports;
    return fabric;
  }

  bool is_granted(std::uint64_t seed) {
    const std::size_t tors = site_.fabric.tors;
    Random random(seed);
    FibreCount taken(site_);
    std::map<std::pair<TorId, TorId>, Rate> rates;
    for (const SpineId id : site_.fabric.spines(SpineKind::kDemandAware)) {
      for (std::size_t tries = 0; tries < 8 * tors * tors; ++tries) {
        const Circuit each{id, TorId(random.below(tors)), TorId(random.below(tors))};
        if (each.src == each.dst || !taken.has_room_for(each)) continue;
        taken.apply({id, each.src, each.dst});
        rates[{each.src, each.dst}] += gbps(100);
      }
    }
    Reserve request = job("a", {});
    for (const auto& [pair, rate] : rates) request.pairs.push_back({pair.first, pair.second, rate});
    return outcome_of(request) == Outcome::kDone;
  }
};

class FullJobsOf16Tors : public FullJobs {
 protected:
  FullJobsOf16Tors() : FullJobs(16, 6) {}
};

TEST_F(FullJobsOf16Tors, AreAllPlaced) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) EXPECT_TRUE(is_granted(seed)) << seed;
}

class FullJobsOf32Tors : public FullJobs {
 protected:
  FullJobsOf32Tors() : FullJobs(32, 8) {}
};

// Expected to fail (bug 3151): the search gives up. It may place any one of them by chance.
TEST_F(FullJobsOf32Tors, AreAllPlaced) {
  const bool all_placed = is_granted(0) && is_granted(1) && is_granted(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(all_placed), "all_placed");
}

}  // namespace
}  // namespace heliostat::operating
