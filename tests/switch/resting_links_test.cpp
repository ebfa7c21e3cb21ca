// Both ends of one emulated link, with a network between them that the test can cut either way.
#include <gmock/gmock.h>

#include "emulation/links/frame_links.h"
#include "support/driver.h"

namespace heliostat {
namespace {

class LinkAtRest : public testing::Test {
 protected:
  static constexpr FrameLinks::Peer kOtherEnd{0};

  struct End {
    End(const Site& site, Role peer, Incarnation boot) : links(site, peer, boot, ledger) {}

    Ledger ledger;
    FrameLinks links;
    bool cut = false;  // What it sends is lost.
    std::vector<Frames> frames_sent;
    int beats_sent = 0;
  };

  LinkAtRest() {
    run_for(20s);
    forget_what_was_sent();
  }

  void forget_what_was_sent() {
    for (End* end : {&host_, &spine_}) {
      end->frames_sent.clear();
      end->beats_sent = 0;
    }
  }

  void run_for(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += host_.links.sweep_period()) {
      take_turn(host_, spine_, {});
      take_turn(spine_, host_, quiet_hosts_);
    }
  }

  void take_turn(End& from, End& to, std::span<const HostId> quiet_hosts) const {
    Outbox out;
    from.links.sweep(now_, kOtherEnd);
    from.links.flush(now_, {{quiet_hosts.begin(), quiet_hosts.end()}}, {}, out);
    for (Envelope& envelope : out.messages) {
      if (auto* frames = std::get_if<Frames>(&envelope.message)) {
        from.frames_sent.push_back(*frames);
        if (!from.cut) to.links.admit(now_, kOtherEnd, *frames);
      } else {
        ++from.beats_sent;
        if (!from.cut) to.links.admit_beat(now_, kOtherEnd);
      }
    }
  }

  [[nodiscard]] std::ptrdiff_t lists_sent() const {
    return std::ranges::count(spine_.frames_sent, false, &Frames::omits_quiet_hosts);
  }

  Site site_{tiny_fabric(), kTinyLayout};
  Time now_ = kStart;
  End host_{site_, Role::kSwitch, Incarnation(1)};
  End spine_{site_, Role::kTor, Incarnation(2)};
  std::vector<HostId> quiet_hosts_;
};

TEST_F(LinkAtRest, CarriesBeatsAndHardlyAnythingElse) {
  run_for(20s);
  for (const End* end : {&host_, &spine_}) {
    EXPECT_LE(end->frames_sent.size(), 10);
    EXPECT_LE(end->beats_sent, 20s / site_.fabric.control.heartbeat());
    EXPECT_FALSE(end->links.is_quiet(now_, kOtherEnd));
  }
}

TEST_F(LinkAtRest, AListOfQuietHostsGoesOnceEvenBesideTraffic) {
  quiet_hosts_ = {HostId(1)};
  run_for(200ms);
  for (int frames = 0; frames < 20; ++frames) {
    spine_.links.pending(kOtherEnd).add_spread(Round(), Bytes(100));
    run_for(10ms);
  }
  EXPECT_EQ(lists_sent(), 1);
  EXPECT_THAT(spine_.frames_sent.front().quiet_hosts, testing::ElementsAre(HostId(1)));
}

TEST_F(LinkAtRest, NewsThatWasLostIsRepeatedAndNoBeatHidesIt) {
  quiet_hosts_ = {HostId(1)};
  spine_.cut = true;
  run_for(150ms);
  EXPECT_EQ(spine_.beats_sent, 0);
  spine_.cut = false;
  forget_what_was_sent();
  run_for(500ms);
  EXPECT_EQ(lists_sent(), 1);
  EXPECT_GT(spine_.beats_sent, 0);
}

TEST_F(LinkAtRest, TheLossOfTheLastTrafficIsCounted) {
  host_.cut = true;
  host_.links.pending(kOtherEnd).add_spread(Round(), Bytes(100));
  run_for(10ms);
  host_.cut = false;
  run_for(100ms);
  EXPECT_EQ(spine_.ledger.dropped[DropCause::kLinkLost], ByteCounter{100});
}

TEST_F(LinkAtRest, AHostThatHasForgottenTheListGetsItAgain) {
  host_.links.close(kOtherEnd);
  host_.cut = true;
  spine_.links.pending(kOtherEnd).add_spread(Round(), Bytes(100));
  run_for(10ms);
  EXPECT_TRUE(host_.links.lacks_quiet_hosts(kOtherEnd));
  host_.cut = false;
  run_for(200ms);
  EXPECT_FALSE(host_.links.lacks_quiet_hosts(kOtherEnd));
}

TEST_F(LinkAtRest, ABeatOpensALinkThatOneEndHasClosed) {
  for (End* end : {&host_, &spine_}) {
    end->links.close(kOtherEnd);
    run_for(2 * site_.fabric.control.heartbeat());
    EXPECT_TRUE(end->links.is_open(kOtherEnd));
    run_for(20s);
  }
}

TEST_F(LinkAtRest, AHostSaysThatItHearsNoBeats) {
  spine_.cut = true;
  run_for(site_.fabric.control.quiet_after + site_.fabric.control.heartbeat());
  ASSERT_FALSE(host_.frames_sent.empty());
  EXPECT_TRUE(host_.frames_sent.back().unheard);
}

}  // namespace
}  // namespace heliostat
