#include "control/controller/live/cut_hosts.h"

#include <gmock/gmock.h>

#include "fabric/wiring.h"
#include "support/driver.h"

namespace heliostat {
namespace {

// A box for each ToR, of which all but the first few are off.
class BoxesOff : public testing::Test {
 protected:
  static constexpr std::size_t kBoxes = 1024;
  static constexpr std::size_t kOn = 8;

  BoxesOff() {
    for (const SpineId spine : wiring_.spines()) cut_.set_serving(spine, true);
    for (const HostId host : id_range<HostId>(0, kOn)) reporting_.insert(host);
    for (const SpineId spine : wiring_.spines()) reach_up_to(spine, kOn);
    wait(10s);
  }

  void reach_up_to(SpineId spine, std::size_t end) {
    SwitchStatus status;
    std::ranges::copy(id_range<HostId>(end, kBoxes), std::back_inserter(status.unreached));
    cut_.hear(spine, std::exchange(statuses_[spine], status), status);
  }

  void wait(Duration span) {
    std::vector<SpineEnds> spines;
    for (const SpineId spine : wiring_.spines())
      spines.push_back({spine, &statuses_[spine], &wiring_[spine], true, true});
    for (const Time end = now_ + span; now_ < end; now_ += fabric_.control.report_period)
      cut_.update(now_, spines, [&](HostId host) { return reporting_.contains(host); }, changed_);
  }

  [[nodiscard]] std::size_t cut_ports(SpineId spine) const {
    std::vector<SwitchPort> ports;
    cut_.add_ports(spine, ports);
    return ports.size();
  }

  const Fabric fabric_{.tors = kBoxes};
  const Layout layout_{.tors = kBoxes, .hosts = kBoxes};
  const Wiring wiring_{fabric_};
  const SpineId first_{fabric_.first_spine(SpineKind::kDemandAware)};
  CutHosts cut_{fabric_, layout_};
  std::map<SpineId, SwitchStatus> statuses_;
  std::set<HostId> reporting_;
  std::set<SpineId> changed_;
  Time now_ = kStart;
};

TEST_F(BoxesOff, AreNotJudgedAgainWhileNothingChanges) {
  const std::uint64_t before = cut_.judged();
  wait(10s);
  EXPECT_EQ(cut_.judged(), before);
  EXPECT_TRUE(cut_.excuses({first_, TorId(0), TorId(kOn)}, statuses_[first_]));
  EXPECT_EQ(cut_.reach(HostId(kOn - 1)), true);
  EXPECT_EQ(cut_.reach(HostId(kOn)), false);
  EXPECT_THAT(changed_, testing::IsEmpty());
}

TEST_F(BoxesOff, OneThatOnlyReportsIsCutOnceThatHasLastedAndNoOtherIsJudged) {
  const std::uint64_t before = cut_.judged();
  reporting_.insert(HostId(kOn));
  wait(fabric_.control.quiet_after);
  EXPECT_EQ(cut_ports(first_), 0);
  EXPECT_FALSE(cut_.excuses({first_, TorId(0), TorId(kOn)}, statuses_[first_]));
  wait(fabric_.control.report_period);
  EXPECT_EQ(cut_ports(first_), 2);
  EXPECT_EQ(cut_.judged(), before + 2);
}

TEST_F(BoxesOff, ASpineThatAloneMissesABoxIsRememberedUntilItHasServedItForAWhile) {
  for (const SpineId spine : wiring_.spines()) {
    if (spine != first_) reach_up_to(spine, kOn + 1);
  }
  wait(1s);
  EXPECT_THAT(changed_, testing::ElementsAre(first_));
  EXPECT_THAT(cut_.faults(first_).tors, testing::ElementsAre(TorId(kOn)));
  reach_up_to(first_, kOn + 1);
  wait(fabric_.control.quiet_after);
  EXPECT_EQ(cut_ports(first_), 0);
  EXPECT_THAT(cut_.faults(first_).tors, testing::ElementsAre(TorId(kOn)));
  wait(1s);
  EXPECT_THAT(cut_.faults(first_).tors, testing::IsEmpty());
}

}  // namespace
}  // namespace heliostat
