#include "control/controller/requests/derive_claims.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace heliostat {
namespace {

// Its transmit ports fill several blocks, which do not end where the spines do.
class DerivedClaims : public testing::TestWithParam<bool> {
 protected:
  static Fabric with_many_ports(bool duplex) {
    Fabric fabric;
    fabric.tors = 300;
    fabric.demand_aware.spines = 4;
    fabric.demand_aware.duplex = duplex;
    return fabric;
  }

  static std::vector<StepClaim> all_steps(const Claims& claims) {
    std::vector<StepClaim> all;
    for (const StepBlock& block : claims.steps) {
      if (block) all.insert(all.end(), block->begin(), block->end());
    }
    return all;
  }

  [[nodiscard]] Change change(std::size_t spine, std::size_t src, TorId dst) const {
    return {SpineId(fabric_.first_spine(SpineKind::kDemandAware) + spine), TorId(src), dst};
  }
  [[nodiscard]] Circuit circuit(std::size_t src, std::size_t dst) const {
    return {change(0, 0, kNoTor).spine, TorId(src), TorId(dst)};
  }
  void commit(const Entry& entry) { ASSERT_TRUE(state_.apply(Token(1), entry)); }
  // Returns whether the new table forbids earlier moves.
  bool derive() {
    holds_.locks = std::make_shared<const Locks>(derive_locks(state_, {}));
    const Claims before = std::exchange(claims_, derive_claims(Time(), state_, holds_, claims_, true));
    return forbids_earlier_moves(before, claims_, state_.wiring());
  }

  const Fabric fabric_ = with_many_ports(GetParam());
  CommittedState state_{fabric_};
  LeaderHolds holds_;
  Claims claims_;
};

INSTANTIATE_TEST_SUITE_P(OneWayOrDuplex, DerivedClaims, testing::Bool());

TEST_P(DerivedClaims, ATableThatSharesBlocksIsTheOneThatANewLeaderWouldDerive) {
  Random random(1);
  // Few ToRs, so that changes often take each other's ports.
  const auto any_change = [&] {
    const std::size_t src = 50 * random.below(6);
    const TorId dst((src + (50 * (1 + random.below(5)))) % fabric_.tors);
    return change(random.below(4), src, random.chance(0.2) ? kNoTor : dst);
  };
  for (int turn = 0; turn < 2000; ++turn) {
    if (random.chance(0.02)) commit(TargetReachedEntry{});
    if (random.chance(0.5)) commit(StageEntry{.stage = {{any_change()}}});
    commit(TargetEntry{.changes = {any_change(), any_change()}, .displaces_for_good = true});
    if (random.chance(0.3)) continue;
    derive();
    const std::vector<StepClaim> steps = all_steps(claims_);
    ASSERT_EQ(steps, all_steps(derive_claims(Time(), state_, holds_, Claims(), false))) << turn;
    ASSERT_TRUE(std::ranges::equal(steps, state_.intents().open(), {}, &StepClaim::change, &Intent::change));
  }
}

TEST_P(DerivedClaims, AStepRebuildsOnlyTheBlocksOfItsPorts) {
  commit(TargetEntry{.changes = {change(0, 0, TorId(1)), change(3, 0, TorId(1))}});
  derive();
  const Claims before = claims_;
  commit(TargetEntry{.changes = {change(3, 2, TorId(3))}});
  derive();
  ASSERT_NE(before.steps.front(), nullptr);
  EXPECT_EQ(claims_.steps.front(), before.steps.front());
  EXPECT_GT(all_steps(claims_).size(), all_steps(before).size());
}

TEST_P(DerivedClaims, EarlierMovesAreAwaitedOnlyIfTheNewTableMayForbidThem) {
  std::uint64_t requests = 0;
  const auto forbids_after = [&](const auto& change) {
    commit(SettingEntry{RequestId(++requests), change});
    return derive();
  };
  derive();
  EXPECT_TRUE(forbids_after(SetPaused{true}));
  EXPECT_FALSE(forbids_after(SetPaused{false}));
  EXPECT_TRUE(forbids_after(SetPins{.pin = {circuit(0, 1), circuit(2, 3)}}));
  commit(StageEntry{.stage = {{change(0, 0, TorId(1))}}});
  EXPECT_FALSE(forbids_after(SetPins{.unpin = {circuit(0, 1)}}));
  EXPECT_TRUE(forbids_after(SetPins{.unpin = {circuit(2, 3)}})) << "a stage may yet build it";
  for (const bool drained : {true, false}) {
    commit(DrainEntry{RequestId(++requests), {{.tor = TorId(9)}, drained}});
    EXPECT_EQ(derive(), drained);
  }
  commit(TargetEntry{.changes = {change(0, 4, TorId(5))}});
  EXPECT_FALSE(derive());
  commit(ScheduleEntry{.request = RequestId(++requests)});
  EXPECT_TRUE(derive()) << "it cancels that step";
}

}  // namespace
}  // namespace heliostat
