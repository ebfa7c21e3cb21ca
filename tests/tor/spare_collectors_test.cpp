#include "agents/tor/spare_collectors.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "support/driver.h"

namespace heliostat {
namespace {

class Spares : public testing::Test {
 protected:
  Spares() {
    for (int spare = 0; spare < 3; ++spare) answer({});
  }

  // Waits for the next call, which the collectors answer after these delays. The others stay silent.
  void answer(const std::multimap<Duration, std::uint32_t>& delays, bool cut_off = false) {
    while (spares_.call(now_, 0).empty()) now_ += 10ms;
    const Time called_at = now_;
    for (const auto& [delay, collector] : delays)
      spares_.heard(now_ = called_at + delay, collector, {.cut_off = cut_off});
  }
  std::optional<std::uint32_t> choice(std::uint32_t own = 0) { return spares_.choose(now_, own); }

  Time now_ = kStart;
  SpareCollectors spares_{{.tors = 16, .hosts = 16, .collectors = 8}, HostId(0), kStart};
};

TEST_F(Spares, NoneIsChosenUntilOneAnswersAndHearsTheLeader) {
  EXPECT_EQ(choice(), std::nullopt);
  answer({{1ms, 1}, {1ms, 2}, {1ms, 3}}, true);
  EXPECT_EQ(choice(), std::nullopt);
  answer({{1ms, 3}});
  EXPECT_EQ(choice(), 3);
}

TEST_F(Spares, OneThatHasStalledIsPassedOverForAWhile) {
  answer({{1ms, 2}, {1ms, 3}, {30ms, 1}});
  EXPECT_EQ(choice(), 2);
  answer({{1ms, 1}, {1ms, 2}, {1ms, 3}});
  EXPECT_EQ(choice(), 2);
  for (const Time end = now_ + 5s; now_ < end;) answer({{1ms, 1}, {1ms, 2}, {1ms, 3}});
  EXPECT_EQ(choice(), 1);
}

TEST_F(Spares, OneIsLeftWhileItsAnswerIsStillOverdue) {
  answer({{1ms, 1}, {1ms, 2}, {1ms, 3}});
  answer({{1ms, 2}, {1ms, 3}});
  now_ += 10ms;
  EXPECT_EQ(choice(), 2);
}

TEST_F(Spares, TheHostsOwnStallChangesNothing) {
  answer({{1ms, 1}, {1ms, 2}, {1ms, 3}});
  answer({{50ms, 3}, {51ms, 2}, {52ms, 1}});
  EXPECT_EQ(choice(), 1);
}

TEST_F(Spares, NeitherTheHostsOwnCollectorNorALostOneIsChosen) {
  answer({{1ms, 1}, {1ms, 2}, {1ms, 3}});
  spares_.disconnected(2);
  EXPECT_EQ(choice(1), 3);
}

TEST_F(Spares, CallsComeMoreOftenWhileCopiesAreSent) {
  answer({{1ms, 1}, {1ms, 2}, {1ms, 3}});
  EXPECT_THAT(spares_.call(now_ + 300ms, 0), testing::IsEmpty());
  spares_.note_use(now_);
  EXPECT_THAT(spares_.call(now_ + 300ms, 0), testing::SizeIs(3));
}

TEST_F(Spares, CallsAreRareWhileEveryAnswerIsSlow) {
  for (int call = 0; call < 2; ++call) answer({{300ms, 1}, {300ms, 2}, {300ms, 3}});
  EXPECT_THAT(spares_.call(now_ + 4s, 0), testing::IsEmpty());
  EXPECT_THAT(spares_.call(now_ + 5s, 0), testing::SizeIs(3));
}

TEST(SpareCollectors, AHostThatStartsCallsOneMoreEachTime) {
  SpareCollectors spares({.tors = 16, .hosts = 16, .collectors = 8}, HostId(0), kStart);
  for (int call = 1; call < 6; ++call)
    EXPECT_THAT(spares.call(kStart + call * 1s, 0), testing::SizeIs(std::min(call, 3)));
}

TEST(SpareCollectors, TheHostsOfOneCollectorSpreadOverAllTheOthers) {
  std::set<std::uint32_t> first;
  for (int host = 2; host < 56; host += 8) {
    SpareCollectors spares({.tors = 56, .hosts = 56, .collectors = 8}, HostId(host), kStart);
    first.insert(spares.call(kStart + 1s, 2).at(0));
  }
  EXPECT_THAT(first, testing::ElementsAre(0, 1, 3, 4, 5, 6, 7));
}

}  // namespace
}  // namespace heliostat
