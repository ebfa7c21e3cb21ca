#include "drivers/linux/grace_period.h"

#include <linux/close_range.h>
#include <linux/membarrier.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <thread>

#include "runtime/system/process.h"

namespace heliostat {
namespace {

// The first of its two proofs ends it. If both fail, it ends when they have, which leaves the drain time.
class GracePeriod {
 public:
  explicit GracePeriod(std::int64_t cores) : cores_left_(cores) {}
  ~GracePeriod() { end(); }

  std::shared_future<void> over() { return over_.get_future().share(); }
  void end() {
    std::call_once(ending_, [this] { over_.set_value(); });
  }
  void count_core() {
    if (--cores_left_ == 0) end();
  }

 private:
  std::promise<void> over_;
  std::once_flag ending_;
  std::atomic<std::int64_t> cores_left_;
};

// A thread that sleeps on one core for as long as the process lives.
struct CoreWitness {
  std::mutex mutex;
  std::condition_variable woken;
  std::vector<std::shared_ptr<GracePeriod>> asked;

  void ask(std::shared_ptr<GracePeriod> period) {
    {
      const std::lock_guard lock(mutex);
      asked.push_back(std::move(period));
    }
    woken.notify_one();
  }

  [[noreturn]] void serve(int core) {
    set_urgency(Urgency::kControl);
    keep_to_cores(std::span(&core, 1));
    for (std::unique_lock lock(mutex);; lock.lock()) {
      woken.wait(lock, [&] { return !asked.empty(); });
      const std::vector<std::shared_ptr<GracePeriod>> periods = std::exchange(asked, {});
      lock.unlock();
      if (sched_getcpu() == core) std::ranges::for_each(periods, &GracePeriod::count_core);
    }
  }
};

// There are none if this process is kept off some core, or if the kernel can switch threads in the middle of
// a packet.
std::vector<std::shared_ptr<CoreWitness>> start_witnesses() {
  utsname system{};
  const std::vector<int> cores = allowed_cores();
  if (uname(&system) != 0 || std::string_view(system.version).contains("PREEMPT_RT") ||
      std::ssize(cores) != sysconf(_SC_NPROCESSORS_ONLN))
    return {};
  std::vector<std::shared_ptr<CoreWitness>> witnesses;
  for (const int core : cores)
    std::thread(&CoreWitness::serve, witnesses.emplace_back(std::make_shared<CoreWitness>()), core).detach();
  return witnesses;
}

// Linux calls synchronize_rcu() when it enlarges a table of descriptors that threads share. The calling
// thread is left with an empty table of its own. Returns false if that is refused.
bool enlarge_shared_descriptor_table() {
  constexpr int kBeyondNewTable = 255;
  if (syscall(SYS_close_range, 0, ~0U, CLOSE_RANGE_UNSHARE) != 0) return false;
  bool enlarged = false;
  std::thread([&] {
    enlarged = syscall(SYS_dup3, syscall(SYS_eventfd2, 0, 0), kBeyondNewTable, 0) == kBeyondNewTable;
  }).join();
  return enlarged;
}

}  // namespace

// Linux takes a packet from the rules to the queue, and from the queue to the card, in RCU's read sections,
// and without switching threads. So it is enough that a thread of ours has run on each core. The barrier is
// the kernel's synchronize_rcu(), which is slower. A kernel booted with nohz_full refuses that call, but
// waits in the same way elsewhere.
std::shared_future<void> start_grace_period() {
  static const std::vector<std::shared_ptr<CoreWitness>> kWitnesses = start_witnesses();
  const auto period = std::make_shared<GracePeriod>(sysconf(_SC_NPROCESSORS_ONLN));
  std::shared_future<void> over = period->over();
  for (const std::shared_ptr<CoreWitness>& witness : kWitnesses) witness->ask(period);
  std::thread([period] {
    if (syscall(SYS_membarrier, MEMBARRIER_CMD_GLOBAL, 0, 0) == 0 || enlarge_shared_descriptor_table())
      period->end();
  }).detach();
  return over;
}

}  // namespace heliostat
