// A host or a switch restarts while a paused gateway holds frames of its earlier boot. Bug 4302.
#include <gmock/gmock.h>

#include "live/virtual_gateways.h"

namespace heliostat {
namespace {

TEST(LateBoot, AGatewayThatWakesNeitherRevivesTheDeadBootNorBlamesTheLivingOne) {
  for (const bool of_host : {false, true}) {
    SCOPED_TRACE(of_host);
    VirtualGateways cluster({.gateways = 2});
    const NodeId restarted = of_host ? cluster.hosts().front() : cluster.switches().back();
    const NodeId observer = of_host ? cluster.switches().back() : cluster.hosts().front();
    cluster.pause(gateway_numbered(0), 3s);
    cluster[restarted].say(observer, false);
    cluster.run(5ms);
    cluster.kill(restarted);
    cluster.start(restarted);
    cluster.run(2900ms);

    cluster[observer].told_dead.clear();
    const auto taken_beyond_sent = [&] {
      return cluster[observer].received[restarted].messages - cluster[restarted].sent[observer];
    };
    const std::uint64_t of_dead_boot = taken_beyond_sent();
    cluster.run(1s);
    EXPECT_THAT(cluster[observer].told_dead, testing::IsEmpty());
    EXPECT_EQ(taken_beyond_sent(), of_dead_boot);
  }
}

}  // namespace
}  // namespace heliostat
