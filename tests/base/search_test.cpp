#include "base/search.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace heliostat {
namespace {

TEST(FirstFrom, AgreesWithLowerBoundAtEverySizeAndKey) {
  std::vector<int> items;
  for (int size = 0; size <= 70; items.push_back(size++ / 2 * 3)) {
    for (int key = -1; key <= 2 * size; ++key) {
      ASSERT_EQ(first_from(items, key, std::identity()), std::ranges::lower_bound(items, key))
          << size << " " << key;
    }
  }
}

}  // namespace
}  // namespace heliostat
