#include "protocol/route_ranking.h"

#include <gmock/gmock.h>

namespace heliostat {
namespace {

using testing::ElementsAre;

class RouteRankingTest : public testing::Test {
 protected:
  RouteRankingTest() { ranking_.rank(now_); }

  std::vector<std::size_t> order_after(Duration wait) {
    ranking_.rank(now_ += wait);
    return {ranking_.order().begin(), ranking_.order().end()};
  }

  Time now_;
  RouteRanking ranking_{3, 8ms, 1s};
};

TEST_F(RouteRankingTest, CalmRoutesKeepTheOrderOfPreference) {
  ranking_.note(0, 8ms);
  ranking_.note(1, 3ms);
  EXPECT_FALSE(ranking_.rank(now_));
  EXPECT_THAT(ranking_.order(), ElementsAre(0, 1, 2));
}

TEST_F(RouteRankingTest, OneStallCountsUntilItIsForgotten) {
  ranking_.note(0, 30ms);
  ranking_.note(0, 0ms);
  EXPECT_THAT(order_after(0s), ElementsAre(1, 2, 0));
  EXPECT_THAT(order_after(1s), ElementsAre(1, 2, 0));
  EXPECT_THAT(order_after(1s), ElementsAre(0, 1, 2));
}

TEST_F(RouteRankingTest, EquallySlowRoutesDoNotTradePlaces) {
  for (std::size_t turn = 0; turn < 30; ++turn) {
    for (std::size_t route = 0; route < 3; ++route) ranking_.note(route, route == turn % 3 ? 60ms : 40ms);
    EXPECT_THAT(order_after(1s), ElementsAre(0, 1, 2));
  }
}

TEST_F(RouteRankingTest, TheLeastSlowComesFirstIfNoneIsCalm) {
  ranking_.note(0, 200ms);
  ranking_.note(1, 70ms);
  ranking_.note(2, 20ms);
  EXPECT_THAT(order_after(0s), ElementsAre(2, 1, 0));
}

TEST_F(RouteRankingTest, ASlowRouteComesBeforeOneThatCannotBeUsed) {
  ranking_.note(2, 500ms);
  ranking_.set_usable(0, false);
  EXPECT_THAT(order_after(0s), ElementsAre(1, 2, 0));
  ranking_.set_usable(0, true);
  EXPECT_THAT(order_after(0s), ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace heliostat
