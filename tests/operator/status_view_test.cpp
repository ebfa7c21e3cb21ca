#include <gmock/gmock.h>

#include "control/operator/path_view.h"
#include "control/operator/views.h"
#include "protocol/recent_ledger.h"
#include "support/driver.h"

namespace heliostat {
namespace {

class StatusViewTest : public testing::Test {
 protected:
  // Replicas 0 and 1 are the members.
  void replica_says(std::uint32_t index, ControllerStatus status) {
    status.replica = ReplicaId(index);
    if (status.replicas.empty())
      status.replicas = {{ReplicaId(0), true, true, true}, {ReplicaId(1), true, true, true}};
    survey_.receive(kStart, node_of(ReplicaId(index)), OperatorReply{.status = std::move(status)}, out_);
  }
  void switch_says(SpineId spine, Epoch applied) {
    survey_.receive(kStart, node_of(spine), Record{.applied = applied}, out_);
  }
  void says(NodeId node, const Record& record) { survey_.receive(kStart, node, record, out_); }
  // Every other node answers, and the first `voters` replicas are the members.
  nlohmann::ordered_json status_with(std::uint32_t voters, std::uint64_t wanted) {
    for (const NodeId node : switches_and_hosts(site_)) says(node, {.host = HostRecord{}});
    for (const ReplicaId id : id_range<ReplicaId>(0, voters)) {
      ControllerStatus own{.replica = id, .leading = id.value == 0, .voters_wanted = wanted};
      for (const ReplicaId member : id_range<ReplicaId>(0, voters))
        own.replicas.push_back({member, true, true, true});
      own.settings = list_settings(site_.fabric);
      survey_.receive(kStart, node_of(id), OperatorReply{.status = own}, out_);
    }
    return status();
  }
  nlohmann::ordered_json status() { return status_json(site_, nodes_, survey_); }

 private:
  Site site_{tiny_fabric(), kTinyLayout};
  std::vector<NodeId> nodes_ = [this] {
    std::vector<NodeId> all = switches_and_hosts(site_);
    std::ranges::copy(first_replicas(3), std::back_inserter(all));
    return all;
  }();
  Survey survey_ = status_survey(nodes_);
  Outbox out_;
};

TEST_F(StatusViewTest, ASwitchSpeaksForItsOwnEpoch) {
  replica_says(0, {.leading = true, .switches = {{.spine = SpineId(2)}, {.spine = SpineId(3)}}});
  switch_says(SpineId(2), Epoch(7));
  EXPECT_EQ(status()["switches"][0]["applied_epoch"], 7);
  EXPECT_EQ(status()["switches"][1]["applied_epoch"], nullptr);
}

TEST_F(StatusViewTest, ADrainExcusesAMissingPartOnlyOnceItIsDone) {
  replica_says(0,
               {.leading = true, .drains = {{{.spine = SpineId(2)}}, {{.spine = SpineId(3)}, "circuits"}}});
  const std::string missing = status()["missing"].dump();
  EXPECT_THAT(missing, testing::HasSubstr("switch:3"));
  EXPECT_THAT(missing, testing::Not(testing::HasSubstr("switch:2")));
}

TEST_F(StatusViewTest, ABlockedChangeIsATrouble) {
  replica_says(
      0, {.leading = true, .changes_blocked = 40, .blocked = {{{SpineId(2), TorId(0), kNoTor}, "no room"}}});
  EXPECT_THAT(status()["trouble_kinds"].dump(), testing::HasSubstr("blocked"));
  EXPECT_THAT(
      status()["troubles"].dump(),
      testing::HasSubstr(
          "40 changes of a schedule or pin blocked, such as disconnecting ToR 0 on spine 2: no room"));
}

TEST_F(StatusViewTest, ALeaderIsNotBelievedIfAMemberIsInALaterTerm) {
  replica_says(0, {.term = Token(3), .leading = true, .epoch = Epoch(10)});
  replica_says(1, {.term = Token(4), .epoch = Epoch(12)});
  EXPECT_EQ(status()["leader"], nullptr);
  EXPECT_EQ(status()["accepting_schedules"], false);
  EXPECT_EQ(status()["term"], 4);
  EXPECT_EQ(status()["epoch"], nullptr);
}

// Bug 615.
TEST_F(StatusViewTest, ALeaderIsBelievedOnlyIfThoseWhoAreSilentCouldNotHaveElectedAnother) {
  ControllerStatus woken{.term = Token(3), .leading = true, .epoch = Epoch(10)};
  for (const ReplicaId id : id_range<ReplicaId>(0, 3)) woken.replicas.push_back({id, true, true, true});
  replica_says(0, woken);
  EXPECT_EQ(status()["leader"], nullptr);
  EXPECT_EQ(status()["epoch"], nullptr);
  EXPECT_EQ(status()["accepting_schedules"], false);
  EXPECT_THAT(status()["refusal"].dump(), testing::HasSubstr("replica 0 says that it leads"));
  replica_says(1, {.term = Token(3)});
  EXPECT_EQ(status()["leader"], 0);
}

// Bug 610.
TEST_F(StatusViewTest, AReplicaThatHasJustRebootedIsCatchingUpThoughTheLeaderLastHeardItTrusted) {
  replica_says(0, {.leading = true});
  replica_says(1, {.replicas = {{.id = ReplicaId(1), .voter = true, .trusted = false, .heard = true}}});
  EXPECT_EQ(status()["replicas"][1]["state"], "catching up");
  EXPECT_THAT(status()["trouble_kinds"].dump(), testing::HasSubstr("out_of_step"));
}

TEST_F(StatusViewTest, ASwitchThatHasJustRestartedDoesNotServeThoughTheLeaderLastHeardThatItDid) {
  replica_says(
      0, {.leading = true,
          .switches = {{.spine = SpineId(2), .serving = true}, {.spine = SpineId(3), .serving = true}}});
  says(node_of(SpineId(2)), {.ready = false});
  says(node_of(SpineId(3)), {.ready = true});
  EXPECT_EQ(status()["switches"][0]["serving"], false);
  EXPECT_EQ(status()["switches"][1]["serving"], true);
}

// What is said of the paths if the hosts with a record answer, and so do all switches.
nlohmann::ordered_json paths_of(const Site& site, const std::map<HostId, HostRecord>& hosts) {
  Survey survey = status_survey(switches_and_hosts(site));
  Outbox out;
  for (const SpineId spine : site.switches()) survey.receive(kStart, node_of(spine), Record{}, out);
  for (const auto& [host, record] : hosts) survey.receive(kStart, node_of(host), Record{.host = record}, out);
  return paths_json(site, survey);
}

TEST(PathView, CountsThePairsThatSingleLinksCutOff) {
  const Site site(tiny_fabric(), kTinyLayout);
  const auto unreachable = [&](std::vector<SpineId> lost) {
    return paths_of(
        site, {{HostId(0), {}}, {HostId(1), {.unusable_spines = std::move(lost)}}})["unreachable_pairs"];
  };
  EXPECT_EQ(unreachable({SpineId(0)}), 0);
  EXPECT_EQ(unreachable({SpineId(0), SpineId(1)}), (8 * 7) - (4 * 3));
}

TEST(PathView, RealToRsForwardWithoutTheirAgents) {
  Fabric fabric = tiny_fabric();
  fabric.rotors.spines = 0;
  const Site site(fabric, {.tors = 8, .hosts = 8, .first_switch = 1});
  EXPECT_EQ(paths_of(site, {{HostId(0), {}}, {HostId(3), {}}, {HostId(5), {}}})["unreachable_pairs"], 0);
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

TEST_F(StatusViewTest, ASpineThatAnswersButThatNoHostCanUseIsCutOff) {
  for (const HostId host : kTinyLayout.all_hosts())
    says(node_of(host), {.host = HostRecord{.unusable_spines = {SpineId(0), SpineId(1)}}});
  const auto view = status_with(1, 1);
  EXPECT_EQ(view["trouble_kinds"].dump(), R"(["no_path","cut_off"])");
  EXPECT_EQ(view["cut_off"][1], "switch:1 from 2 of 2 ToR hosts");
}

TEST_F(StatusViewTest, AHostThatAloneReachesNoSpineIsTheOneCutOff) {
  says(node_of(HostId(1)),
       {.host = HostRecord{.unusable_spines = {SpineId(0), SpineId(1), SpineId(2), SpineId(3)}}});
  EXPECT_EQ(status_with(1, 1)["cut_off"].dump(), R"j(["tor:1 (ToRs 4-7) from every spine"])j");
}

TEST_F(StatusViewTest, AFaultOfADeviceIsATrouble) {
  says(node_of(SpineId(2)), {.faults = {"its device does not answer"}});
  EXPECT_EQ(status_with(1, 1)["troubles"].dump(), R"(["switch:2: its device does not answer"])");
}

TEST_F(StatusViewTest, AStalledDiskIsATroubleThoughItsReplicaFollows) {
  replica_says(1, {.disk_stalled = true});
  EXPECT_THAT(status_with(3, 3)["troubles"].dump(), testing::HasSubstr("The disk of controller:1"));
}

TEST_F(StatusViewTest, DropsAreAShareOfWhatWasDeliveredOrDroppedInTheWindow) {
  Ledger ledger;
  RecentLedger recent;
  ledger.accepted += mib(1000);
  ledger.dropped[DropCause::kNoRoute] += mib(500);
  for (Duration time{}; time <= RecentLedger::kWindow; time += 500ms) recent.note(kStart + time, ledger);
  ledger.delivered[Path::kStatic] += mib(150);
  ledger.dropped[DropCause::kBufferOverflow] += mib(50);
  says(node_of(HostId(0)), {.recent = recent.growth(ledger)});
  const auto view = status_with(1, 1);
  EXPECT_EQ(view["drops"].dump(), R"({"share":0.25,"main_cause":"buffer_overflow","gbps":0.0,"racks":[]})");
  EXPECT_EQ(view["healthy"], false);
}

TEST_F(StatusViewTest, TheTermOfAReplicaThatIsNoMemberDeposesNobody) {
  replica_says(0, {.term = Token(3), .leading = true});
  replica_says(2, {.term = Token(9), .refusal = "not a voter"});
  EXPECT_EQ(status()["leader"], 0);
}

}  // namespace
}  // namespace heliostat
