#include "drivers/linux/grace_period.h"

#include <linux/membarrier.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

namespace heliostat {

// Linux takes a packet from the rules to the queue, and from the queue to the card, in RCU's read sections.
// This call is its synchronize_rcu(). A kernel that is booted with nohz_full refuses it, which leaves the
// drain time.
std::shared_future<void> start_grace_period() {
  std::packaged_task<void()> wait([] { syscall(SYS_membarrier, MEMBARRIER_CMD_GLOBAL, 0, 0); });
  std::shared_future<void> over = wait.get_future().share();
  std::thread(std::move(wait)).detach();
  return over;
}

}  // namespace heliostat
