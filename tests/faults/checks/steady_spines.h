#pragma once

#include <map>

#include "faults/witness.h"

namespace heliostat::faults {

// Knows on which spines a leader can have seen no fault of late, from the statuses that reached it.
class SteadySpines final : public Witness {
 public:
  explicit SteadySpines(const ControlSettings& control)
      : longest_gap_(control.quiet_after * 3 / 4), span_(5 * control.lease) {}

  void sent(Time now, Life from, NodeId /*to*/, const Message& message) override {
    now_ = now;
    if (const auto* command = std::get_if<SwitchCommand>(&message)) leaders_[command->token] = from;
  }
  void received(Time now, Life to, NodeId from, const Message& message) override {
    now_ = now;
    const auto* status = std::get_if<SwitchStatus>(&message);
    if (status == nullptr || leaders_[status->token] != to) return;
    Run& run = runs_[{status->token, SpineId(from.index)}];
    if (!is_faultless(*status) || now > run.last + longest_gap_) run.first = now;
    run.last = now;
  }

  [[nodiscard]] bool has(Token term, SpineId spine) const {
    const auto run = runs_.find({term, spine});
    return run != runs_.end() && run->second.first + span_ <= now_ && now_ <= run->second.last + longest_gap_;
  }

 private:
  struct Run {
    Time first = kLongAgo;
    Time last = kLongAgo;
  };

  static bool is_faultless(const SwitchStatus& status) {
    return status.serving && !status.device_silent && status.failed.empty() && status.unreached.empty() &&
           status.deaf.empty() && status.no_carrier.empty() && status.lost_devices.empty() &&
           status.failed_fibres.empty();
  }

  Duration longest_gap_;
  Duration span_;
  Time now_ = kLongAgo;
  std::map<Token, Life> leaders_;
  std::map<std::pair<Token, SpineId>, Run> runs_;
};

}  // namespace heliostat::faults
