#include <arpa/inet.h>

#include "live/live_fixture.h"
#include "runtime/net/mesh.h"

namespace heliostat {
namespace {

using testing::ElementsAre;

Reports report(std::uint64_t sequence, std::size_t rows = 1) {
  return {.stamp = {Incarnation(1), sequence}, .rows = packed(std::vector(rows, DemandRow{.src = TorId(1)}))};
}

std::vector<std::uint64_t> sequences(const Endpoint& collector) {
  std::vector<std::uint64_t> all;
  all.reserve(collector.heard.size());
  for (const Envelope& heard : collector.heard)
    all.push_back(std::get<Reports>(heard.message).stamp.sequence);
  return all;
}

// A host whose datagrams the test sends itself, as a bad network would.
struct BareHost : Mesh::Listener {
  explicit BareHost(const Cluster& cluster)
      : tls(must(TlsContext::create(cluster, kHost))), mesh(loop, cluster, kHost, *tls, *this) {
    mesh.keep_connected(kCollector);
  }
  void on_frame(NodeId /*from*/, const Frame& /*frame*/) override {}
  void on_lost(NodeId /*peer*/) override {}

  bool step_until_connected() {
    loop.wait(Time());
    mesh.flush(clock_now());
    return mesh.connected(kCollector);
  }
  std::string seal(std::uint64_t sequence) {
    std::string text;
    std::string datagram;
    encode_message(report(sequence), text);
    mesh.datagrams(kCollector)->seal(HostId(kHost.index), text, datagram);
    return datagram;
  }
  void send(const std::string& datagram) {
    const auto* to = reinterpret_cast<const sockaddr*>(&mesh.datagrams(kCollector)->peer_address());
    ASSERT_GE(sendto(udp.get(), datagram.data(), datagram.size(), 0, to, sizeof(sockaddr_in)), 0);
  }

  EventLoop loop;
  std::unique_ptr<TlsContext> tls;
  Mesh mesh;
  Descriptor udp{socket(AF_INET, SOCK_DGRAM, 0)};
};

class DatagramTest : public NetworkTest {
 protected:
  DatagramTest() {
    Fabric fabric = cluster_.site->fabric;
    fabric.control.report_datagrams = true;
    cluster_.site = std::make_shared<Site>(fabric, cluster_.site->layout);
    cluster_.local_sockets = false;
  }

  // Returns once the collector has taken a frame on the new connection.
  void greet(BareHost& host, Endpoint& collector) {
    ASSERT_TRUE(eventually([&] { return host.step_until_connected(); }));
    host.mesh.send(kCollector, {}, [](std::string& out) { encode_message(report(0), out); });
    ASSERT_TRUE(eventually([&] { return host.step_until_connected() && !collector.heard.empty(); }));
    collector.heard.clear();
  }
};

TEST_F(DatagramTest, ReportsLeaveTheStreamOnceItIsUpUnlessTooLarge) {
  Endpoint& collector = start(kCollector);
  Endpoint& host = start(kHost);
  host.transport->send(kCollector, report(1));
  ASSERT_TRUE(eventually([&] { return !collector.heard.empty(); }));

  host.paused = true;  // So it writes nothing to the stream.
  host.transport->send(kCollector, report(2, 100));
  host.transport->send(kCollector, report(3));
  ASSERT_TRUE(eventually([&] { return collector.heard.size() == 2; }));
  host.paused = false;
  ASSERT_TRUE(eventually([&] { return collector.heard.size() == 3; }));
  EXPECT_THAT(sequences(collector), ElementsAre(1, 3, 2));
  EXPECT_EQ(collector.heard.at(1).peer, kHost);
}

TEST_F(DatagramTest, RefusesWhatIsDamagedCutRepeatedOrOvertaken) {
  Endpoint& collector = start(kCollector);
  BareHost host(cluster_);
  greet(host, collector);
  const std::string first = host.seal(1);
  const std::string second = host.seal(2);
  for (std::size_t at = 0; at < second.size(); at += 3) {
    std::string damaged = second;
    damaged[at] = static_cast<char>(~damaged[at]);
    host.send(damaged);
    host.send(second.substr(0, at));
    collector.step();
  }
  for (const std::string& datagram : {second, second, first, host.seal(3)}) host.send(datagram);
  ASSERT_TRUE(eventually([&] { return !collector.heard.empty() && sequences(collector).back() == 3; }));
  EXPECT_THAT(sequences(collector), ElementsAre(2, 3));
  const NetCounters counters = collector.counters();
  EXPECT_EQ(counters.refused[Refusal::kMalformed] + counters.refused[Refusal::kHandshake],
            (2 * ((second.size() + 2) / 3)) + 2);
}

TEST_F(DatagramTest, HostsThatReportToTheLeaderStayConnectedToEveryReplica) {
  Fabric fabric = cluster_.site->fabric;
  EXPECT_EQ(standing_peers(cluster_, kHost).size(), fabric.consensus.replicas);
  fabric.control.urgent_to_leader = false;
  cluster_.site = std::make_shared<Site>(fabric, cluster_.site->layout);
  EXPECT_THAT(standing_peers(cluster_, kHost), testing::IsEmpty());
}

TEST_F(DatagramTest, TheStreamReplacesItsKeysAndLosesNeitherFramesNorDatagrams) {
  Endpoint& collector = start(kCollector);
  BareHost host(cluster_);
  greet(host, collector);
  const std::uint64_t bytes_before = collector.counters().bytes_in;
  const std::string before = host.seal(1);
  const std::vector<std::uint64_t> numbers = first_numbers((2 * Connection::kRecordsPerKey) + 100);
  for (const std::uint64_t number : numbers) {
    host.mesh.send(kCollector, {}, [&](std::string& out) { encode_message(report(number), out); });
    host.mesh.flush(clock_now());
    if (number % 100 > 0) continue;
    collector.step();
    ASSERT_TRUE(host.step_until_connected());
  }
  ASSERT_TRUE(
      eventually([&] { return host.step_until_connected() && collector.heard.size() == numbers.size(); }));
  EXPECT_TRUE(sequences(collector) == numbers);
  EXPECT_EQ(host.mesh.count().key_updates, 2);
  // Each record adds 22 bytes to what it holds, and a KeyUpdate message is 5.
  std::size_t expected_bytes = 2 * (22UL + 5);
  for (const std::uint64_t number : numbers) {
    std::string text;
    encode_message(report(number), text);
    expected_bytes += 22 + sizeof(FrameHeader) + text.size();
  }
  EXPECT_EQ(collector.counters().bytes_in - bytes_before, expected_bytes);

  collector.heard.clear();
  host.send(before);
  ASSERT_TRUE(eventually([&] { return !collector.heard.empty(); }));
  EXPECT_EQ(collector.counters().datagrams.in, 1);
}

TEST_F(DatagramTest, AKeyEndsWithItsConnection) {
  Endpoint& collector = start(kCollector);
  BareHost host(cluster_);
  greet(host, collector);
  const std::string old = host.seal(1);
  host.mesh.hang_up(kCollector);
  greet(host, collector);
  host.send(old);
  host.send(host.seal(2));
  ASSERT_TRUE(eventually([&] { return !collector.heard.empty(); }));
  EXPECT_THAT(sequences(collector), ElementsAre(2));
}

}  // namespace
}  // namespace heliostat
