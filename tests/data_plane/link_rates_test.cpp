#include "emulation/data_plane/link_rates.h"

#include <gtest/gtest.h>

#include "support/driver.h"

namespace heliostat {
namespace {

TEST(LinkRates, AHostWhoseClockIsBehindTheModelsTakesItsRatesAtOnceUnlessItIsFarBehind) {
  const Site site{tiny_fabric(), kTinyLayout};
  LinkRates rates(site, HostId(0));
  const Time now{1000s};
  LoadAnswer answer{.sequence = 1, .until = now + 50ms, .rates = {{TorId(0), now + 40ms, gbps(50)}}};
  ASSERT_TRUE(rates.hear(now, answer));
  EXPECT_EQ(Rate(rates.at(0, now).rates->rotor_transit), gbps(50));
  answer = {.sequence = 2, .until = now + 1h};
  ASSERT_TRUE(rates.hear(now, answer));
  EXPECT_EQ(Rate(rates.at(0, now).rates->rotor_transit), Rate());
}

}  // namespace
}  // namespace heliostat
