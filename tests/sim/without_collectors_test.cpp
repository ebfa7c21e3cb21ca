// Hosts that have no collector get no orders, though their reports may still reach the leader.
#include <gtest/gtest-spi.h>

#include "control/dry_run/dry_run_view.h"
#include "emulation/link_model/steady_losses.h"
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::HasSubstr;
using testing::Not;

Fabric on_rotors(std::size_t rotors) {
  Fabric fabric = fabric_with(3, 4);
  fabric.tors = 16;
  fabric.statics.spines = 0;
  fabric.rotors.spines = rotors;
  return fabric;
}

class WithoutCollectors : public Carrying {
 protected:
  static inline const SetDrained kFirstRotor{{.spine = SpineId(0)}, true};

  explicit WithoutCollectors(std::size_t rotors = 2) : Carrying(on_rotors(rotors)) {}

  void kill_collectors() {
    for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) simulator_.kill({Role::kCollector, id});
    wait(500ms);
  }
  void restart_collectors() {
    for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) simulator_.restart({Role::kCollector, id});
  }
  void restart_replicas() {
    for (const NodeId id : replicas_) simulator_.restart(id);
    wait(3s);
  }
  DrainView drain() { return leader().second.drains.at(0); }
  DryAnswer foresee(const OperatorRequest& request) {
    return answer_dry_run(site_, end(begin(ShowSituation{})), request, steady_losses);
  }
};

TEST_F(WithoutCollectors, ADrainedTorIsSafeOnlyWhileItReceivesNothing) {
  ASSERT_EQ(outcome_of(SetDrained{{.tor = TorId(7)}, true}), Outcome::kDone);
  kill_collectors();
  EXPECT_TRUE(drain().safe());
  send({{0, -1, gbps(35)}});
  wait(1s);
  EXPECT_FALSE(drain().safe());
}

TEST_F(WithoutCollectors, ADrainedRotorIsNotSafeOnceItIsUsedAgain) {
  ASSERT_EQ(outcome_of(kFirstRotor), Outcome::kDone);
  kill_collectors();
  EXPECT_TRUE(drain().safe());
  simulator_.kill(spine(1));
  send({{0, -1, gbps(35)}});
  wait(1s);
  ASSERT_GT(during(500ms).by_rotor, Bytes());
  EXPECT_FALSE(drain().safe());
}

// Expected to fail (bug 3300).
TEST_F(WithoutCollectors, NorIsItSafeToALeaderThatHearsNoHost) {
  ASSERT_EQ(outcome_of(kFirstRotor), Outcome::kDone);
  kill_collectors();
  restart_replicas();
  simulator_.kill(spine(1));
  send({{0, -1, gbps(35)}});
  wait(1s);
  ASSERT_GT(during(500ms).by_rotor, Bytes());
  const bool safe = drain().safe();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(safe), "safe");
}

TEST_F(WithoutCollectors, ADrainWaitsForOneAsItsDryRunSays) {
  kill_collectors();
  const DryRun result = foresee({.body = kFirstRotor}).result.value();
  EXPECT_EQ(result.end, DryRun::End::kBlocked);
  EXPECT_THAT(result.waits, HasSubstr("collector"));
  begin(kFirstRotor);
  wait(2s);
  EXPECT_EQ(drain().waits, result.waits);
  restart_collectors();
  wait(2s);
  EXPECT_TRUE(drain().safe());
}

TEST_F(WithoutCollectors, AScheduleNeedsNoneAsItsDryRunSays) {
  kill_collectors();
  EXPECT_EQ(foresee({.body = connect(circuit(2, 0, 5))}).result.value().end, DryRun::End::kDone);
  EXPECT_EQ(outcome_of(connect(circuit(2, 0, 5))), Outcome::kDone);
}

TEST_F(WithoutCollectors, ADryRunTakesNoUnheardTrafficForNone) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 5))), Outcome::kDone);
  send({{0, 5, gbps(250)}});
  kill_collectors();
  restart_replicas();
  const OperatorRequest request{.body = SetDrained{{.spine = SpineId(2)}, true}, .force = true};
  const DryAnswer answer = foresee(request);
  EXPECT_THAT(dry_run_text(answer.result.value()), Not(HasSubstr("No traffic would be dropped")));
  EXPECT_TRUE(answer.json()["dropping_gbps"].is_null());
  EXPECT_TRUE(answer.json()["dark"].at(0)["gbps"].is_null());
  EXPECT_EQ(answer.json()["unheard_hosts"].size(), 4);
  restart_collectors();
  wait(2s);
  EXPECT_GT(foresee(request).json()["dropping_gbps"], 0);
}

// ToR 0 needs all three rotors, which only a trial shows.
class TrialOfARotor : public WithoutCollectors {
 protected:
  TrialOfARotor() : WithoutCollectors(3) {
    send({{0, -1, gbps(260)}});
    wait(2s);
    EXPECT_EQ(during(500ms).dropped, Bytes());
  }

  // Returns once the hosts follow the trial, and before the leader has heard of a drop.
  void begin_trial() {
    const NodeId leading = leader().first;
    begin(kFirstRotor);
    wait(20ms);
    const auto on_trial = [&] {
      const OperatorReply reply = ask<OperatorReply>(leading, OperatorRequest{.body = ShowStatus{}});
      return reply.status.value().drains.at(0).waits.ends_with("drops without it");
    };
    for (const Time limit = simulator_.now() + 5s; !on_trial();) ASSERT_LT(simulator_.now(), limit);
  }

  void expect_waiting_with_no_loss() {
    EXPECT_EQ(during(1s).dropped.value, 0);
    EXPECT_THAT(drain().waits, HasSubstr("no other room"));
  }
};

TEST_F(TrialOfARotor, DoesNotPassWithoutCollectors) {
  kill_collectors();
  EXPECT_EQ(foresee({.body = kFirstRotor}).result.value().end, DryRun::End::kBlocked);
  begin(kFirstRotor);
  wait(7s);
  restart_collectors();
  wait(2s);
  expect_waiting_with_no_loss();
}

TEST_F(TrialOfARotor, DoesNotPassWhileTheSenderAloneHasNoCollector) {
  for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) cut(host(0), {Role::kCollector, id});
  begin(kFirstRotor);
  wait(7s);
  conditions_.cut.clear();
  wait(2s);
  expect_waiting_with_no_loss();
}

TEST_F(TrialOfARotor, EndsWithoutAMajority) {
  const NodeId leading = leader().first;
  begin_trial();
  for (const NodeId id : replicas_) {
    if (id != leading) simulator_.kill(id);
  }
  wait(1s);
  EXPECT_EQ(during(7s).dropped.value, 0);
  restart_replicas();
  wait(2s);
  expect_waiting_with_no_loss();
}

TEST_F(TrialOfARotor, EndsWhenEveryReplicaFreezes) {
  begin_trial();
  for (const NodeId id : replicas_) simulator_.pause(id);
  wait(1s);
  EXPECT_EQ(during(2s).dropped.value, 0);
}

TEST_F(TrialOfARotor, EndsWithoutCollectorsAndIsNotTakenForPassed) {
  begin_trial();
  kill_collectors();
  wait(1s);
  EXPECT_EQ(during(7s).dropped.value, 0);
  restart_collectors();
  wait(2s);
  expect_waiting_with_no_loss();
}

TEST_F(WithoutCollectors, AHarmlessTrialThatHasLapsedIsMadeAgain) {
  send({{0, -1, gbps(50)}});
  wait(2s);
  begin(kFirstRotor);
  wait(300ms);
  ASSERT_THAT(drain().waits, HasSubstr("watching"));
  kill_collectors();
  wait(1s);
  restart_collectors();
  wait(7s);
  EXPECT_EQ(drain().waits, "");
}

}  // namespace
}  // namespace heliostat::operating
