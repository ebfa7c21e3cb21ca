#include "runtime/clients/request_ids.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

RequestIds ids_of_applying(const Fabric& fabric) {
  return ids_of({RequestId(7), ApplyFabric{list_settings(fabric)}}, false);
}

// Logs hold these ids. If a new key or default changes the present one, the old one must become a former id.
TEST(RequestIds, AFabricFileKeepsTheIdsThatEarlierReleasesGaveIt) {
  constexpr RequestId kOfRelease6(6060539107800558329U);
  constexpr RequestId kOfRelease7(3936436287022229957U);
  const RequestIds ids = ids_of_applying({});
  EXPECT_EQ(ids.present.value, kOfRelease7.value);
  ASSERT_EQ(ids.former.size(), 1);
  EXPECT_EQ(ids.former.front().value, kOfRelease6.value);
}

TEST(RequestIds, AFileThatNeedsALaterKeyRepeatsNoEarlierRequest) {
  Fabric fabric;
  fabric.demand_aware.duplex = true;
  EXPECT_TRUE(ids_of_applying(fabric).former.empty());
}

}  // namespace
}  // namespace heliostat
