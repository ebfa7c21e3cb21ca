#include "live/live_fixture.h"
#include "runtime/net/mesh.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class TransportTest : public NetworkTest, public testing::WithParamInterface<bool> {
 protected:
  TransportTest() { cluster_.local_sockets = GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(Sockets, TransportTest, testing::Bool(),
                         [](const auto& local) { return local.param ? "Unix" : "Tcp"; });

OperatorReply reply_of_size(std::size_t bytes) { return {.text = std::string(bytes, 'x')}; }

TEST_P(TransportTest, CarriesMessagesBothWaysInOrderAndNamesTheSender) {
  Endpoint& spine = start(kSwitch);
  Endpoint& host = start(kHost);
  for (const std::uint64_t number : first_numbers(5000))
    host.transport->send(kSwitch, numbered<Uplink>(number));
  ASSERT_TRUE(eventually([&] { return spine.heard.size() == 5000; }));
  EXPECT_EQ(spine.numbers_from<Uplink>(kHost), first_numbers(5000));

  spine.transport->send(kHost, numbered<Downlink>(7));
  ASSERT_TRUE(eventually([&] { return !host.heard.empty(); }));
  EXPECT_THAT(host.numbers_from<Downlink>(kSwitch), ElementsAre(7));
  EXPECT_EQ(host.counters().connections, 1);
}

TEST_P(TransportTest, ReachesAPeerByName) {
  other_cluster_ = cluster_;
  for (Member& member : other_cluster_.members) member.address.host = "localhost";
  Endpoint& spine = start(kSwitch, other_cluster_);
  start(kHost, other_cluster_).transport->send(kSwitch, numbered<Uplink>(3));
  ASSERT_TRUE(eventually([&] { return !spine.heard.empty(); }));
  EXPECT_THAT(spine.numbers_from<Uplink>(kHost), ElementsAre(3));
}

TEST_P(TransportTest, WritesOnceForAllMessagesOfATurn) {
  Endpoint& spine = start(kSwitch);
  Endpoint& host = start(kHost);
  connect(host, spine);
  const NetCounters before = host.counters();
  for (const std::uint64_t number : first_numbers(300))
    host.transport->send(kSwitch, numbered<Uplink>(number));
  ASSERT_TRUE(eventually([&] { return spine.heard.size() == 300; }));
  EXPECT_EQ(host.counters().writes, before.writes + 1);
  EXPECT_EQ(host.counters().frames_out, before.frames_out + 300);
  EXPECT_GT(host.counters().packets.out, before.packets.out);
}

TEST_P(TransportTest, GivesEachClientConnectionItsOwnId) {
  Endpoint& collector = start(kCollector);
  Endpoint& first = start(kClient);
  Endpoint& second = start(kClient);
  first.transport->send(kCollector, RecordRequest{.next_event = 1});
  second.transport->send(kCollector, RecordRequest{.next_event = 2});
  ASSERT_TRUE(eventually([&] { return collector.heard.size() == 2; }));
  for (const auto& [client, request] : collector.heard) {
    EXPECT_EQ(client.role, Role::kClient);
    collector.transport->send(client, Record{.first_event = std::get<RecordRequest>(request).next_event});
  }
  ASSERT_TRUE(eventually([&] { return !first.heard.empty() && !second.heard.empty(); }));
  EXPECT_EQ(std::get<Record>(first.heard[0].message).first_event, 1);
  EXPECT_EQ(std::get<Record>(second.heard[0].message).first_event, 2);

  kill(first);
  ASSERT_TRUE(eventually([&] { return collector.lost.size() == 1; }));
  EXPECT_EQ(collector.counters().connections, 1);
}

TEST_P(TransportTest, AClientThatWritesAfterAHangUpStillHearsTheLastAnswer) {
  Endpoint& collector = start(kCollector);
  Endpoint& client = start(kClient);
  client.transport->send(kCollector, RecordRequest{});
  ASSERT_TRUE(eventually([&] { return !collector.heard.empty(); }));
  client.paused = true;
  const std::uint64_t writes = collector.counters().writes;
  collector.transport->send(collector.heard[0].peer, Record{.first_event = 7});
  ASSERT_TRUE(eventually([&] { return collector.counters().writes > writes; }));
  kill(collector);

  ASSERT_TRUE(eventually([&] {
    client.transport->send(kCollector, RecordRequest{});
    client.transport->flush(clock_now());
    client.transport->serve_bulk(BulkShare::kAll);
    return !client.lost.empty();
  }));
  ASSERT_EQ(client.heard.size(), 1);
  EXPECT_EQ(std::get<Record>(client.heard[0].message).first_event, 7);
}

TEST_P(TransportTest, HintsAtADeathAndReachesTheNextBoot) {
  Endpoint& host = start(kHost);
  Endpoint& spine = start(kSwitch);
  connect(host, spine);
  kill(spine);
  ASSERT_TRUE(eventually([&] { return !host.lost.empty(); }));
  EXPECT_THAT(host.lost, ElementsAre(kSwitch));

  host.transport->send(kSwitch, numbered<Uplink>(1));
  ASSERT_TRUE(eventually([&] { return host.lost.size() == 2; }));
  EXPECT_THAT(host.transport->trouble(kSwitch), HasSubstr("refused"));

  Endpoint& reborn = start(kSwitch);
  host.transport->send(kSwitch, numbered<Uplink>(2));
  ASSERT_TRUE(eventually([&] { return !reborn.heard.empty(); }));
  EXPECT_THAT(reborn.numbers_from<Uplink>(kHost), ElementsAre(2));
}

TEST_P(TransportTest, ANewConnectionReplacesOneWhoseOwnerFellSilent) {
  Endpoint& spine = start(kSwitch);
  Endpoint& old_boot = start(kHost);
  connect(old_boot, spine);
  old_boot.paused = true;
  other_cluster_ = cluster_;
  other_cluster_.listen = "127.0.0.2";
  start(kHost, other_cluster_).transport->send(kSwitch, numbered<Uplink>(9));
  ASSERT_TRUE(eventually([&] { return !spine.heard.empty(); }));
  EXPECT_THAT(spine.lost, ElementsAre(kHost));
  EXPECT_EQ(spine.counters().connections, 1);
}

TEST_P(TransportTest, ReplicasConnectBeforeEitherHasAnythingToSay) {
  const NodeId low{Role::kController, 0};
  const NodeId high{Role::kController, 1};
  Endpoint& dialler = start(high);
  Endpoint& listener = start(low);
  ASSERT_TRUE(eventually([&] {
    listener.transport->send(high, RecordRequest{});
    return !dialler.heard.empty();
  }));
  EXPECT_EQ(dialler.heard[0].peer, low);
}

TEST_P(TransportTest, CutsOffAPeerThatDoesNotRead) {
  Endpoint& controller = start({Role::kController, 0});
  Endpoint& client = start(kClient);
  client.transport->send({Role::kController, 0}, RecordRequest{});
  ASSERT_TRUE(eventually([&] { return !controller.heard.empty(); }));
  client.paused = true;
  const NodeId slow = controller.heard[0].peer;
  std::size_t offered = 0;
  while (controller.lost.empty()) {
    controller.transport->send(slow, reply_of_size(1 << 20));
    controller.step();
    ASSERT_LT(offered += 1 << 20, 8 * Mesh::kMostBacklog);
  }
  EXPECT_THAT(controller.lost, ElementsAre(slow));
}

TEST_P(TransportTest, CarriesAMessageLargerThanTheBacklogLimit) {
  Endpoint& controller = start({Role::kController, 0});
  Endpoint& client = start(kClient);
  client.transport->send({Role::kController, 0}, RecordRequest{});
  ASSERT_TRUE(eventually([&] { return !controller.heard.empty(); }));
  controller.transport->send(controller.heard[0].peer, reply_of_size(2 * Mesh::kMostBacklog));
  controller.step();
  controller.transport->send(controller.heard[0].peer, reply_of_size(1));
  ASSERT_TRUE(eventually([&] { return client.heard.size() == 2; }));
  EXPECT_TRUE(std::get<OperatorReply>(client.heard[0].message).text ==
              reply_of_size(2 * Mesh::kMostBacklog).text);
  EXPECT_THAT(controller.lost, IsEmpty());
}

TEST_P(TransportTest, IsolationSilencesNodesButNotClients) {
  Endpoint& spine = start(kSwitch);
  Endpoint& host = start(kHost);
  connect(host, spine);
  spine.transport->set_isolated(true);
  const std::uint64_t frames = spine.counters().frames_in;
  host.transport->send(kSwitch, numbered<Uplink>(1));
  spine.transport->send(kHost, numbered<Downlink>(1));
  start(kClient).transport->send(kSwitch, RecordRequest{});
  ASSERT_TRUE(eventually([&] { return spine.counters().frames_in == frames + 2; }));

  spine.transport->set_isolated(false);
  host.transport->send(kSwitch, numbered<Uplink>(2));
  spine.transport->send(kHost, numbered<Downlink>(2));
  ASSERT_TRUE(eventually([&] { return spine.heard.size() == 2 && !host.heard.empty(); }));
  EXPECT_THAT(spine.numbers_from<Uplink>(kHost), ElementsAre(2));
  EXPECT_THAT(host.numbers_from<Downlink>(kSwitch), ElementsAre(2));
  EXPECT_THAT(host.lost, IsEmpty());
}

TEST_P(TransportTest, APacketBudgetMakesMessagesShareWrites) {
  other_cluster_ = cluster_;
  other_cluster_.packet_budget = 100;
  const Duration gap = write_gap(other_cluster_, cluster_.site->fabric, Role::kSwitch);
  Endpoint& spine = start(kSwitch, other_cluster_);
  Endpoint& host = start(kHost, other_cluster_);
  connect(host, spine);
  const std::uint64_t writes = host.counters().writes;
  const Time began = clock_now();
  std::uint64_t sent = 0;
  ASSERT_TRUE(eventually([&] {
    if (sent < 200) host.transport->send(kSwitch, numbered<Uplink>(sent++));
    return spine.heard.size() == 200;
  }));
  EXPECT_EQ(spine.numbers_from<Uplink>(kHost), first_numbers(200));
  EXPECT_LE(host.counters().writes - writes, (clock_now() - began) / gap + Pace::kBurst);
}

}  // namespace
}  // namespace heliostat
