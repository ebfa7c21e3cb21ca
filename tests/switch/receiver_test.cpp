// A circuit is confirmed only while its receiver shows that it can take traffic.
#include "switch/handshake.h"

namespace heliostat::handshake {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Receiver : public Handshake {};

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
