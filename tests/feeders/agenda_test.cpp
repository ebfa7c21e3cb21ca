#include "emulation/feeders/agenda.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace heliostat {
namespace {

struct Item {
  Duration at;
};

TEST(Agenda, YieldsAllTheEarliestItemsWhateverTheOrderOfPushesAndTakes) {
  Random random(1);
  Agenda<Item> agenda;
  std::multiset<Duration> expected;
  Duration now{};
  for (int turn = 0; turn < 20'000; ++turn) {
    const bool growing = turn / 2000 % 2 == 0;
    if (expected.empty() || random.chance(growing ? 0.8 : 0.25)) {
      agenda.push({*expected.insert(now + Duration(random.between(0, 300) << (turn % 3 * 15)))});
    } else {
      now = *expected.begin();
      const std::vector<Item>& due = agenda.take_due();
      ASSERT_EQ(due.size(), expected.erase(now));
      for (const Item& item : due) ASSERT_EQ(item.at, now);
    }
    ASSERT_EQ(agenda.next_due(), expected.empty() ? Duration::max() : *expected.begin());
  }
}

}  // namespace
}  // namespace heliostat
