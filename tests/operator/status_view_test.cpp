#include <gmock/gmock.h>

#include "control/operator/views.h"
#include "support/driver.h"

namespace heliostat {
namespace {

class StatusViewTest : public testing::Test {
 protected:
  StatusViewTest() { ask_for_status(site_, replicas_, survey_); }

  // Replicas 0 and 1 are the members.
  void replica_says(std::uint32_t index, ControllerStatus status) {
    status.replica = ReplicaId(index);
    status.replicas = {{ReplicaId(0), true, true, true}, {ReplicaId(1), true, true, true}};
    survey_.receive(kStart, replicas_[index], OperatorReply{.status = std::move(status)}, out_);
  }
  void switch_says(SpineId spine, Epoch applied) {
    survey_.receive(kStart, node_of(spine), Record{.applied = applied}, out_);
  }
  // Every node answers, and the first `voters` replicas are the members.
  nlohmann::ordered_json status_with(std::uint32_t voters, std::uint64_t wanted) {
    for (const SpineId spine : site_.fabric.spines()) switch_says(spine, Epoch(1));
    for (const ReplicaId id : id_range<ReplicaId>(0, voters)) {
      ControllerStatus own{.replica = id, .leading = id.value == 0, .voters_wanted = wanted};
      for (const ReplicaId member : id_range<ReplicaId>(0, voters))
        own.replicas.push_back({member, true, true, true});
      own.settings = list_settings(site_.fabric);
      survey_.receive(kStart, node_of(id), OperatorReply{.status = own}, out_);
    }
    return status();
  }
  nlohmann::ordered_json status() { return status_json(site_, replicas_, survey_); }

 private:
  Site site_{tiny_fabric(), kTinyLayout};
  std::vector<NodeId> replicas_{node_of(ReplicaId(0)), node_of(ReplicaId(1)), node_of(ReplicaId(2))};
  Survey survey_;
  Outbox out_;
};

TEST_F(StatusViewTest, ASwitchSpeaksForItsOwnEpoch) {
  replica_says(0, {.leading = true, .switches = {{.spine = SpineId(2)}, {.spine = SpineId(3)}}});
  switch_says(SpineId(2), Epoch(7));
  EXPECT_EQ(status()["switches"][0]["applied_epoch"], 7);
  EXPECT_EQ(status()["switches"][1]["applied_epoch"], nullptr);
}

TEST_F(StatusViewTest, ALeaderIsNotBelievedIfAMemberIsInALaterTerm) {
  replica_says(0, {.term = Token(3), .leading = true, .epoch = Epoch(10)});
  replica_says(1, {.term = Token(4), .epoch = Epoch(12)});
  EXPECT_EQ(status()["leader"], nullptr);
  EXPECT_EQ(status()["accepting_schedules"], false);
  EXPECT_EQ(status()["term"], 4);
  EXPECT_EQ(status()["epoch"], nullptr);
}

TEST_F(StatusViewTest, TwoVotersOfFiveAreNotHealthy) {
  const auto view = status_with(2, 5);
  EXPECT_EQ(view["healthy"], false);
  EXPECT_THAT(view["troubles"].dump(), testing::HasSubstr("Only 2 voters of the 5"));
}

TEST_F(StatusViewTest, ThreeVotersOfFiveAreHealthyWithANote) {
  const auto view = status_with(3, 5);
  EXPECT_EQ(view["healthy"], true);
  EXPECT_THAT(view["notes"].dump(), testing::HasSubstr("Only 3 voters of the 5"));
}

TEST_F(StatusViewTest, ALoneVoterIsHealthyIfNoMoreAreWanted) {
  const auto view = status_with(1, 1);
  EXPECT_EQ(view["healthy"], true);
  EXPECT_EQ(view["notes"].dump(), "[]");
}

TEST_F(StatusViewTest, TheTermOfAReplicaThatIsNoMemberDeposesNobody) {
  replica_says(0, {.term = Token(3), .leading = true});
  replica_says(2, {.term = Token(9), .refusal = "not a voter"});
  EXPECT_EQ(status()["leader"], 0);
}

}  // namespace
}  // namespace heliostat
