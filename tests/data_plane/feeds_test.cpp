// How a host tells its feeders apart.
#include <gtest/gtest.h>

#include "emulation/data_plane/ingress_handler.h"
#include "support/driver.h"

namespace heliostat {
namespace {

class Feeds : public testing::Test {
 protected:
  static constexpr Incarnation kBoot{7};

  ArrivalAck offer(std::uint64_t feed, std::uint64_t sequence, Bytes bytes) {
    return handler_.accept(now_ += 1ms, {.feed = feed,
                                         .host = kBoot,
                                         .sequence = sequence,
                                         .trace_start = kStart,
                                         .steps = {{.src = TorId(0), .end = 1ms, .runs = 1}},
                                         .runs = {{TorId(1), bytes}}});
  }
  void let_others_pass(int count) {
    for (int i = 0; i < count; ++i) handler_.greet(now_ += 1ms, {.feed = next_other_++});
  }

  const Site site_{tiny_fabric(), kTinyLayout};
  Ledger ledger_;
  ByteTimeline timeline_{site_.fabric, ledger_};
  IngressHandler handler_{site_, HostId(0), kBoot, ledger_, timeline_};
  Time now_ = kStart;
  std::uint64_t next_other_ = 100;
};

TEST_F(Feeds, ALongOneOutlastsAnyNumberOfShortOnes) {
  handler_.greet(now_, {.feed = 1});
  for (std::uint64_t batch = 1; batch <= 30; ++batch) {
    let_others_pass(100);
    EXPECT_EQ(offer(1, batch, Bytes(10)).accepted.value, 10 * batch);
  }
}

TEST_F(Feeds, OneThatWasForgottenInItsSilenceGoesOnFromItsOwnCount) {
  handler_.greet(now_, {.feed = 1});
  const ArrivalAck first = offer(1, 1, Bytes(10));
  let_others_pass(3000);
  EXPECT_FALSE(offer(1, 2, Bytes(5)).known);
  handler_.greet(now_, {.feed = 1, .host = kBoot, .sequence = 2, .accepted = first.accepted});
  EXPECT_EQ(offer(1, 2, Bytes(5)).accepted.value, 10);
  EXPECT_EQ(offer(1, 3, Bytes(7)).accepted.value, 17);
  EXPECT_EQ(ledger_.accepted.value, 17);
}

}  // namespace
}  // namespace heliostat
