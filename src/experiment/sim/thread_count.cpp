#include "experiment/sim/thread_count.h"

#include <oneapi/tbb/info.h>

#include <algorithm>
#include <fstream>

namespace heliostat {
namespace {

// With fewer ToRs than this to a thread, a window holds too little work to pay for sharing it.
constexpr std::size_t kTorsPerThread = 128;
// For the leader, the collectors and the switches, in windows in which every host is busy.
constexpr std::size_t kThreadsBesideHosts = 4;

}  // namespace

std::size_t usable_cores(const std::filesystem::path& control_groups) {
  std::int64_t quota = 0;  // Stays below 1 if there is none.
  std::int64_t period = 0;
  if (!(std::ifstream(control_groups / "cpu.max") >> quota >> period)) {  // Version 2, or else 1.
    std::ifstream(control_groups / "cpu/cpu.cfs_quota_us") >> quota;
    std::ifstream(control_groups / "cpu/cpu.cfs_period_us") >> period;
  }
  const std::int64_t cores = tbb::info::default_concurrency();
  return quota > 0 && period > 0 ? std::clamp<std::int64_t>(quota / period, 1, cores) : cores;
}

std::size_t thread_count(const Layout& layout, std::size_t asked, std::size_t cores) {
  const std::size_t useful =
      std::clamp<std::size_t>(layout.tors / kTorsPerThread, 1, layout.hosts + kThreadsBesideHosts);
  return std::min(asked != 0 ? asked : useful, cores);
}

}  // namespace heliostat
