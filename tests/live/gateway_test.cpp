#include <gtest/gtest-spi.h>

#include "live/live_fixture.h"
#include "runtime/net/gateway_choice.h"
#include "runtime/net/link_rules.h"

namespace heliostat {
namespace {

using testing::ElementsAre;

constexpr NodeId gateway(std::uint32_t index) { return {Role::kGateway, index}; }

void check_times(GatewayChoice& choice, int count, std::optional<NodeId> hearing = {}) {
  for (int i = 0; i < count; ++i) {
    choice.check();
    if (hearing) choice.heard(*hearing);
  }
}

GatewayChoice at_home() {
  GatewayChoice choice(HostId(0), {0, 3});
  check_times(choice, 100, gateway(0));
  return choice;
}

TEST(GatewayChoice, TheHostsOfADeadGatewaySpreadOverAllOthers) {
  std::set<NodeId> seconds;
  for (int host = 2; host < 20; host += 5) seconds.insert(gateway_of(HostId(host), 1, {0, 5}));
  EXPECT_THAT(seconds, ElementsAre(gateway(0), gateway(1), gateway(3), gateway(4)));
}

TEST(GatewayChoice, LeavesASilentGatewayOnlyForOneThatAnswers) {
  GatewayChoice choice = at_home();
  check_times(choice, GatewayChoice::kSilentChecks);
  EXPECT_EQ(choice.candidate(), gateway(1));
  check_times(choice, GatewayChoice::kChecksPerTrial);
  EXPECT_EQ(choice.candidate(), gateway(2));
  EXPECT_EQ(choice.current(), gateway(0));
  choice.heard(gateway(2));
  EXPECT_EQ(choice.current(), gateway(2));
  EXPECT_EQ(choice.candidate(), std::nullopt);
}

TEST(GatewayChoice, StaysIfTheSilenceEndsFirst) {
  GatewayChoice choice = at_home();
  check_times(choice, GatewayChoice::kSilentChecks);
  choice.heard(gateway(0));
  choice.heard(gateway(1));
  EXPECT_EQ(choice.current(), gateway(0));
}

TEST(GatewayChoice, ReturnsHomeAfterProbation) {
  GatewayChoice choice = at_home();
  choice.lost(gateway(0));
  choice.heard(gateway(1));
  for (int i = 0; i < GatewayChoice::kChecksOfProbation; ++i) {
    EXPECT_EQ(choice.current(), gateway(1));
    check_times(choice, 1, gateway(1));
    choice.heard(gateway(0));
  }
  EXPECT_EQ(choice.current(), gateway(0));
}

TEST(GatewayChoice, LeavesEachSilentGatewayAsSoonAsTheFirst) {
  GatewayChoice choice = at_home();
  for (int silences = 0; silences < 5; ++silences) {
    check_times(choice, GatewayChoice::kSilentChecks);
    ASSERT_NE(choice.candidate(), std::nullopt) << silences;
    choice.heard(choice.candidate().value());
  }
}

TEST(GatewayChoice, LeavesEachGatewayThatLosesTheSwitchAsSoonAsTheFirst) {
  GatewayChoice choice = at_home();
  for (int losses = 0; losses < 5; ++losses) {
    choice.lacks(choice.current());
    ASSERT_NE(choice.candidate(), std::nullopt) << losses;
    choice.heard(choice.candidate().value());
  }
}

// In 40 s in which the gateway in use fails to vouch for the switch for 0.4 s of each second, and what any
// other says is `late_checks` old.
int forced_moves_under_overload(GatewayChoice& choice, bool says_it_lacks, int late_checks) {
  int moves = 0;
  for (int check = 0; check < 640; ++check) {
    const NodeId before = choice.current();
    choice.check();
    if (check % 16 >= 6) choice.heard(before);
    if (check % 16 < 2 && says_it_lacks) choice.lacks(before);
    if (const std::optional<NodeId> other = choice.candidate()) choice.heard(*other, late_checks);
    moves += choice.current() != before ? 1 : 0;
  }
  return moves;
}

// Bug 761.
TEST(GatewayChoice, StopsMovingWhenEveryGatewayIsSlow) {
  for (const bool says_it_lacks : {false, true}) {
    for (const int late_checks : {2, 6, 100}) {
      GatewayChoice choice = at_home();
      EXPECT_LE(forced_moves_under_overload(choice, says_it_lacks, late_checks), 5);
    }
  }
}

TEST(GatewayChoice, AfterOverloadStillLeavesADeadGatewayAtOnceAndASilentOneOnTime) {
  GatewayChoice choice = at_home();
  forced_moves_under_overload(choice, false, 6);
  choice.lost(gateway(0));
  choice.heard(gateway(1), 6);
  EXPECT_EQ(choice.current(), gateway(1));
  check_times(choice, GatewayChoice::kSilentChecks);
  choice.heard(gateway(2));
  EXPECT_EQ(choice.current(), gateway(2));
}

TEST(GatewayChoice, TakesEvenTheSlowestGatewayOnceItsOwnHasBeenSilentForALease) {
  GatewayChoice choice = at_home();
  check_times(choice, GatewayChoice::kSilentChecks + GatewayChoice::kMostChecksInDoubt);
  choice.heard(gateway(1), 100);
  EXPECT_EQ(choice.current(), gateway(1));
}

// The gateway in use falls silent, and another answers the first question after `checks`.
bool leaves_on_first_answer(GatewayChoice& choice, int checks) {
  check_times(choice, GatewayChoice::kSilentChecks);
  const NodeId asked = choice.candidate().value();
  check_times(choice, checks);
  choice.heard(asked, checks - 1);
  return choice.current() == asked;
}

// Bug 3154.
TEST(GatewayChoice, LeavesASilentGatewayOnTheFirstAnswerHoweverSlow) {
  for (int checks = 1; checks < GatewayChoice::kMostChecksInDoubt; ++checks) {
    GatewayChoice choice = at_home();
    EXPECT_TRUE(leaves_on_first_answer(choice, checks)) << checks;
  }
}

TEST(GatewayChoice, DoesSoAgainOnceOverloadHasPassed) {
  GatewayChoice choice = at_home();
  forced_moves_under_overload(choice, false, 2);
  check_times(choice, 200, choice.current());
  EXPECT_TRUE(leaves_on_first_answer(choice, 3));
}

// Bug 3154, what is left of it.
TEST(GatewayChoice, DoesSoTwiceInARow) {
  GatewayChoice choice = at_home();
  ASSERT_TRUE(leaves_on_first_answer(choice, 3));
  const bool left = leaves_on_first_answer(choice, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(left), "left");
}

TEST(GatewayChoice, TakesNoAnswerFromBeforeTheSilence) {
  GatewayChoice choice = at_home();
  check_times(choice, GatewayChoice::kSilentChecks + 2);
  choice.heard(gateway(1), 3);
  EXPECT_EQ(choice.current(), gateway(0));
}

TEST(GatewayChoice, AsksSeldomWhileGatewaysAreTooBusyToAnswer) {
  GatewayChoice choice(HostId(0), {0, 45});
  std::set<std::optional<NodeId>> asked;
  for (int check = 0; check < 320; ++check, choice.check()) asked.insert(choice.candidate());
  EXPECT_LE(asked.size(), 12);
}

TEST(GatewayChoice, WaitsForAnOnlyGateway) {
  GatewayChoice choice(HostId(3), {0, 1});
  check_times(choice, 200);
  EXPECT_EQ(choice.current(), gateway(0));
  EXPECT_EQ(choice.candidate(), std::nullopt);
}

TEST(GatewayChoice, LeavesAGatewayThatHasLostTheSwitch) {
  GatewayChoice choice = at_home();
  choice.lacks(gateway(0));
  EXPECT_EQ(choice.candidate(), gateway(1));
  choice.heard(gateway(1));
  EXPECT_EQ(choice.current(), gateway(1));
}

TEST(GatewayChoice, AsksEverMoreSeldomForASwitchThatNoGatewayHears) {
  GatewayChoice choice = at_home();
  choice.lacks(gateway(0));
  int trials = 0;
  for (int check = 0; check < 1000; ++check) {
    const NodeId candidate = choice.candidate().value();
    choice.lacks(candidate);
    choice.check();
    trials += choice.candidate() != candidate ? 1 : 0;
  }
  EXPECT_LE(trials, 7);
}

// How many checks a host of 47 gateways takes to come to the last, when each answers that it lacks the
// switch.
int checks_to_try_all(void (GatewayChoice::*answer)(NodeId)) {
  GatewayChoice choice(HostId(0), {0, 47});
  check_times(choice, 100, gateway(0));
  (choice.*answer)(gateway(0));
  int checks = 0;
  for (; choice.candidate() != gateway(46); ++checks) {
    (choice.*answer)(choice.candidate().value());
    choice.check();
  }
  return checks;
}

TEST(GatewayChoice, SlowsDownOnlyOnceItHasAskedEveryGateway) {
  EXPECT_EQ(checks_to_try_all(&GatewayChoice::lacks), 45 * GatewayChoice::kChecksPerTrial);
}

TEST(GatewayChoice, PassesAtOnceOverGatewaysThatHearNoSwitch) {
  EXPECT_EQ(checks_to_try_all(&GatewayChoice::lacks_all), 45);
}

TEST(GatewayChoice, AsksEverMoreSeldomIfNoGatewayHearsAnySwitch) {
  GatewayChoice choice = at_home();
  choice.lacks_all(gateway(0));
  int trials = 0;
  for (int check = 0; check < 1000; ++check) {
    const NodeId candidate = choice.candidate().value();
    choice.lacks_all(candidate);
    choice.check();
    trials += choice.candidate() != candidate ? 1 : 0;
  }
  EXPECT_LE(trials, 7);
}

TEST(GatewayChoice, ANewHostTriesAFewOthersAsSoonAsItsHomeRefusesIt) {
  GatewayChoice choice(HostId(0), {0, 9});
  std::set<NodeId> tried;
  choice.lost(gateway(0));
  for (int refusals = 0; refusals < 20; ++refusals) {
    tried.insert(choice.candidate().value());
    choice.lost(choice.candidate().value());
  }
  EXPECT_THAT(tried, ElementsAre(gateway(1), gateway(2)));
}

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

TEST_F(GatewayTest, BeatsShareOneFrameAndReachOnlyTheSwitchesThatItNames) {
  Endpoint& named = start({Role::kSwitch, 1});
  Endpoint& left_out = start({Role::kSwitch, 2});
  connect(host_, spine_);
  ASSERT_TRUE(eventually([&] { return home_.transport->connected_peers().size() == 4; }));
  host_.step();
  const std::uint64_t before = host_.counters().frames_out;
  host_.transport->send(kSwitch, LinkBeat{});
  host_.transport->send({Role::kSwitch, 1}, LinkBeat{});
  EXPECT_EQ(host_.counters().frames_out, before);
  ASSERT_TRUE(eventually([&] { return !spine_.heard.empty() && !named.heard.empty(); }));
  EXPECT_THAT(named.heard, ElementsAre(testing::Field(&Envelope::peer, kHost)));
  EXPECT_THAT(left_out.heard, testing::IsEmpty());

  named.transport->send(kHost, LinkBeat{});
  ASSERT_TRUE(eventually([&] { return !host_.heard.empty(); }));
  EXPECT_THAT(host_.heard, ElementsAre(testing::Field(&Envelope::peer, NodeId{Role::kSwitch, 1})));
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
  ASSERT_TRUE(eventually([&] { return host_.transport->detours().empty(); }));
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
  ASSERT_TRUE(eventually([&] { return host_.transport->detours().empty(); }));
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
      return host_.transport->detours().empty() && !spine_.numbers_from<Uplink>(kSecondHost).empty() &&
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
