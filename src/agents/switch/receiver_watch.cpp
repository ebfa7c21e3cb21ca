#include "agents/switch/receiver_watch.h"

#include <algorithm>

namespace heliostat {

void ReceiverWatch::report(Time now, std::span<const Circuit> unreceived, SwitchStatus& status) {
  const std::map<HostId, Time> lit_before = std::exchange(lit_since_, {});
  for (const Circuit& circuit : unreceived) {
    const HostId host = layout_.host_of(circuit.dst);
    const InterfaceState interface = sessions_.intake(host).interface;
    if (interface == InterfaceState::kDown || interface == InterfaceState::kUnlisted) continue;
    status.dark.insert(std::ranges::lower_bound(status.dark, circuit.src), circuit.src);
    if (interface != InterfaceState::kNoCarrier) continue;
    lit_since_[host] = lit_before.contains(host) ? lit_before.at(host) : now;
    if (now >= lit_since_[host] + kTimeToGainCarrier) given_up_until_[host] = now + kVerdictLasts;
  }
  std::erase_if(given_up_until_, [&](const auto& entry) {
    return now >= entry.second || sessions_.intake(entry.first).interface != InterfaceState::kNoCarrier;
  });
  for (const HostId host : layout_.all_hosts()) {
    const Intake intake = sessions_.intake(host);
    const bool refuses = !intake.any() && intake.interface == InterfaceState::kUp;
    if (refuses || intake.interface == InterfaceState::kUnlisted || given_up_until_.contains(host))
      std::ranges::copy(layout_.tors_of(host), std::back_inserter(status.deaf));
  }
}

std::vector<HostId> ReceiverWatch::given_up(Time now) const {
  std::vector<HostId> hosts;
  for (const auto& [host, until] : given_up_until_) {
    if (now < until) hosts.push_back(host);
  }
  return hosts;
}

}  // namespace heliostat
