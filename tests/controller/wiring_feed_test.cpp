#include "control/controller/wiring_feed.h"

#include <gmock/gmock.h>

#include "support/driver.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class WiringFeedTest : public testing::Test {
 protected:
  static constexpr Change kFirst{SpineId(2), TorId(0), TorId(1)};
  static constexpr Change kSecond{SpineId(3), TorId(4), TorId(5)};

  std::vector<WiringNews> news_after(Duration wait, std::uint32_t collector) {
    now_ += wait;
    feed_.advance(now_, [&](SpineId spine) { return spine != closed_; }, out_);
    return take_sent<WiringNews>(out_, {Role::kCollector, collector});
  }

  Site site_{tiny_fabric(), kTinyLayout};
  WiringFeed feed_{site_, Token(3), Wiring(site_.fabric)};
  SpineId closed_;
  Time now_ = kStart;
  Outbox out_;
};

TEST_F(WiringFeedTest, AShardThatAsksGetsAllThatWasProposedAndTheOthersOnlyWhatIsNew) {
  feed_.proposed(now_, {{kFirst}});
  const WiringNews first = news_after(0ms, 1).at(0);
  out_.messages.clear();
  feed_.asked(now_, 0);
  feed_.proposed(now_, {{kSecond}});
  const WiringNews whole = news_after(1ms, 0).at(0);
  EXPECT_TRUE(whole.whole);
  EXPECT_THAT(whole.changes, ElementsAre(kFirst, kSecond));
  const WiringNews next = news_after(0ms, 1).at(0);
  EXPECT_THAT(next.changes, ElementsAre(kSecond));
  EXPECT_EQ(next.sequence, first.sequence + 1);
}

TEST_F(WiringFeedTest, TellsOfASpineThatClosesAndIsOtherwiseSilent) {
  EXPECT_THAT(news_after(1ms, 0).at(0).open, ElementsAre(SpineId(2), SpineId(3)));
  EXPECT_THAT(news_after(1s, 0), IsEmpty());
  closed_ = SpineId(2);
  EXPECT_THAT(news_after(1ms, 0).at(0).open, ElementsAre(SpineId(3)));
}

}  // namespace
}  // namespace heliostat
