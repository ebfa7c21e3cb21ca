// Hosts that break promise 1, and hosts that only seem to.
#include "switch/handshake.h"

namespace heliostat::handshake {
namespace {

class Audit : public Handshake {
 protected:
  void SetUp() override {
    Handshake::SetUp();
    light({{0, 1}, {4, 5}});
    switch_.wait(1ms);
  }
  Bytes dropped() {
    Bytes total;
    for (const ByteCounter bytes : switch_.record().ledger.dropped.items) total += bytes - ByteCounter();
    return total;
  }
  void send_probe(int src, int dst) {
    const Probe probe{
        .src = TorId(src), .route = {{kSpine, TorId(dst)}}, .grant = grants_[src], .sent_at = switch_.now};
    send_traffic(src / 4, {.probes = {probe}});
  }
};

TEST_F(Audit, PassesAFrameThatLagsBehindManyMovesOfItsPort) {
  const CircuitFrame late = frame(0, 1);
  for (const int dst : {2, 3, 1, 2}) {
    command({{0, dst}});
    release(0);
    keep_alive(0, 20ms);
  }
  send_frame(late);
  EXPECT_EQ(dropped(), Bytes());
}

// A starved emulator falls seconds behind its agent, which goes on moving every port.
TEST_F(Audit, PassesAFrameThatLagsBehindThousandsOfGrantsToOtherPorts) {
  const CircuitFrame late = frame(0, 1);
  open(0);
  for (int session = 0; session < 5000; ++session) {
    open(1);
    confirmed();
  }
  send_frame(late);
  EXPECT_EQ(dropped(), Bytes());
}

TEST_F(Audit, PassesInOrderTheFramesOfTwoHundredGrantsToOnePort) {
  std::vector<CircuitFrame> late;
  for (int session = 0; session < 200; ++session) {
    late.push_back(frame(0, 1));
    open(0);
    switch_.wait(1ms);
  }
  for (const CircuitFrame& each : late) {
    send_frame(each);
    open(0);
  }
  EXPECT_EQ(dropped(), Bytes());
}

TEST_F(Audit, CountsAFrameUnderAGrantThatItsPortLeftLongAgo) {
  CircuitFrame stale = frame(0, 1);
  for (int session = 0; session < 20; ++session) {
    open(0);
    switch_.wait(1ms);
    send_frame(0, 1);
  }
  stale.start = switch_.now - stale.span;
  send_frame(stale);
  EXPECT_EQ(dark_packets(), 2);
}

TEST_F(Audit, PassesAFrameThatArrivesAfterTheLeaseInWhichItWasSent) {
  const CircuitFrame late = frame(0, 1);
  switch_.wait(3 * site_.fabric.control.lease);
  send_frame(late);
  EXPECT_EQ(dropped(), Bytes());
}

TEST_F(Audit, CountsAFrameSentInTheDarkTimeThoughItArrivesAfterwards) {
  command({{1, 2}});
  switch_.wait(9ms);
  CircuitFrame early = frame(1, 2);
  switch_.wait(50ms);
  early.grant = frame(1, 2).grant;
  send_frame(early);
  EXPECT_EQ(dark_packets(), 2);
}

TEST_F(Audit, CountsAFrameThatNamesAnotherGrant) {
  CircuitFrame wrong = frame(0, 1);
  for (const GrantId grant : {GrantId(), grants_[4], GrantId(grants_[0].value + 7)}) {
    wrong.grant = grant;
    send_frame(wrong);
  }
  EXPECT_EQ(dark_packets(), 6);
}

TEST_F(Audit, CountsAFrameUnderTheGrantBeforeItsCircuitWasConfirmedAgain) {
  const GrantId first = grants_[0];
  open(0);
  switch_.wait(1ms);
  CircuitFrame stale = frame(0, 1);
  send_frame(stale);
  EXPECT_EQ(dark_packets(), 0);
  stale.grant = first;
  send_frame(stale);
  EXPECT_EQ(dark_packets(), 2);
}

TEST_F(Audit, CountsWhatIsSentAfterAReleaseWhileTheCircuitIsStillLit) {
  switch_.deliver(kLeader, SwitchPrepare{Token(1), epoch_, {{kSpine, TorId(0), TorId(2)}}});
  ASSERT_EQ(release(0), 1);
  switch_.wait(1ms);
  send_frame(0, 1);
  send_probe(0, 1);
  EXPECT_EQ(dark_packets(), 3);
}

TEST_F(Audit, CountsAFrameThatOvertakesTheReleaseWhichItFollowed) {
  command({{0, 2}});
  read_downlinks();
  Uplink held_up{hosts_[0], recalls_[0]};
  held_up.header.host_time = switch_.now;
  switch_.wait(1ms);
  send_frame(0, 1);
  switch_.deliver(node_of(HostId(0)), held_up);
  EXPECT_EQ(dark_packets(), 2);
}

TEST_F(Audit, CountsAFrameSentPastItsLeaseHoweverLateItArrives) {
  switch_.wait(site_.fabric.control.lease);
  const CircuitFrame lapsed = frame(0, 1);
  send_frame(lapsed);
  switch_.wait(1s);
  open(0);
  send_frame(lapsed);
  EXPECT_EQ(dark_packets(), 4);
  EXPECT_EQ(switch_.record().ledger.dropped[DropCause::kLeaseExpired], ByteCounter());
}

TEST_F(Audit, CountsAFrameUnderTheGrantOfAnEarlierBootOfItsHost) {
  open(0, 2);
  send_frame(0, 1);
  EXPECT_EQ(dark_packets(), 2);
}

TEST_F(Audit, ChargesAFrameForAnEarlierBootOfTheSwitchToThatBoot) {
  CircuitFrame old = frame(0, 1);
  old.grant = grant_id(Incarnation(99), 1);
  send_frame(old);
  EXPECT_EQ(switch_.record().ledger.dropped[DropCause::kSwitchDown], ByteCounter{3000});
}

}  // namespace
}  // namespace heliostat::handshake
