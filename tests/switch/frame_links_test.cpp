// The emulated links of a static spine, with the test playing the hosts.
#include <gmock/gmock.h>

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

}  // namespace
}  // namespace heliostat
