#include "control/controller/cut_hosts.h"

#include <algorithm>

namespace heliostat {

// A host that starts or wakes reports a little before the switch says that it is back, and keeps its
// circuits.
bool CutHosts::update(Time now, const ControlSettings& control, std::span<const HostId> unreached,
                      const IsFresh& fresh) {
  std::erase_if(hosts_, [&](const auto& entry) {
    return !std::ranges::binary_search(unreached, entry.first) || fresh(entry.first) != entry.second.fresh;
  });
  std::vector<HostId> cut;
  off_.clear();
  for (const HostId host : unreached) {
    const Unreached& known = hosts_.try_emplace(host, Unreached{fresh(host), now}).first->second;
    if (now >= known.since + control.quiet_after) (known.fresh ? cut : off_).push_back(host);
  }
  return std::exchange(cut_, cut) != cut;
}

void CutHosts::add_ports(const Layout& layout, std::vector<SwitchPort>& ports) const {
  for (const HostId host : cut_) {
    for (const TorId tor : layout.tors_of(host)) ports.insert(ports.end(), {{tor, false}, {tor, true}});
  }
  std::ranges::sort(ports);
  ports.erase(std::ranges::unique(ports).begin(), ports.end());
}

}  // namespace heliostat
