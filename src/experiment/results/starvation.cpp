#include "experiment/results/starvation.h"

#include <fmt/format.h>

#include "experiment/results/summary.h"

namespace heliostat {
namespace {

// A quiet machine stays well within each of these.
constexpr double kMostAddedMs = 20;  // To the dark time, at p99.
constexpr double kLeastFreshShare = 0.95;
constexpr double kMostLostShare = 0.03;
constexpr double kMostOthersShare = 0.2;
constexpr double kMostBusyShare = 0.8;
constexpr double kLongestSyncMs = 10;

bool figure_exceeds(const Json& figure, double limit) { return figure.is_number() && figure > limit; }

// Whatever the traffic and the faults, a replica that is given its time keeps its lead and its rows fresh.
bool has_stood_still(const Json& summary) {
  const Json& control = summary.at("control");
  const Json& fresh = control.at("fresh_row_share");
  return figure_exceeds(control.at("needless_elections"), 0) ||
         (summary.at("faults").empty() && fresh.is_number() && fresh < kLeastFreshShare);
}

bool went_badly(const Json& summary) {
  const Json& score = summary.at("score");
  const double slow_ms = summary.at("setup").at("dark_ms").get<double>() + kMostAddedMs;
  return !is_complete(summary) || has_stood_still(summary) || figure_exceeds(score.at("never_met"), 0) ||
         figure_exceeds(score.at("p99_ms"), slow_ms);
}

}  // namespace

std::vector<std::string> starved_by(const Json& summary) {
  if (!summary.contains("machine") || !went_badly(summary)) return {};
  const Json& machine = summary.at("machine");
  const double cores = machine.at("cores");
  const double busy = machine.at("busy_share");
  const double lost = machine.at("lost_share");
  double own = 0;
  for (const Json& role : summary.at("cost")) own += role.at("cores").get<double>();

  std::vector<std::string> causes;
  if (lost > kMostLostShare) {
    causes.push_back(fmt::format(
        "this is a virtual machine, and its host took away {:.0f}% of its processor time. Run again later",
        100 * lost));
  }
  if (const double others = (busy * cores) - own; others > kMostOthersShare * cores) {
    causes.push_back(fmt::format("other programs used {:.1f} of the {} cores. Run again when they have ended",
                                 others, cores));
  } else if (busy > kMostBusyShare) {
    causes.push_back(
        fmt::format("the run itself used {:.1f} of the {} cores, and had too few to spare. Give it fewer "
                    "ToRs or more cores",
                    own, cores));
  }
  if (const Json& sync = summary.at("log_sync").at("p99_ms"); figure_exceeds(sync, kLongestSyncMs)) {
    causes.push_back(
        fmt::format("the slowest 1% of writes to the log took over {:.0f} ms, waiting for the disk or for a "
                    "core. Let other "
                    "writes end, or put --out on a faster disk",
                    sync.get<double>()));
  }
  if (causes.empty() && has_stood_still(summary)) {
    causes.emplace_back(
        "the processes stood still at times, though the machine showed no load. A virtual machine's host, or "
        "a "
        "container's quota of processor time, can do that");
  }
  return causes;
}

}  // namespace heliostat
