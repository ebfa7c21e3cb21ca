#include "experiment/results/record/back_office.h"

#include <gmock/gmock.h>

#include <atomic>

namespace heliostat {
namespace {

using testing::ElementsAre;

TEST(BackOfficeTest, DoesLessThanABatchInOrderWhenAskedOrEnded) {
  std::vector<int> done;
  {
    BackOffice office(true, 100);
    for (const int job : {1, 2}) office.post([&done, job] { done.push_back(job); });
    office.catch_up();
    EXPECT_THAT(done, ElementsAre(1, 2));
    office.post([&] { done.push_back(3); });
  }
  EXPECT_THAT(done, ElementsAre(1, 2, 3));
}

TEST(BackOfficeTest, NeverFallsFarBehind) {
  std::atomic<int> done = 0;
  BackOffice office(true, 1'000'000);
  for (int posted = 0; posted < 5000; ++posted) {
    ASSERT_LT(posted - done, 1000);
    office.post([&] { ++done; });
  }
}

}  // namespace
}  // namespace heliostat
