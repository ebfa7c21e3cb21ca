#pragma once

#include "control/controller/drain_watch.h"
#include "control/controller/open_requests.h"
#include "control/controller/rollout.h"

namespace heliostat {

// Tells a leader when a request that has committed has had its effect on the fabric.
class RequestWatch {
 public:
  // The arguments outlive this.
  RequestWatch(const Site& site, const CommittedState& state, const SwitchLinks& switches,
               const Rollout& rollout, const DrainWatch& drains)
      : site_(site), state_(state), switches_(switches), rollout_(rollout), drains_(drains) {}

  [[nodiscard]] std::map<SpineId, OpenRequest::Awaited> spines_changed(const OperatorRequest& request) const;
  // The final answer, or nothing if the request goes on.
  std::optional<OperatorReply> outcome(Time now, OpenRequest& open) const;

 private:
  std::optional<OperatorReply> await_switches(Time now, OpenRequest& open) const;
  [[nodiscard]] std::optional<OperatorReply> await_drain(const SetDrained& change) const;
  [[nodiscard]] bool is_rolled_out(const OperatorRequest& request) const;

  const Site& site_;
  const CommittedState& state_;
  const SwitchLinks& switches_;
  const Rollout& rollout_;
  const DrainWatch& drains_;
};

}  // namespace heliostat
