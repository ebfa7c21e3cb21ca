#include "control/controller/live/device_twins.h"

#include <gmock/gmock.h>

#include "support/driver.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class DeviceTwins : public testing::Test {
 protected:
  std::map<DeviceId, DeviceId> twins() {
    return find_twins(site_.cabling, kSpines,
                      [&](SpineId spine) { return heard_.contains(spine) ? &heard_.at(spine) : nullptr; });
  }

  static constexpr std::array kSpines{SpineId(2), SpineId(3)};
  const Site site_{tiny_fabric(), {.tors = 8, .hosts = 2}};
  const DeviceId first_ = site_.cabling.devices(kSpines[0]).front();
  const DeviceId second_ = site_.cabling.devices(kSpines[1]).front();
  std::map<SpineId, SwitchStatus> heard_;
};

TEST_F(DeviceTwins, AreThoseWithOneIdentity) {
  heard_[kSpines[0]].identities = {{first_}};
  heard_[kSpines[1]].identities = {{second_}};
  EXPECT_THAT(twins(), IsEmpty());
  heard_[kSpines[0]].identities = {{first_, 7}};
  heard_[kSpines[1]].identities = {{second_, 9}};
  EXPECT_THAT(twins(), IsEmpty());
  heard_[kSpines[1]].identities = {{second_, 7}};
  EXPECT_THAT(twins(), ElementsAre(Pair(first_, second_), Pair(second_, first_)));
}

TEST_F(DeviceTwins, StaySoUntilTheOtherIsKnownToDiffer) {
  heard_[kSpines[0]].identities = {{first_, 7, second_}};
  EXPECT_THAT(twins(), ElementsAre(Pair(first_, second_))) << "a new leader has not heard the other";
  heard_[kSpines[1]].identities = {{second_}};
  EXPECT_THAT(twins(), ElementsAre(Pair(first_, second_))) << "the other has restarted";
  heard_[kSpines[1]].identities = {{second_, 9}};
  EXPECT_THAT(twins(), IsEmpty());
  heard_[kSpines[1]].identities = {};
  EXPECT_THAT(twins(), IsEmpty());
}

}  // namespace
}  // namespace heliostat
