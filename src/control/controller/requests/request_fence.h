// What a leader makes sure of before it serves a request.
#pragma once

#include "control/controller/live/switch_links.h"
#include "control/controller/requests/open_requests.h"

namespace heliostat {

// Nothing until a majority and the switches have had their say since the request arrived. Then an error if
// this leader may not serve it. `repeat` is whether it has committed before.
std::optional<Result<>> confirm_leader(Time now, const Raft& raft, const SwitchLinks& switches,
                                       SwitchQuorum& quorum, OpenRequest& open, bool repeat);

// The same fence, by recent answers, for what cannot wait for a round.
bool may_be_superseded(Time now, const Raft& raft, const SwitchQuorum& quorum);

// For the answer to a request that has committed.
inline LogMark applied_mark(const Raft& raft) {
  return {raft.log_id(), raft.log().position(raft.applied_index())};
}

// A log that was founded while the switches were silent may have a lower generation than the one that it
// replaced. Devices accept no lower token, so its leader repeats the operator's resume above theirs.
class ResumeFinisher {
 public:
  void advance(Time now, Raft& raft, const SwitchQuorum& quorum);

 private:
  LogId finished_;  // Only once, so that a faulty switch cannot use up the generations.
};

}  // namespace heliostat
