// What a node does with peers and frames that it should not trust.
#include <list>

#include "live/live_fixture.h"
#include "runtime/cluster/credentials.h"
#include "runtime/net/acceptor.h"
#include "runtime/net/mesh.h"
#include "runtime/net/permissions.h"
#include "runtime/system/process.h"

namespace heliostat {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class RefusalTest : public NetworkTest {
 protected:
  Descriptor open_socket() {
    std::optional<Result<Descriptor>> socket;
    loop_.connect(cluster_.find(target_)->address, 60s,
                  [&](Result<Descriptor> made) { socket = std::move(made); });
    while (!socket) loop_.wait(kNever);
    return must(*std::move(socket));
  }

  // Connects with good credentials, to send bytes that no transport would.
  void send_raw(NodeId as, FrameHeader header, std::string_view payload) {
    if (!connection_) {
      tls_ = must(TlsContext::create(cluster_, as, needed_));
      connection_.emplace(loop_, open_socket(), *tls_, true, counters_);
      ASSERT_TRUE(eventually([&] { return connection_->exchange() && connection_->peer(); }));
    }
    if (header.payload_bytes == 0) header.payload_bytes = static_cast<std::uint32_t>(payload.size());
    const auto bytes = std::bit_cast<std::array<char, sizeof header>>(header);
    must(connection_->send(std::string(bytes.begin(), bytes.end()).append(payload)));
  }

  static std::string encoded(const Message& message) {
    std::string bytes;
    encode_message(message, bytes);
    return bytes;
  }

  bool refused(Refusal cause, std::uint64_t count = 1) {
    return eventually([&] { return spine_.counters().refused[cause] >= count; });
  }

  // Returns what the host makes of it.
  std::string host_is_turned_away() {
    Endpoint& host = start(kHost, other_cluster_);
    host.transport->send(kSwitch, numbered<Uplink>(0));
    EXPECT_TRUE(eventually([&] { return !host.lost.empty(); }));
    EXPECT_TRUE(refused(Refusal::kHandshake));
    EXPECT_THAT(spine_.heard, IsEmpty());
    return host.transport->trouble(kSwitch);
  }

  Endpoint& spine_ = start(kSwitch);
  Permission needed_ = Permission::kOperate;  // Chooses a client's credential.
  NodeId target_ = kSwitch;
  EventLoop loop_;
  NetCounters counters_;
  std::unique_ptr<TlsContext> tls_;
  std::optional<Connection> connection_;
};

TEST_F(RefusalTest, ANodeOfAnotherCluster) {
  other_cluster_ = must(create_cluster(folder_ / "other", small_fabric(), placed_.roster));
  EXPECT_THAT(host_is_turned_away(), HasSubstr("not from this cluster's authority"));
}

TEST_F(RefusalTest, ADiallerThatTrustsUsButWhoseCertificateIsNotOurs) {
  other_cluster_ = must(create_cluster(folder_ / "other", small_fabric(), placed_.roster));
  std::filesystem::copy(authority_file(cluster_.credentials()), authority_file(other_cluster_.credentials()),
                        std::filesystem::copy_options::overwrite_existing);
  EXPECT_THAT(host_is_turned_away(), HasSubstr("unknown ca"));
}

TEST_F(RefusalTest, ANodeWithAnotherFabric) {
  Fabric fabric = small_fabric();
  fabric.tors = 12;
  other_cluster_ = cluster_;
  other_cluster_.site = std::make_shared<Site>(fabric, Layout{12, 4, 1});
  EXPECT_THAT(host_is_turned_away(), HasSubstr("another version of Heliostat"));
}

TEST_F(RefusalTest, ANodeThatAnswersAtAnothersAddress) {
  other_cluster_ = cluster_;
  std::ranges::find(other_cluster_.members, kCollector, &Member::id)->address =
      cluster_.find(kSwitch)->address;
  Endpoint& host = start(kHost, other_cluster_);
  host.transport->send(kCollector, RecordRequest{});
  ASSERT_TRUE(eventually([&] { return !host.lost.empty(); }));
  EXPECT_THAT(host.transport->trouble(kCollector), HasSubstr("switch:0 answered in its place"));
  EXPECT_THAT(spine_.heard, IsEmpty());
}

TEST_F(RefusalTest, PlainText) {
  const Descriptor socket = open_socket();
  const std::string request = "GET / HTTP/1.1\r\n\r\n";
  ASSERT_EQ(::write(socket.get(), request.data(), request.size()), request.size());
  EXPECT_TRUE(refused(Refusal::kHandshake));
  EXPECT_EQ(spine_.counters().connections, 0);
}

TEST_F(RefusalTest, IdleStrangersAreLimitedAndKeepNobodyOut) {
  std::vector<Descriptor> idle;
  while (idle.size() < Acceptor::kMostWaiting + 20) {
    idle.push_back(open_socket());
    spine_.step();
  }
  ASSERT_TRUE(refused(Refusal::kHandshake, 20));
  EXPECT_LE(spine_.counters().connections, Acceptor::kMostWaiting);
  connect(start(kHost), spine_);
  spine_.transport->flush(clock_now() + Acceptor::kHandshakePatience);
  EXPECT_EQ(spine_.counters().connections, 1);
}

TEST_F(RefusalTest, AnOversizedFrameEndsTheConnection) {
  send_raw(kHost, {.payload_bytes = kMaxMessageBytes + 1}, "");
  EXPECT_TRUE(refused(Refusal::kOversized));
  EXPECT_EQ(spine_.counters().connections, 0);
}

TEST_F(RefusalTest, MalformedFramesAreSkipped) {
  Uplink out_of_range = numbered<Uplink>(1);
  out_of_range.releases.push_back({TorId(8), GrantId(1)});
  send_raw(kHost, {}, "nonsense");
  send_raw(kHost, {}, encoded(out_of_range));
  send_raw(kHost, {.kind = std::bit_cast<FrameKind>(std::uint8_t{200})}, "");
  send_raw(kHost, {}, encoded(numbered<Uplink>(2)));
  ASSERT_TRUE(eventually([&] { return !spine_.heard.empty(); }));
  EXPECT_THAT(spine_.numbers_from<Uplink>(kHost), testing::ElementsAre(2));
  EXPECT_EQ(spine_.counters().refused[Refusal::kMalformed], 3);
}

TEST_F(RefusalTest, AMessageOfAnotherVersionIsNotDecoded) {
  send_raw(kHost, {.version = kFrameVersion + 1}, encoded(numbered<Uplink>(1)));
  EXPECT_TRUE(refused(Refusal::kMalformed));
  EXPECT_THAT(spine_.heard, IsEmpty());
}

TEST_F(RefusalTest, AHostCannotSpeakAsAControllerGatewayOrOperator) {
  bool restarted = false;
  spine_.transport->handlers.restart = [&] { restarted = true; };
  send_raw(kHost, {}, encoded(SwitchCommand{}));
  send_raw(kHost, {.kind = FrameKind::kRelayed, .far_end = 1}, encoded(numbered<Uplink>(0)));
  send_raw(kHost, {.kind = FrameKind::kRestart}, "");
  EXPECT_TRUE(refused(Refusal::kForbidden, 3));
  EXPECT_THAT(spine_.heard, IsEmpty());
  EXPECT_FALSE(restarted);
}

class CredentialTest : public RefusalTest {
 protected:
  // Sends one of everything that a client can, and returns the names of what got through.
  std::vector<std::string> accepted_with(Permission permission, NodeId target = kHost) {
    needed_ = permission;
    target_ = target;
    Endpoint& host = start(target);
    std::vector<std::string> accepted;
    host.transport->handlers.restart = [] {};
    const auto offer = [&](const std::string& name, FrameKind kind, const std::string& payload) {
      const NetCounters before = host.counters();
      send_raw(kClient, {.kind = kind}, payload);
      EXPECT_TRUE(eventually([&] { return host.counters().frames_in > before.frames_in; }));
      if (host.counters().refused.items == before.refused.items) accepted.push_back(name);
    };
    const std::vector<std::pair<std::string, Message>> messages{
        {"hello", IngressRequest{IngressHello{}}},
        {"batch", IngressRequest{ArrivalBatch{}}},
        {"probe", IngressRequest{AwaitProbe{}}},
        {"record", RecordRequest{}},
        {"optics", ReadOptics{}},
        {"status", OperatorRequest{.body = ShowStatus{}}},
        {"pause", OperatorRequest{.body = SetPaused{true}}},
        {"notice", OperatorRequest{.body = NoticeRequest{}}},
        {"command", SwitchCommand{}}};
    for (const auto& [name, message] : messages) offer(name, FrameKind::kMessage, encoded(message));
    EXPECT_EQ(host.heard.size(), accepted.size());
    offer("usage", FrameKind::kUsageRequest, std::string(sizeof(Time), '\0'));
    offer("restart", FrameKind::kRestart, "");
    return accepted;
  }
};

TEST_F(CredentialTest, AFeederOnlyFeeds) {
  EXPECT_THAT(accepted_with(Permission::kFeed), testing::ElementsAre("hello", "batch"));
}

TEST_F(CredentialTest, ASchedulerOnlyNotifies) {
  EXPECT_THAT(accepted_with(Permission::kNotify, node_of(ReplicaId(0))), testing::ElementsAre("notice"));
  for (const Role role : {Role::kCollector, Role::kSwitch, Role::kTor, Role::kGateway})
    EXPECT_FALSE(has_business_at(role, Credential::kScheduler));
}

TEST_F(CredentialTest, AViewerOnlyReads) {
  EXPECT_THAT(accepted_with(Permission::kView), testing::ElementsAre("record", "optics", "status", "usage"));
}

TEST_F(CredentialTest, AnOperatorDoesAllThatAClientMay) {
  EXPECT_THAT(accepted_with(Permission::kOperate),
              testing::ElementsAre("hello", "batch", "probe", "record", "optics", "status", "pause", "notice",
                                   "usage", "restart"));
}

TEST_F(CredentialTest, OnlyAReplicasKeyForcesAResume) {
  const OperatorRequest request{.body = ForceResume{}, .by = Requester()};
  EXPECT_THAT(error_of(judge(Keyring(), ClientProof(), request)), HasSubstr("own key"));
  const ClientProof replica{.replica = node_of(ReplicaId(0))};
  EXPECT_TRUE(judge(Keyring(), replica, request));
  const Requester ana{Credential::kOperator, {1}};
  EXPECT_THAT(error_of(judge(Keyring{.credentials = {{"ana", ana}}}, replica, request)),
              HasSubstr("revoked"));

  // As on an empty disk, which has heard that each was rotated.
  const Keyring no_operator{.credentials = {}, .revoked = {{ana}}};
  EXPECT_TRUE(judge(no_operator, replica, request));
  EXPECT_THAT(error_of(judge(no_operator, replica, {.body = request.body, .by = ana})), HasSubstr("revoked"));
}

TEST_F(CredentialTest, IdleViewersDoNotKeepAnOperatorFromReading) {
  raise_descriptor_limit();
  tls_ = must(TlsContext::create(cluster_, kClient, Permission::kView));
  std::list<Connection> idle;
  while (idle.size() < share_of_descriptors(8, Mesh::kMostClients)) {
    Connection& viewer = idle.emplace_back(loop_, open_socket(), *tls_, true, counters_);
    ASSERT_TRUE(eventually([&] { return viewer.exchange() && viewer.peer() && must(viewer.next_frame()); }));
  }
  Endpoint& reader = start(kClient);
  reader.transport = must(Transport::create(reader.loop, cluster_, kClient, Permission::kView));
  reader.transport->handlers.disconnected = [](NodeId) { ADD_FAILURE(); };
  reader.transport->send(kSwitch, ReadOptics{});
  EXPECT_TRUE(eventually([&] { return !spine_.heard.empty(); }));
  EXPECT_EQ(spine_.counters().refused[Refusal::kHandshake], 1);
}

TEST_F(CredentialTest, AFeederReachesNoSwitch) {
  needed_ = Permission::kFeed;
  tls_ = must(TlsContext::create(cluster_, kClient, needed_));
  connection_.emplace(loop_, open_socket(), *tls_, true, counters_);
  ASSERT_TRUE(eventually(
      [&] { return !connection_->exchange() || spine_.counters().refused[Refusal::kHandshake] > 0; }));
  EXPECT_TRUE(refused(Refusal::kHandshake));
  EXPECT_EQ(spine_.counters().connections, 0);
}

}  // namespace
}  // namespace heliostat
