#include "runtime/threaded_forecasts.h"

#include <gtest/gtest.h>

#include <semaphore>

#include "control/forecast/standing_guesses.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

class ThreadedForecastsTest : public testing::Test {
 protected:
  // Calls advance() only when a replica would, so a wake that is lost makes the test hang.
  void advance_until_guesses(std::size_t count) {
    while (true) {
      const Forecaster::Slice slice = forecasts_->advance(clock_now(), [&](TorId) { return row_.view(); });
      guesses_.take(slice.news);
      if (guesses_.all().size() == count) return;
      if (slice.next == kNever) woken_.acquire();
    }
  }

  Forecaster& reserved() {
    while (!forecasts_->reserve()) woken_.acquire();
    return forecasts_->forecaster();
  }

  // Its guesses open two seconds ahead, and last as long.
  const Fabric fabric_{.tors = 8, .demand_aware = {.reconfiguration = 500ms}};
  DemandRow row_{.src = TorId(0)};
  StandingGuesses guesses_{fabric_};
  std::counting_semaphore<> woken_{0};
  const std::unique_ptr<Forecasts> forecasts_ = forecast_on_own_thread(fabric_, [this] { woken_.release(); });
};

TEST_F(ThreadedForecastsTest, ANoticeBecomesAGuessThatTheNextRowFulfils) {
  const Notice notice{clock_now() + 2s, 10s, gbps(190) * 10s, TorId(0), TorId(1)};
  reserved().announce(clock_now(), "job", std::array{notice});
  advance_until_guesses(1);
  EXPECT_EQ(guesses_.all().at(0).circuits, 2);

  row_.pairs.push_back({TorId(1), gbps(190)});
  forecasts_->heard(TorId(0));
  advance_until_guesses(0);
  EXPECT_EQ(reserved().outlook("job").value().score.right, 2);
}

TEST_F(ThreadedForecastsTest, AReservationThatMeetsASliceIsWoken) {
  for (std::size_t sent = 1; sent <= 500; ++sent) {
    const Notice notice{clock_now() + 1h, 10s, gbps(190) * 10s, TorId(0), TorId(1)};
    reserved().announce(clock_now(), "job", std::array{notice});
    ASSERT_EQ(reserved().outlook("job").value().notices_ahead, sent);
    std::ignore = forecasts_->totals();
    forecasts_->advance(clock_now(), [&](TorId) { return row_.view(); });
  }
}

}  // namespace
}  // namespace heliostat
