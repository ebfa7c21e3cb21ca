#include <gmock/gmock.h>

#include "control/collector/collector.h"
#include "support/driver.h"

namespace heliostat {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr NodeId kAsker{Role::kClient, 0};

class HostSurveyTest : public testing::Test {
 protected:
  void report(HostId host) {
    collector_.deliver(node_of(host), Reports{.stamp = {Incarnation(1), ++sequence_},
                                              .rows = packed({{.src = site_.layout.first_tor(host)}})});
  }
  void ask(NodeId client = kAsker) { collector_.deliver(client, RecordRequest{.of_hosts = true}); }
  std::size_t questions_to(HostId host) {
    return take_sent<RecordRequest>(collector_.out, node_of(host)).size();
  }

  Site site_{tiny_fabric(), kTinyLayout};
  Driver collector_{make_collector(site_, {kStart, Incarnation(9)})};
  std::uint64_t sequence_ = 0;
};

TEST_F(HostSurveyTest, PassesOnTheRecordsOfTheHostsThatReportToIt) {
  report(HostId(1));
  ask();
  EXPECT_EQ(questions_to(HostId(0)), 0);
  EXPECT_EQ(questions_to(HostId(1)), 1);
  collector_.deliver(node_of(HostId(0)), Record{});
  collector_.deliver(node_of(HostId(1)), Record{.faults = {"its fan has stopped"}});
  const HostRecords found = take_sent<HostRecords>(collector_.out, kAsker).at(0);
  ASSERT_THAT(found.hosts, SizeIs(1));
  EXPECT_EQ(found.hosts[0].host, HostId(1));
  EXPECT_THAT(found.hosts[0].record.faults, SizeIs(1));
}

TEST_F(HostSurveyTest, DoesNotWaitLongForASilentHost) {
  report(HostId(0));
  report(HostId(1));
  ask();
  collector_.deliver(node_of(HostId(0)), Record{});
  EXPECT_THAT(take_sent<HostRecords>(collector_.out, kAsker), IsEmpty());
  collector_.wait(200ms);
  EXPECT_THAT(take_sent<HostRecords>(collector_.out, kAsker).at(0).hosts, SizeIs(1));
}

TEST_F(HostSurveyTest, ClientsThatAskAboutDifferentTimesTakeTurns) {
  constexpr NodeId kHistorian{Role::kClient, 1};
  report(HostId(0));
  collector_.deliver(kHistorian, RecordRequest{.of_hosts = true, .drops_ago = 90s});
  ask();
  for (const auto& [client, ago] : {std::pair{kHistorian, 90s}, {kAsker, 0s}}) {
    EXPECT_EQ(take_sent<RecordRequest>(collector_.out, node_of(HostId(0))).at(0).drops_ago, ago);
    collector_.deliver(node_of(HostId(0)), Record{});
    EXPECT_THAT(take_sent<HostRecords>(collector_.out, client == kAsker ? kHistorian : kAsker), IsEmpty());
    EXPECT_THAT(take_sent<HostRecords>(collector_.out, client), SizeIs(1));
    for (int period = 0; period < 11; ++period, collector_.wait(10ms)) report(HostId(0));
  }
}

TEST_F(HostSurveyTest, ManyClientsAddLittleToTheHostsLoad) {
  std::size_t questions = 0;
  for (std::uint32_t client = 0; client < 100; ++client, collector_.wait(10ms)) {
    report(HostId(0));
    ask({Role::kClient, client});
    questions += questions_to(HostId(0));
    collector_.deliver(node_of(HostId(0)), Record{});
  }
  collector_.wait(300ms);
  EXPECT_LE(questions, 11);
  for (std::uint32_t client = 0; client < 100; ++client)
    EXPECT_THAT(take_sent<HostRecords>(collector_.out, {Role::kClient, client}), SizeIs(1));
}

}  // namespace
}  // namespace heliostat
