#include "agents/tor/own_traffic_watch.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

// Racks 6 and 7 are absent, and rack 2 is only drained.
class SpreadBesideAbsentRacks : public testing::Test {
 protected:
  SpreadBesideAbsentRacks() {
    for (const int tor : {2, 6, 7}) drains_.set({.tor = TorId(tor)}, true);
  }

  static Fabric partly_built() {
    Fabric fabric;
    fabric.tors = 8;
    fabric.absent = {{TorId(6), TorId(7)}};
    return fabric;
  }
  void send(TorId dst, bool sends) {
    const ShortRate some(Rate(1'000'000'000));
    watch_.count(
        std::array{RateChange{TorId(0), dst, sends ? ShortRate() : some, sends ? some : ShortRate()}});
  }
  std::vector<TorId> busy(bool emulated = true) { return watch_.among(now_ += 1s, drains_, emulated); }

  const Fabric fabric_ = partly_built();
  OwnTrafficWatch watch_{fabric_};
  DrainSet drains_;
  Time now_;
};

TEST_F(SpreadBesideAbsentRacks, OnlyANamedPairKeepsOneBusy) {
  EXPECT_TRUE(busy().empty());
  send(kAllTors, true);
  EXPECT_EQ(busy(), std::vector{TorId(2)});
  send(TorId(7), true);
  EXPECT_EQ(busy(), (std::vector{TorId(2), TorId(7)}));
}

TEST_F(SpreadBesideAbsentRacks, OneThatWasBroughtInStaysBusyUntilTheTrafficPauses) {
  busy();
  send(kAllTors, true);
  drains_.set({.tor = TorId(6)}, false);
  busy();
  drains_.set({.tor = TorId(6)}, true);
  EXPECT_EQ(busy(), (std::vector{TorId(2), TorId(6)}));
  send(kAllTors, false);
  busy();
  EXPECT_TRUE(busy().empty());
  send(kAllTors, true);
  EXPECT_EQ(busy(), std::vector{TorId(2)});
}

TEST_F(SpreadBesideAbsentRacks, ARealTorsLightPairsMayReachAny) {
  busy(false);
  send(kAllTors, true);
  EXPECT_EQ(busy(false), std::vector{kAllTors});
}

}  // namespace
}  // namespace heliostat
