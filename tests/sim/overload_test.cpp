// A leader whose planner cannot keep up with the demand.
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

class OverloadedLeader : public Carrying {
 protected:
  OverloadedLeader() : Carrying(slow_planning()) {}
  static Fabric slow_planning() {
    Fabric fabric = two_of_each_kind();
    fabric.rehearsal.planning_step = 200us;
    return fabric;
  }

  void send_ring(int distance, Duration span) {
    std::vector<Stream> ring;
    ring.reserve(16);
    for (int src = 0; src < 16; ++src) ring.push_back({src, (src + distance) % 16, gbps(60)});
    send(ring, span);
  }
};

TEST_F(OverloadedLeader, KeepsItsTermAndSaysSoUntilTheDemandSettles) {
  const Token term = leader().second.term;
  EXPECT_FALSE(leader().second.overloaded);
  for (int step = 0; step < 80; ++step) {
    send_ring(1 + (step % 15), 20ms + 1ms * (step % 7));
    wait(20ms);
  }
  EXPECT_TRUE(leader().second.overloaded);
  wait(3s);
  EXPECT_FALSE(leader().second.overloaded);
  EXPECT_EQ(leader().second.term, term);
}

}  // namespace
}  // namespace heliostat::operating
