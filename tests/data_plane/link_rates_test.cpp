#include "emulation/data_plane/link_rates.h"

#include <gtest/gtest.h>

#include "support/driver.h"

namespace heliostat {
namespace {

TEST(LinkRates, RatesHoldAsFarAsTheModelHasAnsweredWhateverTimeItNames) {
  const Site site{tiny_fabric(), kTinyLayout};
  LinkRates rates(site, HostId(0));
  const Time now{1000s};
  LoadAnswer answer{.sequence = 1, .until = now + 50ms, .rates = {{TorId(0), now + 40ms, gbps(50)}}};
  ASSERT_TRUE(rates.hear(now, answer));
  answer = {.sequence = 2, .until = now + 1h};
  ASSERT_TRUE(rates.hear(now + 5ms, answer));
  EXPECT_EQ(Rate(rates.at(0, now).rates->rotor_transit), gbps(50));
  EXPECT_TRUE(rates.at(0, now + 4ms).answered);
  EXPECT_FALSE(rates.at(0, now + 5ms).answered);
}

}  // namespace
}  // namespace heliostat
