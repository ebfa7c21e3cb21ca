// Runs seeds of the fault simulation, each in a process of its own, so that a crash or a hang is reported
// like any other failure.
#include <oneapi/tbb/info.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <map>
#include <span>

#include "base/check.h"
#include "faults/trial.h"

namespace heliostat::faults {
namespace {

// Fewer seeds than this need not reach every rare path.
constexpr std::uint64_t kSeedsForFullCoverage = 5000;
// A seed takes up to 2 s, and ten times as long under the address sanitizer.
constexpr rlim_t kCpuSecondsForOneSeed = 60;

struct Options {
  std::uint64_t first = 1;
  std::uint64_t seeds = 100;
  std::size_t jobs = tbb::info::default_concurrency();
  std::uint64_t most_failures = 1;
  bool verbose = false;
};

class Campaign {
 public:
  Campaign(const Options& options, std::string program) : options_(options), program_(std::move(program)) {
    void* shared = mmap(nullptr, options.jobs * sizeof(Coverage), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    HELIO_CHECK(shared != MAP_FAILED);
    slots_ = {static_cast<Coverage*>(shared), options.jobs};
  }

  bool run() {
    std::uint64_t started = 0;
    for (; started < options_.seeds; ++started) {
      Coverage& slot = started < slots_.size() ? slots_[started] : reap();
      if (failures_ >= options_.most_failures) break;
      start(options_.first + started, slot);
    }
    while (!children_.empty()) reap();
    fmt::print("{} seeds from {}, {} failed\n", started, options_.first, failures_);
    return failures_ == 0 && (started < kSeedsForFullCoverage || reached_everything());
  }

 private:
  struct Child {
    std::uint64_t seed = 0;
    Coverage* slot = nullptr;
  };

  void start(std::uint64_t seed, Coverage& slot) {
    const pid_t pid = fork();
    HELIO_CHECK(pid >= 0);
    children_[pid] = {seed, &slot};
    if (pid > 0) return;
    const rlimit cpu{kCpuSecondsForOneSeed, kCpuSecondsForOneSeed + 1};
    setrlimit(RLIMIT_CPU, &cpu);
    const std::string broken = run_seed(seed, options_.verbose, slot);
    if (!broken.empty()) fmt::print("seed {}: {}\n", seed, broken);
    _exit(broken.empty() ? 0 : 1);
  }

  // Waits for a seed to end, and returns the slot that it counted in.
  Coverage& reap() {
    int status = 0;
    const Child child = children_.extract(wait(&status)).mapped();
    if (WIFSIGNALED(status)) fmt::print("seed {}: [crash] {}\n", child.seed, strsignal(WTERMSIG(status)));
    if (status != 0) {
      ++failures_;
      fmt::print("  to replay it: {} --first {} --seeds 1 --verbose\n", program_, child.seed);
    }
    return *child.slot;
  }

  [[nodiscard]] bool reached_everything() const {
    Coverage total;
    for (const Coverage& slot : slots_) total.add(slot);
    fmt::print("{}", total.table());
    for (const std::string& missed : total.never_reached()) fmt::print("never reached: {}\n", missed);
    return total.never_reached().empty();
  }

  Options options_;
  std::string program_;
  std::span<Coverage> slots_;  // Shared with the children; one for each that may run at a time.
  std::map<pid_t, Child> children_;
  std::uint64_t failures_ = 0;
};

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Runs a small cluster through seeded faults, and checks every promise.");
  app.add_option("--first", options.first, "The first seed")->capture_default_str();
  app.add_option("--seeds", options.seeds, "How many seeds")->capture_default_str();
  app.add_option("--jobs", options.jobs, "How many at a time; by default one for each core")
      ->check(CLI::Range(1, 1024));
  app.add_option("--most-failures", options.most_failures, "Start no more seeds after this many have failed")
      ->capture_default_str();
  app.add_flag("--verbose", options.verbose, "Print each seed's fabric, faults and log");
  CLI11_PARSE(app, argc, argv);
  // Nothing may wait in the buffer at a fork, or in a child at its exit.
  HELIO_CHECK(std::setvbuf(stdout, nullptr, _IOLBF, 0) == 0);
  return Campaign(options, argv[0]).run() ? 0 : 1;
}

}  // namespace
}  // namespace heliostat::faults

int main(int argc, char** argv) {
  try {
    return heliostat::faults::run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "fault_sim: " << error.what() << '\n';
    return 1;
  }
}
