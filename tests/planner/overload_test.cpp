// Demand that changes faster than the planner can follow.
#include <gmock/gmock.h>

#include "base/random.h"
#include "control/planner/policy/pace.h"
#include "planner/support/rig.h"

namespace heliostat {
namespace {

// Each ToR has heavy and light pairs that last 30 ms, and from half-way one still lighter that stays.
class Churn {
 public:
  enum Kind : std::uint8_t { kHeavy, kLight, kLasting, kKinds };

  explicit Churn(Duration time_per_work) {
    for (Time now = Rig::kStart; now < Rig::kStart + kLength;) {
      for (const TorId src : pairs_.ids()) renew(now, src);
      const Plan plan = planner_->plan(now);
      const Duration took = time_per_work * static_cast<std::int64_t>(plan.work);
      planner_->plan_took(took);
      now += std::max<Duration>(took, 500us);
      if (plan.overloaded) overloaded += took;
      if (now > Rig::kStart + kLength / 2) longest_plan = std::max(longest_plan, took);
      for (const Change& change : plan.stage.changes) light(change);
    }
  }

  [[nodiscard]] int served_percent(Kind kind) const { return 100 * served_[kind] / begun_[kind]; }

  Duration overloaded{};
  Duration longest_plan{};

 private:
  static constexpr std::size_t kTors = 256;
  static constexpr std::size_t kBriefPairs = 8;
  static constexpr Duration kLength = 1s;

  struct Pair {
    TorId dst = kNoTor;
    Time ends = kLongAgo;
    bool served = false;
  };

  static Kind kind_of(std::size_t slot) {
    if (slot == kBriefPairs) return kLasting;
    return slot % 4 == 0 ? kHeavy : kLight;
  }

  void renew(Time now, TorId src) {
    constexpr std::array kGbps{95, 70, 55};
    DemandRow row{src, Rate(), fabric_.buffer};
    bool changed = false;
    for (std::size_t slot = 0; slot < kBriefPairs + (now > Rig::kStart + kLength / 2 ? 1 : 0); ++slot) {
      Pair& pair = pairs_[src][slot];
      if (pair.ends <= now) {
        const Duration life = slot == kBriefPairs ? kLength : 1us * random_.between(20'000, 40'000);
        pair = {TorId((src.value + 1 + (slot * 28) + random_.below(28)) % kTors), now + life};
        ++begun_[kind_of(slot)];
        changed = true;
      }
      row.pairs.push_back({pair.dst, gbps(kGbps[kind_of(slot)])});
    }
    std::ranges::sort(row.pairs, {}, &PairDemand::dst);
    if (changed) planner_->set_demand(now, std::array{row.view()});
  }

  void light(const Change& change) {
    if (change.dst == kNoTor) return;
    planner_->observe(seen::Lit{{Circuit{change.spine, change.src, change.dst}}});
    for (std::size_t slot = 0; slot <= kBriefPairs; ++slot) {
      Pair& pair = pairs_[change.src][slot];
      if (pair.dst == change.dst && !std::exchange(pair.served, true)) ++served_[kind_of(slot)];
    }
  }

  Fabric fabric_ = without_fillers(fabric_of(kTors, 16));
  std::unique_ptr<Planner> planner_ = make_planner(fabric_, Wiring(fabric_), Rig::kStart);
  Random random_{1};
  IdVector<TorId, std::array<Pair, kBriefPairs + 1>> pairs_ = decltype(pairs_)(kTors);
  std::array<int, kKinds> begun_{};
  std::array<int, kKinds> served_{};
};

TEST(Overload, APlannerThatKeepsUpServesAllAndSaysNothing) {
  const Churn churn(20ns);
  EXPECT_EQ(churn.overloaded, 0s);
  EXPECT_GE(churn.served_percent(Churn::kLight), 85);
}

TEST(Overload, ASlowOneKeepsItsPlansShortAndServesHeavyAndLastingPairsFirst) {
  const Churn churn(1667ns);
  EXPECT_GT(churn.overloaded, 700ms);
  EXPECT_LT(churn.longest_plan, 15ms);
  EXPECT_GE(churn.served_percent(Churn::kHeavy), 75);
  EXPECT_LT(churn.served_percent(Churn::kLight), churn.served_percent(Churn::kHeavy) - 15);
  EXPECT_GE(churn.served_percent(Churn::kLasting), 95);
}

// Bug 5064.
TEST(Overload, APlanThatIsCutShortStillPlacesForHalfAMillisecond) {
  for (const Duration dark : std::initializer_list<Duration>{100us, 1ms, 5ms, 10ms}) {
    Fabric fabric = fabric_of(16, 4);
    fabric.demand_aware.reconfiguration = dark;
    planning::Pace pace(fabric);
    const std::int64_t unlimited = pace.work();
    // A unit takes a microsecond.
    for (int plan = 0; plan < 2; ++plan) pace.note(10'000, 10ms);
    EXPECT_LT(pace.work(), unlimited);
    EXPECT_THAT(pace.work(), testing::AllOf(testing::Ge(500), testing::Lt(1000))) << in_ms(dark);
  }
}

}  // namespace
}  // namespace heliostat
