// The emulated links of a static spine, with the test playing the hosts.
#include <gmock/gmock.h>

#include "emulation/links/frame_links.h"
#include "emulation/switch/switch_node.h"
#include "support/driver.h"

namespace heliostat {
namespace {

constexpr SpineId kStaticSpine{0};
constexpr Incarnation kSpineBoot{100};

class StaticSpine : public testing::Test {
 protected:
  StaticSpine() {
    for (const int host : {0, 1}) spine_.deliver(node_of(HostId(host)), Frames{Incarnation(1), {}, 1});
  }

  // One frame of 100 bytes, from ToR 0.
  Frames frames(std::uint64_t sequence, int sent_before) {
    const TorId to = site_.topology.static_dst(kStaticSpine, TorId(0));
    Frames message{Incarnation(1), kSpineBoot, sequence, ByteCounter{100UL * sent_before}};
    message.traffic.static_frames.push_back({TorId(0), to, false, {.dst = to, .bytes = Bytes(100)}});
    return message;
  }
  void send(Frames message) { spine_.deliver(node_of(HostId(0)), std::move(message)); }
  Bytes forwarded() {
    spine_.wait(20ms);
    Bytes bytes;
    for (const int host : {0, 1}) {
      for (const Frames& each : take_sent<Frames>(spine_.out, node_of(HostId(host))))
        bytes += each.traffic.bytes();
    }
    return bytes;
  }

  Site site_{tiny_fabric(), kTinyLayout};
  Driver spine_{make_switch(site_, kStaticSpine, {kStart, kSpineBoot})};
};

TEST_F(StaticSpine, CountsALostMessageOnceAndGoesOn) {
  send(frames(3, 1));
  send(frames(3, 1));
  send(frames(2, 0));
  EXPECT_EQ(forwarded(), Bytes(100));
  EXPECT_EQ(spine_.record().ledger.dropped[DropCause::kLinkLost], ByteCounter{100});
}

TEST_F(StaticSpine, AnswersButDoesNotCarryWhatWasSentToAnEarlierBoot) {
  forwarded();
  Frames stale = frames(2, 0);
  stale.receiver = Incarnation(99);
  send(stale);
  EXPECT_EQ(take_sent<Frames>(spine_.out, node_of(HostId(0))).at(0).sender, kSpineBoot);
  EXPECT_EQ(forwarded(), Bytes());
}

TEST_F(StaticSpine, NamesAHostThatHasGoneInEveryMessage) {
  forwarded();
  spine_.disconnect(node_of(HostId(1)));
  spine_.wait(150ms);
  const std::vector<Frames> told = take_sent<Frames>(spine_.out, node_of(HostId(0)));
  EXPECT_GT(told.size(), 1);
  EXPECT_THAT(told, testing::Each(testing::Field(&Frames::quiet_hosts, testing::ElementsAre(HostId(1)))));
}

TEST_F(StaticSpine, AwaitsASilentHostUntilItsLinkCloses) {
  std::uint64_t sequence = 1;
  const auto told_after = [&](Duration span) {
    for (Duration waited{}; waited < span; waited += 10ms) {
      send(Frames{Incarnation(1), kSpineBoot, ++sequence});
      spine_.wait(10ms);
    }
    return take_sent<Frames>(spine_.out, node_of(HostId(0))).back();
  };
  spine_.deliver(node_of(HostId(1)), Frames{Incarnation(1), kSpineBoot, 2});
  EXPECT_THAT(told_after(site_.fabric.control.lease / 2).awaited_hosts, testing::ElementsAre(HostId(1)));
  const Frames later = told_after(site_.fabric.control.lease);
  EXPECT_THAT(later.quiet_hosts, testing::ElementsAre(HostId(1)));
  EXPECT_THAT(later.awaited_hosts, testing::IsEmpty());
}

TEST(SpineOfManyHosts, SendsLittleMoreThanItsHeartbeatsWhileOneComesAndGoes) {
  constexpr std::size_t kHosts = 800;
  Fabric fabric = tiny_fabric();
  fabric.tors = kHosts;
  const Site site(fabric, {kHosts, kHosts, 2});
  Driver spine(make_switch(site, kStaticSpine, {kStart, kSpineBoot}));
  for (std::uint64_t sequence = 1; sequence <= 40; ++sequence) {
    for (const int host : {0, 1})
      spine.deliver(node_of(HostId(host)), Frames{Incarnation(1), kSpineBoot, sequence});
    spine.wait(15ms);
    spine.disconnect(node_of(HostId(1)));
    spine.wait(10ms);
  }
  EXPECT_LE(take_sent<Frames>(spine.out, node_of(HostId(0))).size(), 2s / fabric.control.heartbeat());
}

// Bug 4705.
TEST(SpineOfManyHosts, SendsAHostFewListsWhileTheOthersStartOneByOne) {
  constexpr int kHosts = 800;
  Fabric fabric = tiny_fabric();
  fabric.tors = kHosts;
  const Site site(fabric, {kHosts, kHosts, 2});
  Driver spine(make_switch(site, kStaticSpine, {kStart, kSpineBoot}));
  Frames answer{Incarnation(1), kSpineBoot};
  std::int64_t lists = 0;
  std::size_t listed = 0;
  for (int turn = 1; turn <= 100; ++turn) {
    ++answer.sequence;
    spine.deliver(node_of(HostId(0)), answer);
    for (int host = 1; host <= std::min(turn, 70); ++host)
      spine.deliver(node_of(HostId(host)), Frames{Incarnation(1), kSpineBoot, answer.sequence});
    spine.wait(20ms);
    for (const Frames& told : take_sent<Frames>(spine.out, node_of(HostId(0)))) {
      answer.heard = told.sequence;
      answer.quiet_version = told.quiet_version;
      if (told.omits_quiet_hosts) continue;
      ++lists;
      listed = told.quiet_hosts.size();
    }
  }
  EXPECT_LE(lists, 7);
  EXPECT_EQ(listed, kHosts - 71);
}

TEST_F(StaticSpine, TellsAHostWhatItHasPassedOnAndNoMore) {
  forwarded();
  send(frames(2, 0));
  EXPECT_THAT(take_sent<Frames>(spine_.out, node_of(HostId(0))),
              testing::Each(testing::Field(&Frames::passed_on, ByteCounter())));
  spine_.wait(11ms);
  EXPECT_EQ(take_sent<Frames>(spine_.out, node_of(HostId(0))).back().passed_on, ByteCounter{100});
}

TEST_F(StaticSpine, DoesNotShowAgainWhatAHostHasWrittenOff) {
  Frames after_cut = frames(5, 3);
  after_cut.written_off = ByteCounter{200};
  send(after_cut);
  const Record record = spine_.record();
  EXPECT_EQ(record.ledger.dropped[DropCause::kLinkLost], ByteCounter{300});
  EXPECT_EQ(record.recent.dropped[DropCause::kLinkLost], ByteCounter{100});
}

// A spine is stopped for two leases while it holds 100 bytes of a host's. Another 100 wait in its socket.
class PausedSpine : public StaticSpine {
 protected:
  PausedSpine() {
    forwarded();
    send_now(frames(2, 0));
    Frames waiting = frames(3, 1);
    waiting.sent_at = spine_.now + 10ms;
    spine_.now += 2 * site_.fabric.control.lease;
    send(waiting);
  }
  void send_now(Frames message) {
    message.sent_at = spine_.now;
    send(std::move(message));
  }
};

// Bug 4003.
TEST_F(PausedSpine, PassesOnAllThatItHeldOrThatWaited) {
  EXPECT_EQ(forwarded(), Bytes(200));
  send_now(frames(4, 2));
  EXPECT_EQ(forwarded(), Bytes(100));
  EXPECT_EQ(spine_.record().ledger.dropped[DropCause::kLinkLost], ByteCounter());
}

TEST_F(StaticSpine, TakesAllThatAHostSendsAfterALongSilenceOfItsOwn) {
  spine_.wait(3 * site_.fabric.control.lease);
  for (const int before : {0, 1, 2}) {
    Frames message = frames(2 + before, before);
    message.sent_at = spine_.now - 3ms + (before == 0 ? 2ms : 0ms);
    send(message);
  }
  EXPECT_EQ(forwarded(), Bytes(300));
}

// A host has sent a spine 300 bytes, of which that has passed on 100.
class HostsEnd : public testing::Test {
 protected:
  static constexpr FrameLinks::Peer kSpine{0};

  HostsEnd() {
    hear(kSpineBoot, 1, 0);
    links_.pending(kSpine).add_spread(Round(), Bytes(300));
    Outbox out;
    links_.flush(kStart, {}, {}, out);
    hear(kSpineBoot, 2, 100);
  }
  void hear(Incarnation boot, std::uint64_t sequence, std::uint64_t passed_on) {
    Frames frames{.sender = boot, .receiver = Incarnation(1), .sequence = sequence, .passed_on = {passed_on}};
    links_.admit(kStart, kSpine, frames);
  }
  [[nodiscard]] std::uint64_t shown(DropCause cause) const {
    Record record;
    links_.describe(record);
    EXPECT_EQ(record.ledger.dropped[cause], ByteCounter());
    EXPECT_EQ(record.shown_drops[cause], record.recent.dropped[cause]);
    return record.recent.dropped[cause].value;
  }

  Site site_{tiny_fabric(), kTinyLayout};
  Ledger ledger_;
  FrameLinks links_{site_, Role::kSwitch, Incarnation(1), ledger_};
};

TEST_F(HostsEnd, DeliversWhatWaitedDuringItsPause) {
  Frames waiting{.sender = kSpineBoot, .receiver = Incarnation(1), .sequence = 3, .sent_at = Time(10ms)};
  waiting.traffic.add_spread(Round(), Bytes(500));
  EXPECT_TRUE(links_.admit(kStart + (2 * site_.fabric.control.lease), kSpine, waiting));
  EXPECT_EQ(waiting.traffic.bytes(), Bytes(500));
  EXPECT_EQ(shown(DropCause::kLinkLost), 0);
}

TEST_F(HostsEnd, HearsASpineAgainSoonAfterItsOwnClockHasJumped) {
  const Duration lease = site_.fabric.control.lease;
  const Time jumped = kStart + (100 * lease);
  Outbox out;
  links_.sweep(kStart + site_.fabric.control.heartbeat(), kSpine);
  links_.flush(jumped, {}, {}, out);
  Frames fresh{.sender = kSpineBoot, .receiver = Incarnation(1), .sequence = 3, .sent_at = Time(lease / 2)};
  EXPECT_TRUE(links_.admit(jumped + (lease / 2), kSpine, fresh));
}

TEST_F(HostsEnd, WritesOffOnceWhatASpineDiedWith) {
  EXPECT_EQ(shown(DropCause::kSwitchDown), 0);
  links_.close(kSpine);
  hear(Incarnation(101), 1, 0);
  EXPECT_EQ(shown(DropCause::kSwitchDown), 200);
}

TEST_F(HostsEnd, WritesItOffWhenAnotherBootAnswers) {
  hear(Incarnation(101), 1, 0);
  EXPECT_EQ(shown(DropCause::kSwitchDown), 200);
}

// Bug 4003.
TEST_F(HostsEnd, CountsNothingAsDroppedThatASilentSpineThenPassesOn) {
  links_.sweep(kStart + site_.fabric.control.lease, kSpine);
  EXPECT_FALSE(links_.is_open(kSpine));
  hear(kSpineBoot, 3, 300);
  links_.close(kSpine);
  for (const DropCause cause : all_values<DropCause>()) EXPECT_EQ(shown(cause), 0) << name_of(cause);
}

// Bug 101.
TEST_F(HostsEnd, WritesItOffWhenASpineThatHungIsKilled) {
  links_.sweep(kStart + site_.fabric.control.lease, kSpine);
  links_.close(kSpine);
  EXPECT_EQ(shown(DropCause::kSwitchDown), 200);
}

}  // namespace
}  // namespace heliostat
