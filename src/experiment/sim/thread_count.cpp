#include "experiment/sim/thread_count.h"

#include <oneapi/tbb/info.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <string>

namespace heliostat {
namespace {

// With fewer ToRs than this to a thread, a window holds too little work to pay for sharing it.
constexpr std::size_t kTorsPerThread = 128;
// For the leader, the collectors and the switches, in windows in which every host is busy.
constexpr std::size_t kThreadsBesideHosts = 4;

// The whole cores that one group's quota pays for, in version 2 of control groups or else version 1.
std::size_t cores_paid_for(const std::filesystem::path& group) {
  std::int64_t quota = 0;  // Stays below 1 if there is none.
  std::int64_t period = 0;
  if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? std::max<std::size_t>(quota / period, 1) : SIZE_MAX;
}

// In a container, `top` may be the process's own group, and the folders below it may be missing.
std::size_t least_on_the_way(std::filesystem::path top, const std::filesystem::path& own) {
  std::size_t cores = cores_paid_for(top);
  for (const std::filesystem::path& name : own.relative_path())
    cores = std::min(cores, cores_paid_for(top /= name));
  return cores;
}

}  // namespace

std::size_t usable_cores(const std::filesystem::path& control_groups,
                         const std::filesystem::path& membership) {
  std::string unified;
  std::string of_cpu;
  // Each line is NUMBER:CONTROLLERS:GROUP. That of version 2 names no controller.
  std::ifstream lines(membership);
  for (std::string number, controllers, group;
       std::getline(std::getline(std::getline(lines, number, ':'), controllers, ':'), group);) {
    if (controllers.empty()) unified = group;
    if (("," + controllers + ",").contains(",cpu,")) of_cpu = group;
  }
  return std::min({static_cast<std::size_t>(tbb::info::default_concurrency()),
                   least_on_the_way(control_groups, unified),
                   least_on_the_way(control_groups / "cpu", of_cpu)});
}

std::size_t thread_count(const Layout& layout, std::size_t asked, std::size_t cores) {
  const std::size_t useful =
      std::clamp<std::size_t>(layout.tors / kTorsPerThread, 1, layout.hosts + kThreadsBesideHosts);
  return std::min(asked != 0 ? asked : useful, cores);
}

}  // namespace heliostat
