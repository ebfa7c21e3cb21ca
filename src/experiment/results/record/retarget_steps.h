#pragma once

#include <deque>
#include <map>

#include "base/enum_names.h"
#include "experiment/results/distribution.h"
#include "protocol/record.h"

namespace heliostat {

// Each ends at a time that some process noted. A need takes kPrepare, or else kCommit and kCommand.
enum class Hop : std::uint8_t {
  kMeter,
  kReport,
  kQueue,
  kPlan,
  kPrepare,
  kCommit,
  kCommand,
  kRelease,
  kDark,
  kConfirm
};
constexpr auto enum_names(Hop /*tag*/) {
  return std::to_array<std::string_view>(
      {"meter", "report", "queue", "plan", "prepare", "commit", "command", "release", "dark", "confirm"});
}

// Splits the time from a ToR seeing a need until it has the circuit, by joining each circuit with the report
// and the stage that made it. A hop between two processes includes the difference of their clocks.
class RetargetSteps {
 public:
  void add(HostId host, const CircuitUp& event);
  // Only from a replica that leads, as a follower applies a stage later.
  void add(const StageCommitted& event);

  // `detection` is the step before the ToR saw the need, which only the trace can tell.
  Json finish(const Distribution& detection);
  // After finish(). `p99` is the score's, less detection, if it has one. The score leaves brief needs out, so
  // that can be far from the p99 of all circuits.
  [[nodiscard]] Json hops(std::optional<Duration> p99 = {}) const;
  [[nodiscard]] Json syncs() const { return syncs_.digest(); }

 private:
  static constexpr std::size_t kStagesKept = 1 << 14;

  struct Stamps {
    Epoch epoch;
    Time planned_at;
    Time proposed_at;
    Time applied_at;
  };
  // Of the needs that took about equally long.
  struct Band {
    std::int64_t needs = 0;
    EnumArray<Hop, Duration> sums;
  };

  // Passes over circuits lit before `give_up_before` whose stage is still unknown.
  void join(Time give_up_before);
  void count(HostId host, const CircuitUp& circuit, const Stamps& stage);
  [[nodiscard]] ReportHeard report_of(HostId host, Time needed_at, const Stamps& stage);
  [[nodiscard]] Duration p99_of_all() const;
  [[nodiscard]] Band nearest(Duration time) const;
  Stamps& slot(Epoch epoch) { return recent_stages_[epoch.value % kStagesKept]; }

  std::vector<Stamps> recent_stages_ = std::vector<Stamps>(kStagesKept);
  boost::unordered_flat_map<HostId, std::deque<ReportHeard>> reports_;
  std::deque<std::pair<HostId, CircuitUp>> waiting_;
  EnumArray<Hop, Distribution> hops_;
  std::map<std::int64_t, Band> bands_;
  Distribution syncs_;
  Distribution report_and_plan_;
  Distribution commit_;
  Distribution confirm_;
  Distribution overlap_;  // Counted in two steps, since they ran side by side.
};

}  // namespace heliostat
