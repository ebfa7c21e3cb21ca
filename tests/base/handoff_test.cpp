#include "base/handoff.h"

#include <gtest/gtest.h>

#include <thread>

namespace heliostat {
namespace {

TEST(Handoff, GivesAnotherThreadEveryItemOnceAndInOrder) {
  constexpr int kItems = 30'000;
  Handoff<int> handoff;
  const std::jthread sender([&] {
    for (int item = 0; item < kItems; item += 3) {
      handoff.put(item);
      std::vector<int> more{item + 1, item + 2};
      handoff.put_all(more);
      handoff.put_all(more);
    }
  });
  for (int next = 0; next < kItems; std::this_thread::yield()) {
    for (const int item : handoff.take()) ASSERT_EQ(item, next++);
  }
  EXPECT_TRUE(handoff.take().empty());
}

}  // namespace
}  // namespace heliostat
