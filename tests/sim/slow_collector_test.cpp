// Needs that reach the leader through collectors, of which some keep stalling.
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

class SlowCollector : public Carrying {
 protected:
  SlowCollector() : Carrying(without_straight_reports()) {}

  static Fabric without_straight_reports() {
    Fabric fabric = two_of_each_kind();
    fabric.rehearsal.packet_budget = 2000;
    fabric.control.stale_after = 400ms;  // So that no host leaves its collector within 100 ms.
    return fabric;
  }
  std::size_t circuits() { return lit(4).size() + lit(5).size(); }
};

TEST_F(SlowCollector, HoldsUpNoNeed) {
  conditions_.slow[{host(0), {Role::kCollector, 0}}] = 80ms;
  send({{0, 5, gbps(80)}});
  wait(50ms);
  EXPECT_EQ(circuits(), 1);
}

// The changes that come late start from rows which the leader has since had replaced.
TEST_F(SlowCollector, LeavesNoHostStaleOnceItsOwnCopiesArrive) {
  conditions_.slow[{host(0), {Role::kCollector, 0}}] = 60ms;
  send({{1, 9, gbps(80)}});
  for (int dst = 4; dst < 16; ++dst, wait(23ms)) send({{0, dst, gbps(80)}}, 40ms);
  for (int look = 0; look < 20; ++look, wait(37ms))
    ASSERT_THAT(leader().second.stale_hosts, testing::IsEmpty());
  wait(100ms);
  EXPECT_TRUE(std::ranges::count(lit(4), circuit(4, 1, 9)) + std::ranges::count(lit(5), circuit(5, 1, 9)));
}

}  // namespace
}  // namespace heliostat::operating
