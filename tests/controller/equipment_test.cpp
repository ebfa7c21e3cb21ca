#include "control/controller/requests/equipment.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "control/controller/requests/fibre_count.h"
#include "control/planner/board/port_table.h"
#include "fabric/fabric_file.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

// 16 ToRs, with demand-aware spines 2 and 3.
class Equipment {
 public:
  explicit Equipment(std::string_view keys)
      : site(parse_fabric(
                 fmt::format("tors = 16\nstatic.spines = 2\nrotor.spines = 0\n[demand_aware]\nspines = 2\n{}",
                             keys),
                 "f.toml")
                 .value(),
             {.tors = 16, .hosts = 1, .collectors = 1}) {}

  static Change to(int src, int dst) { return {SpineId(2), TorId(src), dst < 0 ? kNoTor : TorId(dst)}; }
  static Circuit on(int src, int dst) { return {SpineId(2), TorId(src), TorId(dst)}; }

  [[nodiscard]] std::string verdict(const Entry& entry) const {
    const Result<> fits = check_equipment(site, state, entry);
    return fits ? "fits" : fits.error().message;
  }
  [[nodiscard]] std::string verdict_on_steps(const std::vector<std::vector<Change>>& steps) const {
    ScheduleEntry entry;
    for (const std::vector<Change>& changes : steps) entry.schedule.steps.push_back({.stage = {changes}});
    return verdict(entry);
  }
  // Circuits with no port in common, all in one bundle: one more than it holds.
  [[nodiscard]] std::vector<Change> too_many() const {
    const BundleId bundle = site.cabling.bundle(on(0, 1));
    std::vector<Change> changes;
    Wiring used(site.fabric);
    for (int pair = 0; pair < 16 * 16 && changes.size() <= site.cabling.capacity(bundle); ++pair) {
      const Change change = to(pair / 16, pair % 16);
      if (change.src == change.dst || removes_a_circuit(used, change) ||
          site.cabling.bundle(on(pair / 16, pair % 16)) != bundle)
        continue;
      used.apply(changes.emplace_back(change));
    }
    return changes;
  }

  Site site;
  CommittedState state{site.fabric};
};

constexpr auto to = Equipment::to;
constexpr auto on = Equipment::on;

// The leader's record and the planner's follow the same random changes, with some circuits that must stay.
TEST(Equipment, TheLeaderAndThePlannerTakeTheSameCircuits) {
  using planning::CrossConnect, planning::PortTable, planning::Worth;
  using planning::kEmpty, planning::kLeastTraffic, planning::kLocked, planning::receiver, planning::sender;
  const std::function<Worth(CrossConnect)> price = [](CrossConnect circuit) {
    const auto [low, high] = std::minmax(circuit.src.value, circuit.dst.value);
    return (low + high) % 5 == 0 ? kLocked : kLeastTraffic + (low * 16) + high;
  };
  const FibrePrice leaders_price = [&](const Circuit& circuit) {
    const Worth worth = price({0, circuit.src, circuit.dst});
    return worth < kLocked ? std::optional(Rate(worth)) : std::nullopt;
  };
  for (const std::string_view keys :
       {"ports = 8", "ports = 6", "ports = 8\nduplex = true", "ports = 6\nduplex = true"}) {
    const Equipment equipment(keys);
    FibreCount leader(equipment.site);
    PortTable planner(equipment.site.fabric);
    const auto set = [&](CrossConnect half, bool made) {
      planner.set(sender(half.src), 0, made ? half.dst : kNoTor, kEmpty);
      planner.set(receiver(half.dst), 0, made ? half.src : kNoTor, kEmpty);
    };
    Random random(1);
    int evictions = 0;
    for (int step = 0; step < 2000; ++step) {
      const CrossConnect circuit{0, TorId(random.below(16)), TorId(random.below(16))};
      if (circuit.src == circuit.dst || planner.has(circuit)) continue;
      const Change change = to(circuit.src.value, circuit.dst.value);
      const PortTable::Fibres fibres = planner.fibres_for(circuit, &price);
      const FibreCount::Displaced gone = leader.make({&change, 1}, leaders_price);
      ASSERT_EQ(gone.has_value(), fibres.cost < kLocked) << keys << ", step " << step;
      if (!gone) continue;
      PortTable::Displaced going = planner.at_ports_of(circuit);
      for (const CrossConnect old : fibres.evicted)
        std::ranges::copy(planner.halves(old), std::back_inserter(going));
      std::vector<Circuit> expected;
      for (const CrossConnect old : going) {
        expected.push_back(on(old.src.value, old.dst.value));
        set(old, false);
      }
      ASSERT_THAT(*gone, testing::UnorderedElementsAreArray(expected)) << keys << ", step " << step;
      for (const CrossConnect half : planner.halves(circuit)) set(half, true);
      evictions += fibres.evicted.empty() ? 0 : 1;
    }
    EXPECT_GT(evictions, 0) << keys;
  }
}

TEST(Equipment, ACircuitThatNoFibreCarriesIsRefusedByName) {
  const Equipment pods("ports = 8\ncabling = 'pods'");
  EXPECT_EQ(pods.verdict_on_steps({{to(0, 7), to(8, 15)}}), "fits");
  for (const std::string& verdict : {pods.verdict_on_steps({{to(0, 7)}, {to(1, 9)}}),
                                     pods.verdict(SettingEntry{.change = SetPins{.pin = {on(1, 9)}}}),
                                     pods.verdict(RestoreEntry{.pins = {on(1, 9)}})})
    EXPECT_THAT(verdict, HasSubstr("spine 2 cannot carry a circuit from ToR 1 to ToR 9: no fibre"));
}

TEST(Equipment, AScheduleAndThePinsMustFitEachBundleAfterEveryStep) {
  Equipment staged("ports = 8");
  std::vector<Change> changes = staged.too_many();
  EXPECT_THAT(staged.verdict_on_steps({changes}), HasSubstr("take every fibre"));
  const Change last = changes.back();
  changes.pop_back();
  EXPECT_THAT(staged.verdict_on_steps({changes, {last}}), HasSubstr(fmt::format("from ToR {} to", last.src)));
  EXPECT_EQ(staged.verdict_on_steps({changes, {last, to(changes[0].src.value, -1)}}), "fits");
  ASSERT_TRUE(staged.state.apply(Token(1),
                                 SettingEntry{.change = SetPins{.pin = {{last.spine, last.src, last.dst}}}}));
  EXPECT_THAT(staged.verdict_on_steps({changes}), HasSubstr("take every fibre"));
}

TEST(Equipment, APartOfAScheduleMustFitBesideTheEarlierParts) {
  Equipment staged("ports = 8");
  std::vector<Change> changes = staged.too_many();
  const Schedule rest{.steps = {{.stage = {{changes.back()}}}}};
  changes.pop_back();
  ASSERT_TRUE(staged.state.apply(Token(1), PartEntry{RequestId(1), 0, {.steps = {{.stage = {changes}}}}}));
  EXPECT_THAT(staged.verdict(PartEntry{RequestId(1), 1, rest}), HasSubstr("take every fibre"));
  EXPECT_THAT(staged.verdict(ScheduleEntry{.request = RequestId(1), .schedule = rest}),
              HasSubstr("take every fibre"));
  EXPECT_EQ(staged.verdict(ScheduleEntry{.request = RequestId(2), .schedule = rest}), "fits");
}

TEST(Equipment, AStepFromBeforeTheFabricWasDuplexLeavesNoHalfLink) {
  const Equipment duplex("duplex = true");
  Wiring wiring(duplex.site.fabric);
  for (const Change& change : with_whole_links(wiring, {{to(2, 1), to(1, 0)}}).changes) wiring.apply(change);
  EXPECT_THAT(wiring.circuits(), ElementsAre(on(0, 1), on(1, 0)));
}

TEST(Equipment, OneStepGivesADuplexTorOnlyOneLink) {
  const Equipment duplex("duplex = true");
  EXPECT_EQ(duplex.verdict_on_steps({{to(0, 1), to(1, 0), to(3, 2)}, {to(1, 2)}}), "fits");
  EXPECT_THAT(duplex.verdict_on_steps({{to(0, 1), to(1, 2)}}),
              HasSubstr("from ToR 0 to ToR 1: circuits are duplex"));
}

TEST(Equipment, IntentsAndStagedStepsGetWholeLinks) {
  Equipment duplex("duplex = true");
  Wiring wiring(duplex.site.fabric);
  for (const std::vector<Change>& step : std::vector<std::vector<Change>>{{to(0, 1), to(3, 2), to(4, 5)},
                                                                          {to(2, 1)},
                                                                          {to(5, -1), to(6, 4)},
                                                                          {to(6, -1), to(7, 8)},
                                                                          {to(9, 10)},
                                                                          {to(9, 11), to(11, -1)}}) {
    ASSERT_TRUE(duplex.state.apply(Token(1), TargetEntry{.changes = step}));
    for (const Change& change : with_whole_links(wiring, {step}).changes) wiring.apply(change);
    EXPECT_EQ(wiring, duplex.state.intents().circuits());
    EXPECT_TRUE(misfits_in(duplex.site, wiring).empty());
  }
  EXPECT_THAT(wiring.circuits(), ElementsAre(on(1, 2), on(2, 1), on(7, 8), on(8, 7)));
}

TEST(Equipment, AChangeDisplacesWholeLinksAndTheCheapestHolderOfAWorkingFibre) {
  const Equipment duplex("duplex = true");
  FibreCount links(duplex.site);
  links.apply(to(0, 1));
  EXPECT_THAT(links.make(std::array{to(2, 1)}, {}).value(), ElementsAre(on(0, 1), on(1, 0)));

  const Equipment scarce("ports = 6");
  const std::vector<Change> rivals = scarce.too_many();
  ASSERT_EQ(rivals.size(), 3);
  const auto circuit = [&](int rival) { return on(rivals[rival].src.value, rivals[rival].dst.value); };
  const FibrePrice price = [&](const Circuit& old) { return gbps(old == circuit(0) ? 9 : 1); };
  FibreCount count(scarce.site);
  EXPECT_THAT(count.make(std::span(rivals).first(2), price).value(), ElementsAre());
  const Wiring before = count.wiring();
  const auto last = std::span(rivals).last(1);
  EXPECT_THAT(count.displaced_by(last, price).value(), ElementsAre(circuit(1)));
  EXPECT_EQ(count.make(last, [](const Circuit&) { return std::nullopt; }).error(), rivals[2]);
  EXPECT_EQ(count.wiring(), before);
  count.set_failed(std::array{FailedFibres{scarce.site.cabling.bundle(circuit(0)), 1}});
  EXPECT_THAT(count.make(last, price).value(), ElementsAre(circuit(0), circuit(1)));
  EXPECT_THAT(count.wiring().circuits(), ElementsAre(circuit(2)));
}

TEST(Equipment, WhatWasCommittedForOtherEquipmentIsFound) {
  Equipment other("ports = 8\ncabling = 'pods'\nduplex = true");
  Wiring wiring(other.site.fabric);
  for (const Change& change : {to(0, 1), to(1, 0), to(2, 3), to(4, 12), to(12, 4)}) wiring.apply(change);
  EXPECT_THAT(misfits_in(other.site, wiring),
              ElementsAre(Field(&Misfit::circuit, on(2, 3)), Field(&Misfit::circuit, on(4, 12)),
                          Field(&Misfit::circuit, on(12, 4))));
  EXPECT_TRUE(locked_misfits(other.site, other.state).empty());
  ASSERT_TRUE(other.state.apply(Token(1), SettingEntry{.change = SetPins{.pin = {on(2, 3)}}}));
  EXPECT_THAT(locked_misfits(other.site, other.state).at(0).why, HasSubstr("from ToR 2 to ToR 3"));
}

}  // namespace
}  // namespace heliostat
