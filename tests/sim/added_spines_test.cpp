// A growth that adds demand-aware spines, and with them switches whose word counts toward a leader.
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Spines 2 and 3 are the first demand-aware ones, and a growth adds 4 to 7.
class AddedSpines : public Operating {
 protected:
  AddedSpines() {
    for (const SpineId id : site_.fabric.spines()) first_switches_.push_back(node_of(id));
    for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) others_.push_back({Role::kCollector, id});
    for (const HostId host : site_.layout.all_hosts()) others_.push_back(node_of(host));
  }
  void TearDown() override {
    for (const NodeId id : with_new_files_) simulator_.kill(id);
  }

  static ApplyFabric with_spines(std::size_t spines) { return {list_settings(fabric_with(3, spines))}; }

  // Processes of different sizes do not connect.
  void restart_with_new_files(const std::vector<NodeId>& nodes) {
    for (const NodeId id : nodes) {
      with_new_files_.insert(id);
      impostors_[id] = [=, this](const Boot& boot) { return make_node(grown_, id, boot); };
      if (std::ranges::count(added_switches_, id) > 0) {
        boot(id);
      } else {
        simulator_.kill(id);
        simulator_.restart(id);
      }
    }
    conditions_.cut.clear();
    for (const auto& group : {replicas_, first_switches_, others_}) {
      for (const NodeId old : group) {
        if (with_new_files_.contains(old)) continue;
        for (const NodeId id : with_new_files_) conditions_.cut.insert({{old, id}, {id, old}});
      }
    }
  }
  void restart_all_with_new_files() {
    for (const auto& group : {replicas_, first_switches_, others_, added_switches_})
      restart_with_new_files(group);
    wait(3s);
  }
  OperatorReply pin_by(const std::vector<NodeId>& replicas, Circuit pin) {
    return end(start(OperatorCall(replicas, {RequestId(clients_ + 1), SetPins{{pin}}}, kPatience)));
  }

  Site grown_{fabric_with(3, 6), site_.layout};
  std::vector<NodeId> first_switches_;
  std::vector<NodeId> added_switches_{spine(4), spine(5), spine(6), spine(7)};
  std::vector<NodeId> others_;
  std::set<NodeId> with_new_files_;
};

TEST_F(AddedSpines, PinsStayLitAndTheNewSwitchesServeWithoutTheFirst) {
  ASSERT_EQ(outcome_of(SetPins{{circuit(2, 0, 1)}}), Outcome::kDone);
  ASSERT_EQ(outcome_of(with_spines(6)), Outcome::kDone);
  restart_all_with_new_files();
  EXPECT_THAT(lit(2), testing::Contains(circuit(2, 0, 1)));
  for (const int id : {2, 3}) simulator_.kill(spine(id));
  EXPECT_EQ(outcome_of(SetPins{{circuit(7, 2, 3)}}), Outcome::kDone);
  EXPECT_THAT(end(begin(ShowWiring{})).wiring.value().pins, ElementsAre(circuit(2, 0, 1), circuit(7, 2, 3)));
}

TEST_F(AddedSpines, AJobStaysOnItsSpineThoughTheNewOnesServeFirst) {
  ASSERT_EQ(outcome_of(Reserve{"job", {{TorId(6), TorId(7), gbps(50)}}, 0, 1h}), Outcome::kDone);
  const auto placed = [&] { return end(begin(ShowReservations{})).reservations.at(0).placed; };
  const std::vector<Circuit> before = placed();
  ASSERT_EQ(outcome_of(with_spines(6)), Outcome::kDone);
  restart_with_new_files(added_switches_);
  wait(site_.fabric.control.lease);
  for (const auto& group : {replicas_, first_switches_, others_}) restart_with_new_files(group);
  wait(3s);
  EXPECT_EQ(placed(), before);
  EXPECT_THAT(lit(before.at(0).spine.value), testing::Contains(before.at(0)));
}

TEST_F(AddedSpines, AnEarlierBackupRestores) {
  ASSERT_EQ(outcome_of(SetPins{{circuit(2, 0, 1)}}), Outcome::kDone);
  const Restore restore{end(begin(TakeBackup{})).backup, true};
  ASSERT_EQ(outcome_of(with_spines(6)), Outcome::kDone);
  restart_all_with_new_files();
  ASSERT_EQ(outcome_of(SetPins{{circuit(7, 2, 3)}}), Outcome::kDone);
  ASSERT_EQ(outcome_of(restore), Outcome::kDone);
  EXPECT_THAT(end(begin(ShowWiring{})).wiring.value().pins, ElementsAre(circuit(2, 0, 1)));
}

TEST_F(AddedSpines, ReplicasTakeNoRequestWithSpinesThatTheLogIsNotReadyFor) {
  ASSERT_EQ(outcome_of(with_spines(5)), Outcome::kDone);
  restart_all_with_new_files();
  const OperatorReply reply = end(begin(SetPaused{true}));
  EXPECT_EQ(reply.outcome, Outcome::kRefused);
  EXPECT_THAT(reply.text, HasSubstr("and 2 demand-aware spines, but the fabric has"));
}

TEST_F(AddedSpines, AResumeBesideOnlyTheNewSwitchesCannotServeWhileTheOldMajorityDoes) {
  ASSERT_EQ(outcome_of(with_spines(6)), Outcome::kDone);
  wait(1s);
  restart_with_new_files({replica(2)});
  restart_with_new_files(added_switches_);
  wait(2s);
  const OperatorRequest force{.body = ForceResume{{ReplicaId(0), ReplicaId(1)}}};
  ASSERT_EQ(ask<OperatorReply>(replica(2), force).outcome, Outcome::kDone);
  wait(2s);
  const OperatorReply reply = pin_by({replica(2)}, circuit(7, 2, 3));
  EXPECT_EQ(reply.outcome, Outcome::kRefused);
  EXPECT_THAT(reply.text, HasSubstr("more than half of those before it"));
  EXPECT_EQ(pin_by({replica(0), replica(1)}, circuit(2, 0, 1)).outcome, Outcome::kDone);
}

TEST_F(AddedSpines, HalfOfTheFirstSwitchesLetNoNewOneIn) {
  ASSERT_EQ(outcome_of(with_spines(6)), Outcome::kDone);
  for (const auto& group : {replicas_, {spine(0), spine(1), spine(2)}, others_, added_switches_})
    restart_with_new_files(group);
  wait(3s);
  EXPECT_EQ(outcome_of(SetPaused{true}), Outcome::kRefused);
  restart_with_new_files({spine(3)});
  wait(2s);
  EXPECT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
}

TEST_F(AddedSpines, NoneCanBeAddedWhileHalfAreDrainedAndNoneTakenAway) {
  EXPECT_THAT(end(begin(with_spines(1))).text, HasSubstr("cannot shrink"));
  ASSERT_EQ(outcome_of(SetDrained{{.spine = SpineId(3)}, true}), Outcome::kDone);
  const OperatorReply reply = end(begin(with_spines(6)));
  EXPECT_EQ(reply.outcome, Outcome::kInvalid);
  EXPECT_THAT(reply.text, HasSubstr("1 of the 2 demand-aware spines are drained"));
}

}  // namespace
}  // namespace heliostat::operating
