#include <gtest/gtest.h>

#include "control/controller/requests/voters_date.h"
#include "control/controller/reservations/book_clock.h"

namespace heliostat {
namespace {

TEST(VotersDate, DatesThatWereHeardLongAgoDoNotCount) {
  VotersDate dates(ReplicaId(0));
  for (const int voter : {1, 2, 3}) dates.heard(Time(), ReplicaId(voter), Time(10min));
  const Time now(1min);
  dates.heard(now, ReplicaId(4), now);
  EXPECT_EQ(dates.read(now, now, ReplicaSet::first(5)), std::nullopt);
  dates.heard(now, ReplicaId(3), now);
  EXPECT_EQ(dates.read(now, now, ReplicaSet::first(5)), now);
}

TEST(BookClock, SlowCommitsCountAndAStallDoesNot) {
  BookClock clock(ControlSettings{}, Time(), Time());
  for (Time now; now <= Time(3s); now += 300ms) clock.note_turn(now, true);
  EXPECT_EQ(clock.read(Time(3s)), Time(3s));
  clock.note_turn(Time(9s), true);
  EXPECT_EQ(clock.read(Time(9s)), Time(3s));
}

}  // namespace
}  // namespace heliostat
