#pragma once

#include <deque>
#include <map>

#include "control/controller/switch_links.h"
#include "control/forecast/forecaster.h"

namespace heliostat {

// Serves job schedulers, on every replica: hands their notices to the forecaster once each, and on the leader
// says whether their circuits are lit.
class NoticeHandler {
 public:
  // How many of the latest announcements and withdrawals are known again if they are repeated.
  static constexpr std::size_t kRemembered = 1 << 16;

  // The arguments outlive this.
  NoticeHandler(const Fabric& fabric, const CommittedState& state, Forecaster& forecaster);

  // `switches` is null unless this replica leads.
  OperatorReply serve(Time now, RequestId id, const NoticeRequest& request, const SwitchLinks* switches);

  // Call these right after the state has applied a stage, or taken a snapshot's contents.
  void committed(const Stage& stage);
  void restored();

 private:
  // Returns how many notices it withdrew.
  Result<std::uint64_t> change(Time now, RequestId id, const NoticeRequest& request);
  [[nodiscard]] JobReadiness readiness(std::string_view job, const SwitchLinks& switches) const;

  const CommittedState& state_;
  Forecaster& forecaster_;
  std::map<RequestId, std::uint64_t> done_;  // With what change() returned. A rehash would stall the loop.
  std::deque<RequestId> done_in_order_;
  IdVector<SpineId, IdVector<TorId, Epoch>> changed_in_;  // Each transmit port's last change, or later.
};

}  // namespace heliostat
