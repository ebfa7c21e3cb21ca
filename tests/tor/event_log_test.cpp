#include "protocol/event_log.h"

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

}  // namespace
}  // namespace heliostat
