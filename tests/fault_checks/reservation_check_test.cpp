// Which swaps of a job's circuits the fault simulation excuses.
#include "faults/checks/reservation_check.h"

#include <gtest/gtest.h>

#include "faults/violation.h"
#include "support/driver.h"

namespace heliostat::faults {
namespace {

// The job has 0->1 on the first spine, and 0->2 on the second. It swaps them, as the first is closed to
// ToR 1.
class CheckedSwap : public testing::Test {
 protected:
  CheckedSwap() {
    const Reserve asked{"a",
                        {{TorId(0), TorId(1), site_.fabric.link}, {TorId(0), TorId(2), site_.fabric.link}}};
    check_.commit({.standing = {job_}}, &asked, limits_);
    job_.moving_to = {from_zero(0, 2), from_zero(1, 1)};
    job_.displaces = job_.circuits;
  }

  static Fabric three_spines() {
    Fabric fabric = tiny_fabric();
    fabric.demand_aware.spines = 3;
    return fabric;
  }
  [[nodiscard]] Circuit from_zero(std::size_t spine, int dst) const {
    return {site_.fabric.spines(SpineKind::kDemandAware)[spine], TorId(0), TorId(dst)};
  }
  void swap() { check_.commit({.standing = {job_}}, nullptr, limits_); }

  Site site_{three_spines(), kTinyLayout};
  Wiring wiring_{site_.fabric};
  std::set<Circuit> closed_{from_zero(0, 1), from_zero(2, 1)};
  ReservationCheck::Limits limits_{
      .wiring = wiring_, .is_open = [this](const Circuit& each) { return !closed_.contains(each); }};
  Reservation job_{.job = "a", .circuits = {from_zero(0, 1), from_zero(1, 2)}};
  ReservationCheck check_{site_};
};

TEST_F(CheckedSwap, IsRefusedIfOneCircuitCouldHaveMadeWayInTheLight) { EXPECT_THROW(swap(), Violation); }

TEST_F(CheckedSwap, IsExcusedForThreeSecondsIfNoneCould) {
  closed_.insert(from_zero(2, 2));
  swap();
  check_.commit({.clock = Time(2s)}, nullptr, limits_);
  EXPECT_THROW(check_.commit({.clock = Time(3s)}, nullptr, limits_), Violation);
}

}  // namespace
}  // namespace heliostat::faults
