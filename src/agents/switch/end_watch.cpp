#include "agents/switch/end_watch.h"

#include <algorithm>

namespace heliostat {

void EndWatch::report(Time now, const Matching& target, std::span<const Circuit> unreceived,
                      SwitchStatus& status) {
  try_receivers(now, unreceived);
  for (const HostId host : layout_.all_hosts()) {
    const Intake intake = sessions_.intake(host);
    const bool in_touch = sessions_.in_touch(now, host);
    if (!in_touch || sessions_.said_down(host)) status.unreached.push_back(host);
    if (in_touch && sessions_.said_down(host)) status.shut.push_back(host);
    if (intake.narrow) std::ranges::copy(layout_.tors_of(host), std::back_inserter(status.narrow));
    const bool unlisted = intake.interface == InterfaceState::kUnlisted;
    const bool up = intake.interface == InterfaceState::kUp;
    const bool sends = in_touch && (unlisted || (up && sessions_.speaks_for_circuits(host)));
    const bool receives = in_touch && (unlisted || intake.any());
    if (sends && receives && !unlisted) continue;
    for (const TorId tor : layout_.tors_of(host)) {
      if (unlisted || (up && !intake.any()) || given_up_until_.contains(host)) status.deaf.push_back(tor);
      if (intake.interface == InterfaceState::kNoCarrier) status.no_carrier.push_back(tor);
      if (!sends && target.dst_of(tor) != kNoTor) status.unusable.push_back(tor);
      if (!receives && target.src_of(tor) != kNoTor) status.unusable.push_back(target.src_of(tor));
    }
  }
  std::ranges::sort(status.unusable);
  status.unusable.erase(std::ranges::unique(status.unusable).begin(), status.unusable.end());
}

void EndWatch::try_receivers(Time now, std::span<const Circuit> unreceived) {
  const auto has_no_carrier = [&](HostId host) {
    return sessions_.intake(host).interface == InterfaceState::kNoCarrier;
  };
  const std::map<HostId, Time> lit_before = std::exchange(lit_since_, {});
  for (const Circuit& circuit : unreceived) {
    const HostId host = layout_.host_of(circuit.dst);
    if (!has_no_carrier(host)) continue;
    lit_since_[host] = lit_before.contains(host) ? lit_before.at(host) : now;
    if (now >= lit_since_[host] + kTimeToGainCarrier) given_up_until_[host] = now + kVerdictLasts;
  }
  std::erase_if(given_up_until_,
                [&](const auto& entry) { return now >= entry.second || !has_no_carrier(entry.first); });
}

std::vector<HostId> EndWatch::given_up(Time now) const {
  std::vector<HostId> hosts;
  for (const auto& [host, until] : given_up_until_) {
    if (now < until) hosts.push_back(host);
  }
  return hosts;
}

}  // namespace heliostat
