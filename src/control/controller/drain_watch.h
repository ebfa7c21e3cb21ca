#pragma once

#include <map>

#include "control/controller/rollout.h"

namespace heliostat {

// Tells one leader which drained parts carry nothing any more, and what the others wait for.
class DrainWatch {
 public:
  // The arguments outlive this.
  DrainWatch(const Site& site, const CommittedState& state, const DemandTable& demand,
             const SwitchLinks& switches, const Rollout& rollout)
      : site_(site), state_(state), demand_(demand), switches_(switches), rollout_(rollout) {}

  // Looks at once if the drains have changed, and else once a report period. Comes after the rollout's turn.
  void advance(Time now);
  // In the order of the state's drains.
  [[nodiscard]] const std::vector<DrainView>& views() const { return views_; }

 private:
  // What the hosts have yet to confirm: for each bit of a drain, a host that is in the way.
  struct Laggards {
    std::array<std::optional<HostId>, 64> busy;
    std::optional<HostId> silent;
  };

  [[nodiscard]] Laggards find_laggards() const;
  std::string wait_for_circuits(Time now, const Drain& part);
  [[nodiscard]] std::string wait_for_hosts(std::size_t index, const Laggards& laggards) const;

  const Site& site_;
  const CommittedState& state_;
  const DemandTable& demand_;
  const SwitchLinks& switches_;
  const Rollout& rollout_;
  // For each part whose circuits have all left the log: the epochs that its switches have yet to hold.
  std::map<Drain, std::map<SpineId, Epoch>> emptied_;
  std::vector<DrainView> views_;
  std::uint64_t orders_count_ = 0;
  Time look_at_ = kLongAgo;
};

}  // namespace heliostat
