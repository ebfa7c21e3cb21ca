// The driver and the emulated device, with their threads but without gRPC between them.
#include "emulation/device/gnmi_device.h"

#include <gmock/gmock.h>

#include <mutex>
#include <thread>

#include "drivers/gnmi/gnmi_driver.h"
#include "emulation/device/ocs_config.h"

namespace heliostat {
namespace {

using testing::ElementsAre;

class SharedTarget final : public GnmiTarget {
 public:
  explicit SharedTarget(GnmiTarget& target) : target_(target) {}

  GnmiResult<GnmiTime> set(const GnmiSet& request) override { return target_.set(request); }
  std::unique_ptr<GnmiStream> subscribe(const std::vector<std::string>& paths) override {
    return target_.subscribe(paths);
  }

 private:
  GnmiTarget& target_;
};

class DriverAndDevice : public testing::Test, public Forwarder {
 protected:
  void forward(std::span<const Path> changes) override {
    const std::scoped_lock lock(mutex_);
    forwarded_.insert(forwarded_.end(), changes.begin(), changes.end());
  }
  std::vector<Path> forwarded() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(forwarded_, {});
  }

  std::unique_ptr<SwitchDriver> claim(Authority authority) {
    auto driver = make_gnmi_driver({.timeout = 60s, .cabling = straight_cabling(fabric_.tors)},
                                   fabric_.demand_aware, std::make_unique<SharedTarget>(*device_), [] {});
    driver->apply({}, authority, {});
    return driver;
  }
  static DeviceNews await(SwitchDriver& driver, bool (*wanted)(const DeviceNews&)) {
    for (int tries = 0; tries < 60'000; ++tries) {
      DeviceNews news;
      driver.poll({}, news);
      if (wanted(news)) return news;
      std::this_thread::sleep_for(1ms);
    }
    throw std::runtime_error("the news never came");
  }
  static bool has_contents(const DeviceNews& news) { return news.contents.has_value(); }
  static bool has_reports(const DeviceNews& news) { return !news.ports.empty(); }

  static constexpr Authority kOld{Epoch(1), Token(9)};
  static constexpr Authority kNew{Epoch(2), Token(3)};
  static constexpr PortSetting kCircuit{TorId(0), TorId(1)};

  std::mutex mutex_;
  std::vector<Path> forwarded_;
  Fabric fabric_{.tors = 4};
  std::unique_ptr<GnmiTarget> device_ =
      make_gnmi_device(fabric_, {.failed = {{TorId(3), true}}, .forwarder = this});
};

TEST_F(DriverAndDevice, ForwardsFromBeforeItSaysTunedUntilItMoves) {
  const auto driver = claim(kOld);
  EXPECT_THAT(*await(*driver, has_contents).failed, ElementsAre(SwitchPort{TorId(3), true}));
  driver->apply({}, kOld, std::array{PortSetting{TorId(2), TorId(0), true}, kCircuit});
  EXPECT_THAT(await(*driver, has_reports).ports, ElementsAre(PortReport{TorId(0), true}));
  EXPECT_THAT(forwarded(), ElementsAre(Path{TorId(0), TorId(1)}));
  driver->apply({}, kOld, std::array{PortSetting{TorId(0), TorId(2)}});
  await(*driver, has_reports);
  EXPECT_THAT(forwarded(), ElementsAre(Path{TorId(0), kNoTor}, Path{TorId(0), TorId(2)}));
}

TEST_F(DriverAndDevice, ALaterAgentReadsTheCircuitsAndShutsTheEarlierOneOut) {
  const auto earlier = claim(kOld);
  await(*earlier, has_contents);
  earlier->apply({}, kOld, {&kCircuit, 1});
  await(*earlier, has_reports);
  const auto later = claim(kNew);
  EXPECT_THAT(*await(*later, has_contents).contents, ElementsAre(kCircuit));
  earlier->apply({}, kOld, std::array{PortSetting{TorId(0), kNoTor}});
  await(*earlier, [](const DeviceNews& news) { return news.lost; });
  EXPECT_THAT(forwarded(), ElementsAre(Path{TorId(0), TorId(1)}));
}

TEST(OcsConfig, ASetThatFailsChangesNothing) {
  const OcsModel model;
  const auto connect = [&](std::string_view a, std::string_view b) {
    return GnmiUpdate{model.for_connection(model.connection_path, a, b),
                      model.for_connection(model.connection_value, a, b)};
  };
  OcsConfig config(4);
  ASSERT_TRUE(config.apply({.updates = {connect("1A", "2B")}}));
  for (const GnmiUpdate& bad : {connect("4A", "2B"), connect("5A", "1B"), connect("4B", "1A"),
                                GnmiUpdate{"/other", "1"}, GnmiUpdate{connect("4A", "1B").path, "{"}}) {
    EXPECT_FALSE(config.apply({.deletes = {connect("1A", "2B").path}, .updates = {connect("3A", "2B"), bad}}))
        << bad.path;
    EXPECT_EQ(config.setting(TorId(0)).dst, TorId(1));
    EXPECT_EQ(config.setting(TorId(2)).dst, kNoTor);
  }
}

}  // namespace
}  // namespace heliostat
