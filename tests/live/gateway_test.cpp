#include "live/live_fixture.h"
#include "runtime/net/link_rules.h"

namespace heliostat {
namespace {

using testing::ElementsAre;

constexpr NodeId gateway(std::uint32_t index) { return {Role::kGateway, index}; }

bool is_beat(const Message& message) { return std::holds_alternative<LinkBeat>(message); }

class GatewayTest : public NetworkTest {
 protected:
  explicit GatewayTest(Duration lease = 60s) : NetworkTest(2, lease) {}

  // Sends until the traffic passes through `relay`, and then expects an answer to find its way back.
  void expect_exchange_through(const Endpoint& relay) {
    ASSERT_TRUE(eventually([&] {
      host_.transport->send(kSwitch, numbered<Uplink>(0));
      return relay.counters().frames_in > 100;
    }));
    connect(host_, spine_);
    spine_.transport->send(kHost, numbered<Downlink>(5));
    ASSERT_TRUE(eventually([&] { return !host_.heard.empty(); }));
    EXPECT_THAT(std::exchange(host_.heard, {}), ElementsAre(testing::Field(&Envelope::peer, kSwitch)));
  }

  Endpoint& spine_ = start(kSwitch);
  Endpoint& home_ = start(gateway(0));
  Endpoint& other_ = start(gateway(1));
  Endpoint& host_ = start(kHost);
};

TEST_F(GatewayTest, KeepsUrgentMessagesBehindThoseItHolds) {
  connect(host_, spine_);
  for (const std::uint64_t number : first_numbers(100)) {
    Uplink uplink = numbered<Uplink>(number);
    if (number % 7 == 0) uplink.releases.push_back({TorId(0), GrantId(1)});
    host_.transport->send(kSwitch, uplink);
    ASSERT_TRUE(eventually([] { return true; }));
  }
  ASSERT_TRUE(eventually([&] { return spine_.heard.size() == 100; }));
  EXPECT_EQ(spine_.numbers_from<Uplink>(kHost), first_numbers(100));
}

TEST_F(GatewayTest, ASwitchHasAConnectionForEachGatewayNotEachHost) {
  std::vector hosts{&host_};
  for (std::uint32_t index = 1; index < 4; ++index) hosts.push_back(&start({Role::kTor, index}));
  std::set<NodeId> senders;
  ASSERT_TRUE(eventually([&] {
    for (Endpoint* host : hosts) host->transport->send(kSwitch, numbered<Uplink>(0));
    for (const Envelope& envelope : spine_.heard) senders.insert(envelope.peer);
    return senders.size() == 4;
  }));
  EXPECT_EQ(spine_.counters().connections, 2);
}

// A beat is lost while there is no route, and repeated when the route changes. So only virtual time can count
// them: see TwoRoutes.BeatsShareOneFrameAndReachOnlyTheSwitchesThatItNames.
TEST_F(GatewayTest, BeatsPassBothWaysAndNameTheirSender) {
  const Endpoint& left_out = start({Role::kSwitch, 1});
  ASSERT_TRUE(eventually([&] { return home_.transport->connected_peers().size() == 3; }));
  ASSERT_TRUE(eventually([&] {
    host_.transport->send(kSwitch, LinkBeat{});
    spine_.transport->send(kHost, LinkBeat{});
    return !spine_.heard.empty() && !host_.heard.empty();
  }));
  const auto beats_from = [](NodeId sender) {
    return testing::Each(testing::AllOf(testing::Field(&Envelope::peer, sender),
                                        testing::Field(&Envelope::message, testing::Truly(is_beat))));
  };
  EXPECT_THAT(spine_.heard, beats_from(kHost));
  EXPECT_THAT(host_.heard, beats_from(kSwitch));
  EXPECT_THAT(left_out.heard, testing::IsEmpty());
}

TEST_F(GatewayTest, PassesOnTheDeathOfAHost) {
  connect(host_, spine_);
  kill(host_);
  ASSERT_TRUE(eventually([&] { return !spine_.lost.empty(); }));
  EXPECT_THAT(spine_.lost, ElementsAre(kHost));
}

TEST_F(GatewayTest, PassesOnTheDeathOfASwitch) {
  start({Role::kSwitch, 1});
  connect(host_, spine_);
  kill(spine_);
  EXPECT_TRUE(eventually([&] { return std::ranges::count(host_.lost, kSwitch) > 0; }));
}

TEST_F(GatewayTest, TellsAClientThatAGatewayRefusesIt) {
  kill(other_);
  Endpoint& client = start({Role::kClient});
  client.transport->send(gateway(1), RecordRequest{});
  ASSERT_TRUE(eventually([&] { return !client.lost.empty(); }));
  EXPECT_THAT(client.lost, ElementsAre(gateway(1)));
}

TEST_F(GatewayTest, AHostMovesWhenItsGatewayDiesAndComesBackLater) {
  expect_exchange_through(home_);
  kill(home_);
  expect_exchange_through(other_);
  expect_exchange_through(start(gateway(0)));
}

// Bug 4003.
TEST_F(GatewayTest, WhatADeadGatewayHeldGoesByAnotherAndNeitherEndIsTold) {
  expect_exchange_through(home_);
  ASSERT_TRUE(eventually([&] { return host_.transport->short_of_routes().empty(); }));
  home_.paused = true;
  for (const std::uint64_t number : first_numbers(50)) {
    host_.transport->send(kSwitch, numbered<Uplink>(number));
    spine_.transport->send(kHost, numbered<Downlink>(number));
  }
  host_.step();
  spine_.step();
  kill(home_);
  ASSERT_TRUE(eventually([&] { return spine_.heard.size() >= 50 && host_.heard.size() >= 50; }));
  EXPECT_EQ(spine_.numbers_from<Uplink>(kHost), first_numbers(50));
  EXPECT_EQ(host_.numbers_from<Downlink>(kSwitch), first_numbers(50));
  EXPECT_THAT(host_.lost, testing::IsEmpty());
  EXPECT_THAT(spine_.lost, testing::IsEmpty());
}

TEST_F(GatewayTest, AHostReturnsHomeWithNothingLostOrReordered) {
  expect_exchange_through(home_);
  kill(home_);
  expect_exchange_through(other_);
  spine_.transport->send(kHost, numbered<Downlink>(0));
  connect(host_, spine_);
  for (Endpoint* end : {&host_, &spine_}) end->lost.clear();
  ASSERT_TRUE(eventually([&] { return !host_.heard.empty(); }));
  host_.heard.clear();

  const Endpoint& home = start(gateway(0));
  std::uint64_t sent = 0;
  ASSERT_TRUE(eventually([&] {
    host_.transport->send(kSwitch, numbered<Uplink>(sent));
    spine_.transport->send(kHost, numbered<Downlink>(sent++));
    return home.counters().frames_in > 500;
  }));
  ASSERT_TRUE(eventually([&] { return spine_.heard.size() == sent && host_.heard.size() == sent; }));
  EXPECT_EQ(spine_.numbers_from<Uplink>(kHost), first_numbers(sent));
  EXPECT_EQ(host_.numbers_from<Downlink>(kSwitch), first_numbers(sent));
  EXPECT_THAT(host_.lost, testing::IsEmpty());
  EXPECT_THAT(spine_.lost, testing::IsEmpty());
}

TEST_F(GatewayTest, AHostGoesAroundAGatewayThatLacksOneSwitch) {
  start({Role::kSwitch, 1});
  kill(home_);
  other_cluster_ = cluster_;
  const auto nowhere = must(reserve_port());
  std::ranges::find(other_cluster_.members, kSwitch, &Member::id)->address.port = nowhere.port;
  start(gateway(0), other_cluster_);
  Endpoint& host = start({Role::kTor, 2});
  EXPECT_TRUE(eventually([&] {
    host.transport->send(kSwitch, numbered<Uplink>(0));
    return !spine_.heard.empty();
  }));
}

TEST_F(GatewayTest, AHostMovesWhenItsGatewayFallsSilent) {
  expect_exchange_through(home_);
  home_.paused = true;
  expect_exchange_through(other_);
}

// Bug 761.
TEST_F(GatewayTest, FramesThatWereHeldUpInTheOldGatewayDoNotDrawTheSwitchBack) {
  expect_exchange_through(home_);
  ASSERT_TRUE(eventually([&] { return host_.transport->short_of_routes().empty(); }));
  home_.paused = true;
  host_.transport->send(kSwitch, numbered<Uplink>(7));
  connect(host_, spine_);
  const std::uint64_t before = spine_.counters().bytes_in;
  home_.step();
  ASSERT_TRUE(eventually([&] { return spine_.counters().bytes_in > before; }));
  spine_.transport->send(kHost, numbered<Downlink>(5));
  EXPECT_TRUE(eventually([&] { return !host_.heard.empty(); }));
  EXPECT_THAT(spine_.heard, testing::IsEmpty()) << "those frames were copies";
}

// Bug 4301. Two hosts talk to two switches by one gateway, which then dies with one of them.
class DeathWithAGateway : public GatewayTest {
 protected:
  static constexpr NodeId kSecondHost{Role::kTor, 2};
  static constexpr NodeId kSecondSwitch{Role::kSwitch, 1};

  DeathWithAGateway() : GatewayTest(2s) {}

  void SetUp() override {
    ASSERT_TRUE(eventually([&] {
      second_host_.transport->send(kSwitch, numbered<Uplink>(0));
      for (const NodeId spine : {kSwitch, kSecondSwitch}) host_.transport->send(spine, numbered<Uplink>(0));
      for (Endpoint* spine : {&spine_, &second_spine_}) spine->transport->send(kHost, numbered<Downlink>(0));
      return host_.transport->short_of_routes().empty() &&
             !spine_.numbers_from<Uplink>(kSecondHost).empty() &&
             !host_.numbers_from<Downlink>(kSwitch).empty() &&
             !host_.numbers_from<Downlink>(kSecondSwitch).empty();
    }));
  }

  Endpoint& second_spine_ = start(kSecondSwitch);
  Endpoint& second_host_ = start(kSecondHost);
};

TEST_F(DeathWithAGateway, ASwitchIsToldOfTheHostThatComesByNoOther) {
  kill(home_);
  kill(host_);
  ASSERT_TRUE(eventually([&] { return !spine_.lost.empty(); }));
  EXPECT_THAT(spine_.lost, ElementsAre(kHost));
}

TEST_F(DeathWithAGateway, AHostIsToldOfTheSwitchThatAnswersByNoOther) {
  kill(home_);
  kill(spine_);
  ASSERT_TRUE(eventually([&] { return !host_.lost.empty(); }));
  EXPECT_THAT(host_.lost, ElementsAre(kSwitch));
}

constexpr NodeId kSteeredSwitch{Role::kSwitch, 4};

// A host whose agent and emulator have a transport each, with so many gateways.
class HostWithTwoEnds : public NetworkTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  HostWithTwoEnds() : NetworkTest(GetParam()) {
    for (std::uint32_t index = 0; index < GetParam(); ++index) gateways_.push_back(&start(gateway(index)));
  }

  // Both ends call the switch until it has heard each.
  void call() {
    ASSERT_TRUE(eventually([&] {
      agent_.transport->send(kSteeredSwitch, numbered<Uplink>(0));
      emulator_.transport->send(kSteeredSwitch, Frames{.sender = Incarnation(1)});
      return count<Uplink>(spine_) > 0 && count<Frames>(spine_) > 0;
    }));
  }
  template <class Kind>
  static std::ptrdiff_t count(const Endpoint& end) {
    return std::ranges::count_if(
        end.heard, [](const Envelope& each) { return std::holds_alternative<Kind>(each.message); });
  }

  std::vector<Endpoint*> gateways_;
  Endpoint& spine_ = start(kSteeredSwitch);
  Endpoint& agent_ = endpoints_.emplace_back(cluster_, kHost, Connections::kOnlyControl);
  Endpoint& emulator_ = endpoints_.emplace_back(cluster_, kHost, Connections::kWithoutControl);
};

TEST_P(HostWithTwoEnds, ASwitchSeesOneHostAndAnswersEachEndWithItsOwn) {
  call();
  EXPECT_THAT(spine_.heard, testing::Each(testing::Field(&Envelope::peer, kHost)));
  spine_.transport->send(kHost, numbered<Downlink>(0));
  spine_.transport->send(kHost, Frames{.sender = Incarnation(2)});
  ASSERT_TRUE(eventually([&] { return agent_.heard.size() + emulator_.heard.size() == 2; }));
  EXPECT_EQ(count<Downlink>(agent_), 1);
  EXPECT_EQ(count<Frames>(emulator_), 1);
}

TEST_P(HostWithTwoEnds, ControlGoesOnWhileAllThatCarriesOnlyFramesStandsStill) {
  call();
  emulator_.paused = true;
  const std::size_t for_frames = gateways_for(cluster_, Connections::kWithoutControl).first;
  EXPECT_EQ(for_frames, GetParam() == 4 ? 2 : 0);
  for (std::size_t index = for_frames; for_frames > 0 && index < gateways_.size(); ++index)
    gateways_[index]->paused = true;
  spine_.transport->send(kHost, Frames{.sender = Incarnation(2)});
  spine_.transport->send(kHost, numbered<Downlink>(0));
  ASSERT_TRUE(eventually([&] { return !agent_.heard.empty(); }));
  EXPECT_EQ(count<Frames>(agent_), 0);
  for (const NodeId peer : emulator_.transport->connected_peers()) EXPECT_GE(peer.index, for_frames);
}

TEST_P(HostWithTwoEnds, TheDeathOfItsEmulatorIsThatOfTheHost) {
  call();
  spine_.lost.clear();
  kill(emulator_);
  ASSERT_TRUE(eventually([&] { return !spine_.lost.empty(); }));
  EXPECT_THAT(spine_.lost, ElementsAre(kHost));
}

INSTANTIATE_TEST_SUITE_P(Gateways, HostWithTwoEnds, testing::Values(0, 2, 4));

}  // namespace
}  // namespace heliostat
