// A leader whose planner cannot keep up with the demand.
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

class OverloadedLeader : public Carrying {
 protected:
  OverloadedLeader() : Carrying(slow_planning()) {}
  static Fabric slow_planning() {
    Fabric fabric = two_of_each_kind();
    fabric.rehearsal.planning_step = 67us;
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

TEST_F(OverloadedLeader, TakesACircuitInUseOnlyAfterSecondsOfWholeRows) {
  send({{0, 8, gbps(60)}});
  int step = 0;
  const auto churn = [&](Duration span) {
    for (const Time end = simulator_.now() + span; simulator_.now() < end; wait(5ms))
      send_ring(1 + (step++ % 7), 8ms);
  };
  churn(2s);
  const int in_use = std::ranges::count(lit(4), circuit(4, 0, 8)) > 0 ? 4 : 5;
  ASSERT_THAT(lit(in_use), testing::Contains(circuit(in_use, 0, 8)));
  const SetDrained drain{{.spine = SpineId(in_use)}, true};
  const OperatorCall& call = start(OperatorCall(replicas_, {RequestId(clients_ + 1), drain}, 1min));
  churn(1s);
  wait(2500ms);
  EXPECT_THAT(lit(in_use), testing::Contains(circuit(in_use, 0, 8)));
  EXPECT_EQ(end(call).outcome, Outcome::kDone);
}

}  // namespace
}  // namespace heliostat::operating
