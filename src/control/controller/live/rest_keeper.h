#pragma once

#include <map>

#include "control/controller/live/demand_table.h"
#include "control/controller/live/switch_links.h"

namespace heliostat {

// One leader's part in its planners' trials: it has the switches rest what the planner lists, and tells the
// planner what the fabric drops. A rest lasts only while it is repeated, at first for `stuck_after`. If one
// lapses, the planner is told, and it is begun anew for twice as long, up to `quiet_after`.
class RestKeeper {
 public:
  // The arguments outlive this.
  RestKeeper(const Fabric& fabric, const DemandTable& demand, const SwitchLinks& switches)
      : control_(fabric.control), demand_(demand), switches_(switches) {}

  // Call before the planner's turn.
  void inform(Time now, Planner& planner, const CommittedState& committed);
  // Call after it. Null ends all rests. Returns when to call both again.
  Time send(Time now, Rests rests, Outbox& out);
  // Call as the leader steps down.
  void end(Outbox& out);
  [[nodiscard]] bool watches() const { return rests_ != nullptr; }

 private:
  struct AtSpine {
    SwitchRest message;
    Time sent_at = kLongAgo;
    Time renewed_at = kLongAgo;
    // It doubles at each lapse, so that a leader which keeps stalling still ends its trials.
    Duration lasts{};
    std::uint64_t unbroken_from = 0;  // The first number that is not known to have lapsed.
  };

  [[nodiscard]] Duration between_renewals() const { return control_.stuck_after / 4; }
  void take(Rests rests);

  const ControlSettings& control_;
  const DemandTable& demand_;
  const SwitchLinks& switches_;
  Rests rests_;
  std::map<SpineId, AtSpine> spines_;  // Those on which something rests.
  std::uint64_t number_ = 0;           // Planners come and go within a term, so this is not theirs.
  Time inform_at_ = kLongAgo;
};

}  // namespace heliostat
