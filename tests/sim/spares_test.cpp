// A voter that stays silent is replaced by a spare, so that the reboot of another stops nothing.
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;

Fabric with_quick_spares(std::size_t voters) {
  Fabric fabric = fabric_with(voters);
  fabric.consensus.replace_after = 2s;
  return fabric;
}

class Spares : public Operating {
 protected:
  explicit Spares(std::size_t voters = 3) : Operating(with_quick_spares(voters)) {
    std::vector<std::string> machines;
    machines.reserve(voters + 2);
    for (std::size_t id = 0; id < voters + 2; ++id) machines.push_back(std::to_string(id));
    place(machines);
  }
  // Restarts every replica with this cluster file.
  void place(const std::vector<std::string>& machines) {
    for (std::size_t id = 0; id < machines.size(); ++id) {
      impostors_[node_of(ReplicaId(id))] = [this, id, machines](Boot boot) {
        boot.replica_machines = [machines] { return machines; };
        return make_node(site_, node_of(ReplicaId(id)), boot);
      };
    }
    for (const NodeId id : replicas_) simulator_.kill(id);
    for (const NodeId id : replicas_) simulator_.restart(id);
    start_controllers(machines.size());
    wait(1s);
  }
  ControllerStatus leaders_status() {
    for (const NodeId id : replicas_) {
      if (simulator_.node(id) == nullptr) continue;
      ControllerStatus status = ask<OperatorReply>(id, OperatorRequest{.body = ShowStatus{}}).status.value();
      if (status.leading) return status;
    }
    throw std::runtime_error("no replica leads");
  }
  std::vector<int> voters() {
    std::vector<int> ids;
    for (const ReplicaId id : leaders_status().origin.voters.ids()) ids.push_back(id.value);
    return ids;
  }
  void take_down(const std::vector<int>& ids) {
    for (const int id : ids) simulator_.kill(replica(id));
    wait(3s);
  }
  void reboot(const std::map<int, DiskImage>& disks) {
    for (const auto& [id, disk] : disks) {
      simulator_.kill(replica(id));
      simulator_.cut_power(replica(id));
      simulator_.replace_disk(replica(id), disk);
    }
    wait(500ms);
    for (const int id : disks | std::views::keys) simulator_.restart(replica(id));
    wait(1s);
  }
  DiskImage disk(int id) { return simulator_.disk(replica(id)); }
  void expect_service_and(const std::vector<Circuit>& kept) {
    EXPECT_EQ(end(begin(ShowWiring{})).wiring.value().committed, kept);
    EXPECT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  }
};

TEST_F(Spares, OneOfThreeRebootsWithAnOldDiskWhileAnotherIsDown) {
  const DiskImage old = disk(1);
  take_down({0});
  EXPECT_THAT(voters(), ElementsAre(1, 2, 3));
  EXPECT_EQ(leaders_status().replaced, ReplicaSet::of(ReplicaId(0)));
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  reboot({{1, old}});
  expect_service_and({circuit(2, 0, 1)});
}

TEST_F(Spares, AnAddWhoseClientLeftIsDoneThoughASwapHasUndoneIt) {
  const OperatorRequest add{RequestId(9001), ChangeMembers{ReplicaId(3), true}};
  simulator_.kill(replica(3));
  start(OperatorCall(replicas_, add, kPatience));
  wait(500ms);
  simulator_.kill({Role::kClient, clients_});
  simulator_.restart(replica(3));
  wait(1s);
  ASSERT_THAT(voters(), ElementsAre(0, 1, 2, 3));
  take_down({3});
  ASSERT_THAT(voters(), ElementsAre(0, 1, 2, 4));
  EXPECT_EQ(end(start(OperatorCall(replicas_, add, kPatience))).outcome, Outcome::kDone);
}

TEST_F(Spares, ANewLeaderCountsTheSilenceThatItSawAsAFollower) {
  const int first = leaders_status().replica.value;
  const int silent = (first + 1) % 3;
  simulator_.kill(replica(silent));
  wait(1500ms);
  simulator_.kill(replica(first));
  simulator_.restart(replica(first));
  wait(1500ms);
  EXPECT_THAT(voters(), testing::Not(testing::Contains(silent)));
}

TEST_F(Spares, TheReplacedVoterAndAnOldDiskElectNobody) {
  const DiskImage old = disk(1);
  take_down({0});
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  for (const int id : {2, 3}) simulator_.kill(replica(id));
  simulator_.restart(replica(0));
  reboot({{1, old}});
  EXPECT_EQ(outcome_of(SetPaused{true}), Outcome::kRefused);
  for (const int id : {2, 3}) simulator_.restart(replica(id));
  wait(1s);
  expect_service_and({circuit(2, 0, 1)});
}

TEST_F(Spares, TheVoterThatReturnsIsTheNextSpare) {
  simulator_.kill(replica(4));
  for (int round = 0; round < 8; ++round) {
    const int victim = voters().front() == round % 4 ? voters().back() : voters().front();
    take_down({victim});
    ASSERT_THAT(voters(), testing::AllOf(testing::SizeIs(3), testing::Not(testing::Contains(victim))));
    simulator_.restart(replica(victim));
    wait(1s);
    EXPECT_TRUE(leaders_status().replaced.empty());
  }
  reboot({{0, disk(0)}, {1, disk(1)}, {2, disk(2)}, {3, disk(3)}});
  expect_service_and({});
}

TEST_F(Spares, AShortOutageChangesNothing) {
  simulator_.kill(replica(0));
  wait(1500ms);
  simulator_.restart(replica(0));
  wait(3s);
  EXPECT_THAT(voters(), ElementsAre(0, 1, 2));
}

TEST_F(Spares, OneThatIsOffIsPassedOver) {
  take_down({0, 3});
  EXPECT_THAT(voters(), ElementsAre(1, 2, 4));
}

TEST_F(Spares, WithNoneTheSilentVoterStillCounts) {
  take_down({0, 3, 4});
  simulator_.restart(replica(0));
  wait(500ms);
  simulator_.kill(replica(1));
  expect_service_and({});
}

TEST_F(Spares, NoMachineComesToHaveHalfOfTheVoters) {
  place({"a", "b", "c", "b", "c"});
  take_down({0});
  EXPECT_THAT(voters(), ElementsAre(0, 1, 2));
  simulator_.restart(replica(0));
  wait(500ms);
  take_down({2});
  EXPECT_THAT(voters(), ElementsAre(0, 1, 4));
}

TEST_F(Spares, ALeaderThatTheSwitchesDoNotAcceptTakesNone) {
  conditions_.side = {replicas_.begin(), replicas_.end()};
  conditions_.from_switches = true;
  take_down({0});
  EXPECT_THAT(voters(), ElementsAre(0, 1, 2));
}

class SparesOfFive : public Spares {
 protected:
  SparesOfFive() : Spares(5) {}
};

TEST_F(SparesOfFive, TwoRebootWithOldDisksWhileTwoAreDown) {
  const std::map<int, DiskImage> old{{2, disk(2)}, {3, disk(3)}};
  take_down({0, 1});
  EXPECT_THAT(voters(), ElementsAre(2, 3, 4, 5, 6));
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  reboot(old);
  expect_service_and({circuit(2, 0, 1)});
}

TEST_F(Spares, AVoterThatExitsSoonAfterEachStartIsReplaced) {
  for (int start = 0; start < 30; ++start) {
    simulator_.restart(replica(2));
    wait(80ms);
    simulator_.kill(replica(2));
    wait(20ms);
  }
  EXPECT_THAT(voters(), ElementsAre(0, 1, 3));
}

TEST_F(Spares, SoIsOneWhoseDiskHangs) {
  conditions_.hung_disks = {replica(2)};
  ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  wait(4s);
  EXPECT_THAT(voters(), ElementsAre(0, 1, 3));
}

TEST_F(Spares, AFormerVoterWhoseDiskHasHungSinceIsPassedOver) {
  take_down({2});
  simulator_.restart(replica(2));
  wait(1s);
  conditions_.hung_disks = {replica(2)};
  take_down({1});
  wait(2s);
  EXPECT_THAT(voters(), ElementsAre(0, 3, 4));
}

TEST_F(Spares, ALearnerThatIsDownKeepsNoneOut) {
  simulator_.kill(replica(3));
  ASSERT_EQ(outcome_of(ChangeMembers{ReplicaId(3), true}), Outcome::kCommitted);
  take_down({2});
  EXPECT_THAT(voters(), ElementsAre(0, 1, 4));
}

TEST_F(Spares, NorDoLeadersThatKeepRestarting) {
  simulator_.kill(replica(2));
  for (int turn = 0; turn < 6; ++turn) {
    wait(700ms);
    simulator_.kill(replica(turn % 2));
    simulator_.restart(replica(turn % 2));
  }
  wait(500ms);
  EXPECT_THAT(voters(), ElementsAre(0, 1, 3));
}

TEST_F(Spares, ACallLastsUntilOneComesAndStatusSaysThatNoneHas) {
  take_down({2, 3, 4});
  wait(1s);
  EXPECT_EQ(leaders_status().spares_called, ReplicaSet::first(5) - ReplicaSet::first(3));
  EXPECT_THAT(leaders_status().swap_waits, testing::HasSubstr("replica 2: none has started"));
  simulator_.restart(replica(4));
  wait(1s);
  EXPECT_TRUE(leaders_status().spares_called.empty());
  EXPECT_EQ(leaders_status().swap_waits, "");
}

TEST_F(Spares, OneWithOtherSettingsIsPassedOverAndNamed) {
  Fabric other = site_.fabric;
  other.demand_aware.duplex = true;
  const Site old_share(other, site_.layout);
  impostors_[replica(3)] = [&](const Boot& boot) { return make_node(old_share, replica(3), boot); };
  simulator_.restart(replica(3));
  take_down({2});
  EXPECT_THAT(voters(), ElementsAre(0, 1, 4));
  take_down({4});
  wait(2s);
  EXPECT_THAT(leaders_status().swap_waits, testing::HasSubstr("fabric.toml of replica 3"));
  impostors_.erase(replica(3));
  simulator_.restart(replica(3));
  wait(2s);
  EXPECT_THAT(voters(), ElementsAre(0, 1, 3));
}

TEST_F(Spares, OneWithTheSettingsOfTheLeadersNextStartIsTaken) {
  Fabric edited = site_.fabric;
  edited.consensus.snapshot_every_kib *= 2;
  const Site next(edited, site_.layout);
  for (const int id : {0, 1}) {
    impostors_[replica(id)] = [&, make = impostors_[replica(id)]](Boot boot) {
      boot.settings_in_file = [checksum = checksum_of_fixed(edited)] { return checksum; };
      return make(boot);
    };
  }
  impostors_[replica(3)] = [&](const Boot& boot) { return make_node(next, replica(3), boot); };
  for (const int id : {0, 1, 3}) simulator_.restart(replica(id));
  take_down({2, 4});
  EXPECT_THAT(voters(), ElementsAre(0, 1, 3));
  simulator_.kill(replica(3));
}

}  // namespace
}  // namespace heliostat::operating
