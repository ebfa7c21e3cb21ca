// Finds what a schedule, a pin or a drain would do, by having a copy of the leader carry it out in virtual
// time.
//
// The copy has the leader's own checks, executor, planner and rules for `done`, and starts from its state and
// rows. Only the log, the switches and the hosts are stand-ins. It runs in the client, so the leader's part
// is one read.
#pragma once

#include <functional>

#include "protocol/steady_model.h"

namespace heliostat {

struct DarkCircuit {
  Circuit circuit;
  Rate rate;               // Its share of its pair's traffic.
  Duration at{};           // From the start of the request.
  bool rate_known = true;  // The leader has had a report from its sender.
};

struct DryRun {
  static constexpr std::size_t kMostListed = 100'000;
  // Losses are counted until this long after the request is done.
  static constexpr Duration kAftermath = 1s;

  enum class End : std::uint8_t { kDone, kBlocked, kTooLong };

  End end = End::kDone;
  Duration takes{};
  std::uint64_t steps_left = 0;   // That had not begun by then.
  std::vector<DarkCircuit> dark;  // Heaviest first. Each is listed once.
  std::vector<BlockedChange> blocked;
  // Both are estimates, of what is lost beyond what the fabric loses now. The second goes on afterwards.
  Bytes dropped;
  Rate dropping;
  std::string waits;  // What for, if it is blocked.
  // The hosts that may have traffic but do not report. The estimates go by their last reports,
  std::vector<HostId> unheard;
  bool losses_known = true;  // and mean nothing if the leader has had none from one of them.
};
constexpr auto enum_names(DryRun::End) {
  return std::to_array<std::string_view>({"done", "blocked", "too_long"});
}

// It goes by the leader's settings where those of `local` differ, and fails as the leader would. It gives up
// after some seconds' work, by its own count, or when it is out of time. Without a `model`, its losses are
// rougher.
Checked<DryRun> dry_run(const Site& local, const Situation& situation, OperatorRequest request,
                        SteadyModel model = nullptr, const std::function<bool()>& is_out_of_time = {});

}  // namespace heliostat
