#include "protocol/event_log.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/driver.h"

namespace heliostat {
namespace {

std::uint64_t oldest_kept(const EventLog& log) {
  Record record{.incarnation = Incarnation(1)};
  log.fill({}, record);
  return record.first_event;
}

TEST(EventLog, KeepsAMinuteOfATrickle) {
  EventLog log;
  for (int tenth = 0; tenth <= 6000; ++tenth) log.add(CircuitDown{.at = kStart + tenth * 100ms});
  EXPECT_EQ(oldest_kept(log), 5400);
}

TEST(EventLog, LosesNothingToAPause) {
  EventLog log;
  log.add(CircuitDown{.at = kStart});
  log.add(CircuitDown{.at = kStart + 3600s});
  EXPECT_EQ(oldest_kept(log), 0);
}

TEST(EventLog, KeepsABoundedPartOfAFlood) {
  EventLog log;
  for (int i = 0; i < 200'000; ++i) log.add(CircuitDown{.at = kStart});
  EXPECT_EQ(oldest_kept(log), 200'000 - (1 << 17));
}

TEST(EventLog, KeepsWhatItsSlowestReaderHasYetToFetch) {
  EventLog log;
  log.keep_for({Role::kClient, 1}, kStart, 0);
  log.keep_for({Role::kClient, 2}, kStart, 0);
  for (int i = 0; i < 200'000; ++i) log.add(CircuitDown{.at = kStart});
  EXPECT_EQ(oldest_kept(log), 0);
  log.keep_for({Role::kClient, 1}, kStart, 9000);
  log.keep_for({Role::kClient, 2}, kStart, 5000);
  log.add(CircuitDown{.at = kStart});
  EXPECT_EQ(oldest_kept(log), 5000);
}

TEST(EventLog, DoesNotWaitForAReaderThatHasGone) {
  EventLog log(10);
  log.keep_for({Role::kClient, 1}, kStart, 0);
  for (int i = 0; i < 99; ++i) log.add(CircuitDown{.at = kStart});
  log.add(CircuitDown{.at = kStart + 11s});
  EXPECT_EQ(oldest_kept(log), 90);
}

// What a replica keeps of so many epochs a second, each of which followed a report from four hosts.
std::size_t bytes_of_epochs(int each_second, int seconds) {
  EventLog log;
  for (int epoch = 0; epoch < each_second * seconds; ++epoch) {
    log.add(StageCommitted{.applied_at = Time(Duration(1s) * epoch / each_second),
                           .stage = {std::vector<Change>(4)},
                           .reports = std::vector<ReportHeard>(4)});
  }
  return log.drain().size() * (sizeof(Event) + 4 * sizeof(Change) + 4 * sizeof(ReportHeard));
}

TEST(EventsOfAReplica, DoNotGrowWithTimeOrPastALimitOnTheRate) {
  EXPECT_EQ(bytes_of_epochs(500, 240), bytes_of_epochs(500, 120));
  EXPECT_EQ(bytes_of_epochs(4000, 70), bytes_of_epochs(2500, 70));
}

// Expected to fail: bug 2803. Memory steps up with each minute that is busier than any before.
TEST(EventsOfAReplica, TakeNoMoreRoomInABusierMinute) {
  const std::size_t allowed = bytes_of_epochs(600, 70) + (8 << 20);
  const std::size_t busier = bytes_of_epochs(1800, 70);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(busier, allowed), "busier");
}

}  // namespace
}  // namespace heliostat
