#include "experiment/results/record/work_queue.h"

#include <gmock/gmock.h>

#include <atomic>

namespace heliostat {
namespace {

using testing::ElementsAre;

TEST(WorkQueueTest, DoesLessThanABatchInOrderWhenAskedOrEnded) {
  std::vector<int> done;
  {
    WorkQueue queue(true, 100);
    for (const int job : {1, 2}) queue.post([&done, job] { done.push_back(job); });
    queue.catch_up();
    EXPECT_THAT(done, ElementsAre(1, 2));
    queue.post([&] { done.push_back(3); });
  }
  EXPECT_THAT(done, ElementsAre(1, 2, 3));
}

TEST(WorkQueueTest, NeverFallsFarBehind) {
  std::atomic<int> done = 0;
  WorkQueue queue(true, 1'000'000);
  for (int posted = 0; posted < 5000; ++posted) {
    ASSERT_LT(posted - done, 1000);
    queue.post([&] { ++done; });
  }
}

}  // namespace
}  // namespace heliostat
