// On steady traffic, a request does what its dry run said.
#include "control/dry_run/dry_run.h"

#include <gtest/gtest-spi.h>

#include "emulation/link_model/steady_losses.h"
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class DryRuns : public Carrying {
 protected:
  using Carrying::Carrying;

  Checked<DryRun> foresee(const OperatorRequest& request) {
    return dry_run(site_, end(begin(ShowSituation{})).situation.value(), request, steady_losses);
  }
  std::vector<Circuit> committed() { return end(begin(ShowWiring{})).wiring.value().committed; }
  void load_two_circuits(Rate rate) {
    for (const int id : {4, 5}) ASSERT_EQ(outcome_of(connect(circuit(id, 0, 5))), Outcome::kDone);
    send({{0, 5, rate}});
    wait(300ms);
  }
};

TEST_F(DryRuns, ItChangesNothingAndFailsAsTheRequestWould) {
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(4, 0, 1)}}), Outcome::kDone);
  EXPECT_EQ(foresee({.body = connect(circuit(5, 0, 1))}).value().end, DryRun::End::kDone);
  EXPECT_FALSE(leader().second.paused);
  EXPECT_THAT(committed(), ElementsAre(circuit(4, 0, 1)));
  for (const OperatorRequest& request : {OperatorRequest{.body = connect(circuit(4, 0, 2))},
                                         OperatorRequest{.body = SetDrained{{.spine = SpineId(4)}, true}}}) {
    const Rejection foreseen = foresee(request).error();
    EXPECT_EQ(foreseen.reason, Reason::kPinned);
    EXPECT_EQ(foreseen.message, end(begin(request.body)).text);
  }
}

TEST_F(DryRuns, APinNamesWhatBlocksItAndWhatForceWouldCost) {
  load_two_circuits(gbps(600));
  ASSERT_EQ(
      end(start(OperatorCall(replicas_, {RequestId(900), SetPins{.pin = {circuit(5, 0, 3)}}}, 2s))).outcome,
      Outcome::kCommitted);
  OperatorRequest request{.body = SetPins{.pin = {circuit(4, 0, 2)}}};
  const DryRun waiting = foresee(request).value();
  EXPECT_EQ(waiting.end, DryRun::End::kBlocked);
  EXPECT_THAT(waiting.dark, IsEmpty());
  ASSERT_EQ(waiting.blocked.size(), 1) << "the earlier pin is blocked too, but is not this request's";
  EXPECT_EQ(waiting.blocked[0].change, (Change{SpineId(4), TorId(0), TorId(2)}));

  request.force = true;
  const DryRun forced = foresee(request).value();
  EXPECT_EQ(forced.end, DryRun::End::kDone);
  EXPECT_THAT(forced.dark, ElementsAre(testing::Field(&DarkCircuit::circuit, circuit(4, 0, 5))));
  EXPECT_GT(forced.dropping, Rate());
  EXPECT_EQ(leader().second.pins, 1);
}

TEST_F(DryRuns, ARationBlocksOnlyWhatHasNoRoom) {
  load_two_circuits(gbps(20));
  const auto end_under_a_ration = [&] {
    Situation situation = end(begin(ShowSituation{})).situation.value();
    for (DemandRows::Head& row : situation.rows.heads) row.partial = true;
    return dry_run(site_, situation, {.body = connect(circuit(4, 0, 2))}, steady_losses).value().end;
  };
  EXPECT_EQ(end_under_a_ration(), DryRun::End::kDone);
  send({{0, 5, gbps(600)}});
  wait(300ms);
  EXPECT_EQ(end_under_a_ration(), DryRun::End::kBlocked);
}

TEST_F(DryRuns, AStepBehindABlockedOneNeverBegins) {
  load_two_circuits(gbps(270));
  ApplySchedule apply = connect(circuit(4, 0, 2));
  apply.schedule.steps.push_back({1h, connect(circuit(4, 8, 9)).schedule.steps[0].stage});
  const DryRun result = foresee({.body = apply}).value();
  EXPECT_EQ(result.end, DryRun::End::kBlocked);
  EXPECT_EQ(result.steps_left, 1);
  EXPECT_THAT(result.blocked.at(0).why,
              HasSubstr("from ToR 0 to ToR 5, but the circuit's traffic does not fit"));
  EXPECT_THAT(result.dark, IsEmpty());
}

TEST_F(DryRuns, LossesGoOnThroughALongWaitBetweenSteps) {
  load_two_circuits(gbps(600));
  ApplySchedule apply = connect(circuit(4, 0, 2), true);
  apply.schedule.steps[0].stage.changes[0].dst = kNoTor;
  apply.schedule.steps.push_back({1h, connect(circuit(4, 0, 5)).schedule.steps[0].stage});
  const DryRun result = foresee({.body = apply}).value();
  EXPECT_EQ(result.end, DryRun::End::kDone);
  EXPECT_EQ(result.takes / 1s, 3600);
  EXPECT_EQ(result.dark.at(0).rate, gbps(100));
  EXPECT_NEAR(static_cast<double>(result.dropped.value), 12.5e9 * 3600, 1e9);
  EXPECT_EQ(result.dropping, Rate());
}

TEST_F(DryRuns, ItKnowsWhichSwitchesAndHostsAreAway) {
  load_two_circuits(gbps(150));
  simulator_.kill(spine(5));
  wait(500ms);
  EXPECT_THAT(foresee({.body = connect(circuit(5, 8, 9))}).value().blocked.at(0).why,
              HasSubstr("does not answer"));
  for (std::uint32_t index = 0; index < site_.layout.collectors; ++index)
    cut(host(0), {Role::kCollector, index});
  for (const NodeId id : replicas_) cut(host(0), id);
  wait(500ms);
  EXPECT_THAT(foresee({.body = connect(circuit(4, 0, 2))}).value().blocked.at(0).why,
              HasSubstr("does not report"));
}

TEST_F(DryRuns, DeadSpinesHaveNoRoomUntilTheyReturn) {
  load_two_circuits(gbps(180));
  const ApplySchedule apply = connect(circuit(4, 0, 2));
  EXPECT_EQ(foresee({.body = apply}).value().end, DryRun::End::kDone);
  for (const int id : {0, 1, 2}) simulator_.kill(spine(id));
  wait(500ms);
  EXPECT_EQ(foresee({.body = apply}).value().end, DryRun::End::kBlocked);
  const OperatorCall& call = begin(apply);
  wait(500ms);
  EXPECT_THAT(committed(), testing::Contains(circuit(4, 0, 5)));
  for (const int id : {0, 1, 2}) simulator_.restart(spine(id));
  EXPECT_EQ(end(call).outcome, Outcome::kDone);
}

TEST_F(DryRuns, ItGoesByTheLeadersSettings) {
  load_two_circuits(gbps(270));
  Fabric outdated = site_.fabric;
  outdated.link = gbps(400);
  const Site callers(outdated, site_.layout);
  const Situation situation = end(begin(ShowSituation{})).situation.value();
  EXPECT_EQ(dry_run(callers, situation, {.body = connect(circuit(4, 0, 2))}).value().end,
            DryRun::End::kBlocked);
}

// Bug 5121. A leader lifts the ration while a change waits, and goes on five seconds later.
TEST_F(DryRuns, PairsThatARationHoldsBackBlockNothing) {
  load_two_circuits(gbps(120));
  Situation situation = end(begin(ShowSituation{})).situation.value();
  const auto is_blocked = [&] {
    const OperatorRequest drain{.body = SetDrained{{.spine = SpineId(4)}, true}};
    return dry_run(site_, situation, drain).value().end == DryRun::End::kBlocked;
  };
  ASSERT_FALSE(is_blocked());
  for (DemandRows::Head& row : situation.rows.heads) row.partial = true;
  EXPECT_FALSE(is_blocked());
}

TEST_F(DryRuns, ACircuitsRateIsNotSharedWithItsReplacement) {
  send({{0, 5, gbps(95)}});
  wait(1s);
  const std::vector<Circuit> before = committed();
  ASSERT_EQ(before.size(), 1);
  const DryRun result = foresee({.body = SetDrained{{.spine = before[0].spine}, true}}).value();
  EXPECT_EQ(result.dark.at(0).circuit, before[0]);
  EXPECT_GT(result.dark.at(0).rate, gbps(94));
  EXPECT_LT(result.dark.at(0).rate, gbps(96));
}

TEST_F(DryRuns, ACircuitIsListedWithTheTrafficThatItRelays) {
  for (const Circuit& hop : {circuit(4, 0, 1), circuit(5, 1, 5)})
    ASSERT_EQ(outcome_of(connect(hop)), Outcome::kDone);
  send({{0, 5, gbps(600)}});
  wait(300ms);
  EXPECT_GT(foresee({.body = connect(circuit(4, 0, 2), true)}).value().dark.at(0).rate, gbps(50));
}

TEST_F(DryRuns, InALullItGoesByTheLeadersPeaks) {
  load_two_circuits(gbps(10));
  send({{0, 5, gbps(260)}}, 300ms);
  wait(600ms);
  EXPECT_EQ(foresee({.body = connect(circuit(4, 0, 2))}).value().end, DryRun::End::kBlocked);
  EXPECT_EQ(outcome_of(connect(circuit(4, 0, 2))), Outcome::kCommitted);
}

TEST_F(DryRuns, ItEndsWhenItsTimeIsUp) {
  const Situation situation = end(begin(ShowSituation{})).situation.value();
  const auto result =
      dry_run(site_, situation, {.body = connect(circuit(4, 0, 2))}, nullptr, [] { return true; });
  EXPECT_EQ(result.value().end, DryRun::End::kTooLong);
}

TEST_F(DryRuns, ItCountsOnNoRealTorToRelay) {
  for (const Circuit& each : {circuit(4, 0, 5), circuit(5, 0, 1), circuit(5, 1, 5)})
    ASSERT_EQ(outcome_of(connect(each)), Outcome::kDone);
  send({{0, 5, gbps(200)}});
  wait(300ms);
  const Situation situation = end(begin(ShowSituation{})).situation.value();
  const OperatorRequest request{.body = connect(circuit(4, 0, 2), true)};
  Site site(site_.fabric, site_.layout);
  const Rate with_relays = dry_run(site, situation, request, steady_losses).value().dropping;
  site.real_tors = true;
  EXPECT_GT(dry_run(site, situation, request, steady_losses).value().dropping, with_relays);
}

// The parameters choose a process to kill, and a request.
class DryRunsBesideFaults : public DryRuns, public testing::WithParamInterface<std::tuple<int, int>> {};
INSTANTIATE_TEST_SUITE_P(Each, DryRunsBesideFaults,
                         testing::Combine(testing::Range(0, 4), testing::Range(0, 9)));

TEST_P(DryRunsBesideFaults, ItEndsAsTheRequestDoes) {
  load_two_circuits(gbps(400));
  simulator_.kill(std::array{spine(4), spine(3), host(1), host(2)}.at(std::get<0>(GetParam())));
  wait(4s);
  const auto bodies = std::to_array<decltype(OperatorRequest::body)>(
      {connect(circuit(4, 0, 5)), connect(circuit(4, 8, 12), true), connect(circuit(4, 8, 12)),
       connect(circuit(4, 0, 2)), SetDrained{{.spine = SpineId(2)}, true},
       SetDrained{{.spine = SpineId(4)}, true}, SetDrained{{.tor = TorId(5)}, true},
       SetDrained{{.tor = TorId(8)}, true}, SetDrained{{.tor = TorId(8)}, true, TorId(11)}});
  const OperatorRequest request{RequestId(901), bodies.at(std::get<1>(GetParam()))};
  const DryRun foreseen = foresee(request).value();
  const OperatorReply reply = end(start(OperatorCall(replicas_, request, 5s)));
  EXPECT_EQ(foreseen.end, reply.outcome == Outcome::kDone ? DryRun::End::kDone : DryRun::End::kBlocked)
      << foreseen.waits << reply.text;
}

Fabric rotorless_fabric() {
  Fabric fabric = two_of_each_kind();
  fabric.statics.spines = 4;
  fabric.rotors.spines = 0;
  return fabric;
}

class DryRunsWithoutRotors : public DryRuns {
 protected:
  DryRunsWithoutRotors() : DryRuns(rotorless_fabric()) {}
};

TEST_F(DryRunsWithoutRotors, AnIdleCircuitThatLeadsNowhereSavesNothing) {
  load_two_circuits(gbps(700));
  const DryRun result = foresee({.body = connect(circuit(4, 0, 2), true)}).value();
  EXPECT_NEAR(static_cast<double>(result.dropping.value), static_cast<double>(gbps(100).value), 1000);
}

Fabric fabric_of_three_rotors() {
  Fabric fabric = two_of_each_kind();
  fabric.statics.spines = 0;
  fabric.rotors.spines = 3;
  fabric.demand_aware.spines = 5;
  return fabric;
}

class DryRunsOnFullRotors : public DryRuns {
 protected:
  DryRunsOnFullRotors() : DryRuns(fabric_of_three_rotors()) {}
};

// The port serves ToR 4 and not ToR 6, which shares its host.
TEST_F(DryRunsOnFullRotors, ARotorPortsDrainThatItFindsHarmlessIsSo) {
  send({{14, 8, gbps(5)}, {6, -1, gbps(258)}});
  wait(2s);
  const OperatorRequest request{RequestId(901), SetDrained{{.spine = SpineId(1), .tor = TorId(10)}, true}};
  const DryRun foreseen = foresee(request).value();
  EXPECT_EQ(foreseen.end, DryRun::End::kDone);
  EXPECT_EQ(foreseen.dropping, Rate());
  EXPECT_EQ(end(start(OperatorCall(replicas_, request, 5s))).outcome, Outcome::kDone);
  expect_no_loss_once_noticed();
}

Fabric equipment_of_case(int seed) {
  Fabric fabric = two_of_each_kind();
  fabric.demand_aware.spines = 3;
  fabric.data_plane.relay_over_circuits = seed >= 40;
  fabric.demand_aware.duplex = seed % 2 == 1;
  if (seed % 4 >= 2) fabric.demand_aware.ports = 6;
  if (seed % 5 == 4) {
    fabric.statics.spines = fabric.rotors.spines = 0;
    fabric.packet.speed = gbps(150);
  }
  return fabric;
}

class DuplexDryRuns : public DryRuns {
 protected:
  DuplexDryRuns() : DryRuns(equipment_of_case(41)) {}
};

TEST_F(DuplexDryRuns, ItKnowsWhatIsStillLostOnceCircuitsRelay) {
  ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  const auto wiring = [](const std::vector<std::array<int, 3>>& links) {
    ApplySchedule apply{{.staged = true, .steps = {{}}}};
    for (const auto& [id, src, dst] : links)
      apply.schedule.steps[0].stage.changes.push_back({SpineId(id), TorId(src), TorId(dst)});
    return apply;
  };
  ASSERT_EQ(
      outcome_of(wiring({{4, 3, 8}, {4, 4, 13}, {4, 6, 11}, {4, 9, 14}, {5, 8, 13}, {5, 6, 11}, {6, 6, 11}})),
      Outcome::kDone);
  std::vector<Stream> streams{{11, 6, gbps(280)}};
  for (const int src : {2, 4, 6, 8, 13, 14, 15}) streams.push_back({src, (src + 11) % 16, gbps(80)});
  send(streams);
  wait(1s);
  const Bytes before = during(1s).dropped;
  const OperatorRequest request{.body = wiring({{5, 6, 15}, {6, 6, 15}})};
  const Bytes foreseen = foresee(request).value().dropping * 1s;
  ASSERT_EQ(outcome_of(request.body), Outcome::kDone);
  wait(1s);
  const Bytes lost = during(1s).dropped - before;
  EXPECT_LT(std::abs(foreseen.value - lost.value), lost.value / 10);
}

class RandomCase : public DryRuns {
 protected:
  explicit RandomCase(int seed)
      : DryRuns(equipment_of_case(seed)), random_(static_cast<std::uint64_t>(seed)) {
    for (const SpineId id : site_.fabric.spines(SpineKind::kPacket)) boot(node_of(id));
    wait(500ms);
    std::vector<Stream> streams;
    const int shift = static_cast<int>(random_.between(1, 15));
    for (int src = 0; src < 16; ++src) {
      if (random_.chance(0.4))
        streams.push_back({src, (src + shift) % 16, gbps(random_.chance(0.4) ? 280 : 80)});
    }
    send(streams);
    wait(700ms);
  }

  OperatorRequest draw_request() {
    const auto draw_spine = [&] { return SpineId(site_.fabric.spine_count() - 1 - random_.below(3)); };
    OperatorRequest request{.id = RequestId(901), .force = random_.chance(0.3)};
    if (random_.chance(0.4)) {
      Drain part{.spine = draw_spine()};
      if (!site_.cabling.plain()) part.device = site_.cabling.devices(*part.spine)[random_.below(6)];
      request.body = SetDrained{random_.chance(0.4) ? Drain{.tor = TorId(random_.below(16))} : part, true};
      return request;
    }
    ApplySchedule apply{{.staged = random_.chance(0.25), .steps = {{}}}};
    for (const SpineId id : site_.fabric.spines(SpineKind::kDemandAware)) {
      for (int src = 0; src < 8; src += 2) {
        if (random_.chance(0.7))
          apply.schedule.steps[0].stage.changes.push_back(
              {id, TorId(src), random_.chance(0.4) ? TorId(src + 9) : kNoTor});
      }
    }
    request.body = apply;
    return request;
  }

  Random random_;
};

class OverloadedCase final : public RandomCase {
 public:
  explicit OverloadedCase(int seed) : RandomCase(seed) {}
  void TestBody() override {}

  bool lets_go_a_kept_link() {
    if (random_.chance(0.5)) outcome_of(SetPaused{true});
    const OperatorRequest request = draw_request();
    const DryRun foreseen = foresee(request).value();
    end(start(OperatorCall(replicas_, request, 2500ms)));
    const std::vector<Circuit> kept = committed();
    return std::ranges::any_of(foreseen.dark,
                               [&](auto& each) { return std::ranges::count(kept, each.circuit) > 0; });
  }
};

// Expected to fail (bug 3047). These fabrics drop traffic already. Any change to the planner may mend one of
// them by chance, so the bug stands for as long as any shows it.
TEST(OverloadedDryRuns, TheyLetNoLinkGoThatTheLeaderKeeps) {
  const bool any_differs = std::ranges::any_of(std::array{291, 365, 537, 551, 267, 737}, [](int seed) {
    return OverloadedCase(seed).lets_go_a_kept_link();
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(any_differs), "any_differs");
}

class FullRelays : public RandomCase {
 protected:
  FullRelays() : RandomCase(365) {}
};

// Expected to fail (bug 3047). A new planner has yet to find which relays are full.
TEST_F(FullRelays, ANewLeaderKeepsTheRelayingLinkThatTheOldOneKept) {
  ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  ASSERT_EQ(outcome_of(ApplySchedule{{.steps = {{.stage = {{{SpineId(6), TorId(2), kNoTor}}}}}}}),
            Outcome::kCommitted);
  ASSERT_THAT(committed(), testing::Contains(circuit(6, 2, 14)));
  simulator_.restart(leader().first);
  wait(2s);
  const bool is_kept = std::ranges::count(committed(), circuit(6, 2, 14)) > 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

class RandomDryRuns : public RandomCase, public testing::WithParamInterface<int> {
 protected:
  RandomDryRuns() : RandomCase(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomDryRuns, testing::Range(0, 100));
INSTANTIATE_TEST_SUITE_P(OnceWrong, RandomDryRuns, testing::Values(137, 143, 361, 573, 781));

TEST_P(RandomDryRuns, TheRequestDoesJustThat) {
  if (random_.chance(0.5)) {
    ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  }
  const OperatorRequest request = draw_request();
  const Checked<DryRun> foreseen = foresee(request);
  const std::vector<Circuit> before = committed();
  const double usual_loss = static_cast<double>(during(500ms).dropped.value) / 500;
  const Fate fate_before = totals();
  const Time began = simulator_.now();
  const OperatorReply reply = end(start(OperatorCall(replicas_, request, 2500ms)));
  if (!foreseen) {
    EXPECT_EQ(reply.text, foreseen.error().message);
    return;
  }
  EXPECT_EQ(reply.outcome, foreseen->end == DryRun::End::kDone ? Outcome::kDone : Outcome::kCommitted);
  if (reply.outcome == Outcome::kDone) wait(DryRun::kAftermath);
  const double dropped =
      static_cast<double>(since(fate_before).dropped.value) - (usual_loss * in_ms(simulator_.now() - began));
  // These losses are a few percent of the traffic that was moved, so a small error in the room is a large one
  // in them.
  const auto [less, more] =
      std::minmax({static_cast<double>(foreseen->dropped.value), std::max(dropped, 0.0)});
  const double most = (3 * less) + (usual_loss * 1000);
  EXPECT_LE(more, most);

  std::set<Circuit> gone(before.begin(), before.end());
  for (const Circuit& stays : committed()) gone.erase(stays);
  std::set<Circuit> dark;
  for (const DarkCircuit& each : foreseen->dark) dark.insert(each.circuit);
  // A policy that runs may choose otherwise among equally good ways to replace a drained circuit.
  if (!leader().second.paused) return;
  EXPECT_EQ(dark, gone);
  if (std::holds_alternative<SetDrained>(request.body)) {
    const auto stays = [&](const Circuit& each) {
      return std::get<SetDrained>(request.body).part.covers(site_.cabling, each);
    };
    EXPECT_EQ(std::ssize(foreseen->blocked), std::ranges::count_if(committed(), stays));
    return;
  }
  const auto listed = [](const std::vector<BlockedChange>& blocked) {
    std::map<Change, std::string> reasons;
    for (const auto& [change, why] : blocked) reasons[change] = why.substr(why.rfind(',') + 1);
    return reasons;
  };
  EXPECT_EQ(listed(foreseen->blocked), listed(leader().second.blocked));
}

}  // namespace
}  // namespace heliostat::operating
