// A circuit is confirmed only while its receiver shows that it can take traffic.
#include "switch/handshake.h"

namespace heliostat::handshake {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Receiver : public Handshake {
 protected:
  static constexpr Intake kNoCarrier = Intake::nothing(InterfaceState::kNoCarrier);

  // What the leader is told once host 1 has said the same for `span`.
  SwitchStatus status_after(Duration span, Intake intake) {
    for (; span > 0s; span -= 50ms) {
      switch_.wait(50ms);
      send(0, {});
      send(1, {.intake = intake});
      switch_.deliver(kLeader, SwitchCommand{Token(1), kSwitchBoot, {epoch_, Token(1)}, epoch_});
    }
    return take_sent<SwitchStatus>(switch_.out, kLeader).back();
  }
};

TEST_F(Receiver, WithNoCarrierKeepsItsPortsAndGetsItsCircuitOnceLightHasBroughtOne) {
  SwitchStatus status = status_after(20s, kNoCarrier);
  EXPECT_THAT(status.unreached, IsEmpty());
  EXPECT_THAT(status.deaf, IsEmpty());
  command({{0, 5}});
  status = status_after(5s, kNoCarrier);
  EXPECT_THAT(status.deaf, IsEmpty());
  EXPECT_THAT(status.unusable, ElementsAre(TorId(0)));
  EXPECT_THAT(confirmed(), IsEmpty());
  EXPECT_THAT(status_after(100ms, {}).unusable, IsEmpty());
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
}

TEST_F(Receiver, ThatLightGivesNoCarrierIsGivenUpAndLaterTriedAgain) {
  send(1, {.intake = kNoCarrier});
  command({{0, 5}});
  EXPECT_THAT(status_after(11s, kNoCarrier).deaf, testing::Contains(TorId(5)));
  command({{0, kNoTor.value}});
  EXPECT_THAT(status_after(50s, kNoCarrier).deaf, testing::Contains(TorId(5)));
  EXPECT_THAT(switch_.record().limits, ElementsAre("light gave ToR 4 no carrier"));
  EXPECT_THAT(status_after(11s, kNoCarrier).deaf, IsEmpty());
  EXPECT_THAT(switch_.record().limits, IsEmpty());
}

TEST_F(Receiver, ThatRefusesEveryPacketMayStillSendUnlessItsInterfaceIsDown) {
  const SwitchStatus status = status_after(1s, Intake::nothing(InterfaceState::kUp));
  EXPECT_THAT(status.unreached, IsEmpty());
  EXPECT_THAT(status.deaf, ElementsAre(TorId(4), TorId(5), TorId(6), TorId(7)));
  EXPECT_THAT(status_after(1s, Intake::nothing()).unreached, ElementsAre(HostId(1)));
}

TEST_F(Receiver, ThatIsNotListedHoldsUpNoRequest) {
  constexpr Intake kUnlisted = Intake::nothing(InterfaceState::kUnlisted);
  send(1, {.intake = kUnlisted});
  command({{0, 5}});
  const SwitchStatus status = status_after(1s, kUnlisted);
  EXPECT_THAT(status.unreached, IsEmpty());
  EXPECT_THAT(status.unusable, IsEmpty());
  EXPECT_THAT(status.deaf, testing::Contains(TorId(5)));
  EXPECT_THAT(confirmed(), IsEmpty());
}

TEST_F(Receiver, ThatTakesNothingGetsNoCircuitUntilItDoes) {
  send(1, {.intake = Intake::nothing()});
  command({{0, 5}, {1, 2}});
  switch_.wait(20ms);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(1, 2)));
  EXPECT_THAT(switch_.record().limits, ElementsAre("ToR 5 cannot receive on its circuit from ToR 0"));
  send(1, {});
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
  EXPECT_THAT(switch_.record().limits, IsEmpty());
}

TEST_F(Receiver, ThatChangesWhatItTakesHasItsSenderToldAnew) {
  constexpr Intake kLess{.mtu = 1500, .ipv6 = false};
  light({{0, 5}});
  send(1, {.intake = kLess});
  EXPECT_EQ(release(0), 1);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
  EXPECT_EQ(last_intake_, kLess);
  send(1, {.intake = Intake::nothing()});
  EXPECT_EQ(release(0), 1);
  EXPECT_THAT(confirmed(), IsEmpty());
}

TEST_F(Receiver, ThatHangsUpLosesItsCircuitUntilItIsBack) {
  light({{0, 5}});
  switch_.disconnect(node_of(HostId(1)));
  EXPECT_EQ(release(0), 1);
  EXPECT_THAT(confirmed(), IsEmpty());
  open(1, 2);
  EXPECT_THAT(confirmed(), ElementsAre(Pair(0, 5)));
}

TEST_F(Receiver, ThatFallsSilentLosesItsCircuitWithItsLease) {
  light({{0, 5}});
  keep_alive(0, site_.fabric.control.lease_at_switch());
  EXPECT_EQ(release(0), 1);
  EXPECT_THAT(confirmed(), IsEmpty());
}

}  // namespace
}  // namespace heliostat::handshake
