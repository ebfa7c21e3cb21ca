#include "cli/threaded_link_solver.h"

#include <gtest/gtest.h>

#include <future>
#include <mutex>
#include <thread>

#include "runtime/system/clock.h"

namespace heliostat {
namespace {

// The solver's thread is held in its first wake-up, which stands for a solution that takes very long.
TEST(ThreadedLinkSolver, ItsSpineCarriesOnWhileItIsBusyAndLosesNoReport) {
  const Site site(Fabric{.tors = 64}, {.tors = 64, .hosts = 1});
  std::promise<void> woken;
  std::promise<void> go_on;
  std::once_flag first;
  const std::unique_ptr<LinkSolver> solver = solve_links_on_own_thread(site, [&] {
    std::call_once(first, [&] {
      woken.set_value();
      go_on.get_future().wait();
    });
  });
  const Time start = clock_now() - 100ms;
  LoadAnswer newest{.until = kLongAgo};
  const auto take_answers = [&] {
    solver->advance(clock_now(), [&](HostId /*host*/, LoadAnswer answer) {
      EXPECT_EQ(answer.refused, 0);
      newest = std::move(answer);
    });
  };
  solver->hear(HostId(0), {.sequence = 1,
                           .restates = true,
                           .continues = true,
                           .from = start,
                           .until = start + 40ms,
                           .changes = {{TorId(0), TorId(1), start, gbps(400)}},
                           .sent_at = clock_now()});
  woken.get_future().wait();
  solver->hear(HostId(0),
               {.sequence = 2, .from = start + 40ms, .until = start + 80ms, .sent_at = clock_now()});
  take_answers();
  EXPECT_GT(newest.until, start);
  EXPECT_LE(newest.until, start + 40ms);

  go_on.set_value();
  for (const Time end = clock_now() + 30s; newest.until <= start + 40ms && clock_now() < end; take_answers())
    std::this_thread::sleep_for(1ms);
  EXPECT_GT(newest.until, start + 40ms);
}

}  // namespace
}  // namespace heliostat
