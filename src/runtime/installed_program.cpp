#include "runtime/installed_program.h"

#include <sys/mman.h>

#include <sstream>
#include <thread>

#include "runtime/system/clock.h"
#include "runtime/system/process.h"

namespace heliostat {

std::string release_line(const Release& release) {
  return fmt::format("release {} newest_cluster_version {}\n", release.name, release.newest);
}

Result<> check_release_reads(const Release& release, ClusterVersion version) {
  if (release.newest < version) {
    return failed(
        "the cluster has been finalized at version {}, and Heliostat {} reads only up to {}. Install the "
        "later "
        "release",
        version, release.name, release.newest);
  }
  if (release.newest > version + 1) {
    return failed(
        "Heliostat {} is more than one release ahead of the cluster's version, {}. Upgrade one release at a "
        "time, and run `heliostat cluster finalize` after each",
        release.name, version);
  }
  return {};
}

bool program_was_replaced() {
  std::error_code missing;
  return !std::filesystem::equivalent(own_program(), "/proc/self/exe", missing);
}

Result<Release> installed_release() {
  constexpr Duration kTimeToAnswer = 5s;
  const std::string program = own_program();
  const Descriptor output(memfd_create("release", MFD_CLOEXEC));
  if (output.get() < 0) return system_failure("ask", program);
  ChildProcess child = HELIO_TRY(ChildProcess::start({program, "cluster", "version"}, output.get()));
  std::optional<int> status;
  for (const Time deadline = clock_now() + kTimeToAnswer; !(status = child.reap());) {
    if (clock_now() > deadline) return failed("{} does not say which release it is", program);
    std::this_thread::sleep_for(2ms);
  }
  std::istringstream words(HELIO_TRY(read_whole_file(fmt::format("/proc/self/fd/{}", output.get()))));
  std::string label;
  std::string name;
  unsigned newest = 0;
  if (status != 0 || !(words >> label >> name >> label >> newest)) {
    return failed("`{} cluster version` {}, so that program is missing, damaged or older than 0.9.0", program,
                  describe_wait_status(*status));
  }
  return Release{name, static_cast<ClusterVersion>(newest)};
}

Result<> check_installed_program(ClusterVersion version) {
  return program_was_replaced() ? check_release_reads(HELIO_TRY(installed_release()), version) : Result<>();
}

}  // namespace heliostat
