// Replicas that get a processor only now and then.
#include "consensus/cluster_fixture.h"

namespace heliostat {
namespace {

// The election needs all five. Three run for 3 ms about once a second, so their answers rarely come together.
TEST_F(Five, ElectALeaderAfterAPowerCutThoughMostAreStarved) {
  Random random(1);
  for (int cuts = 0; cuts < 10; ++cuts) {
    for (const int id : {0, 1, 2, 3, 4}) restart(id);
    std::map<int, Time> stops_at{{2, now()}, {3, now()}, {4, now()}};
    for (const Time deadline = now() + 15s; leader() < 0; run_for(1ms)) {
      ASSERT_LT(now(), deadline) << cuts;
      for (auto& [id, at] : stops_at) {
        if (now() < at) continue;
        const Duration span = random.between(400ms, 1500ms);
        pause(id, span);
        at = now() + span + 3ms;
      }
    }
  }
}

}  // namespace
}  // namespace heliostat
