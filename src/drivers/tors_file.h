// Reads the file that says which driver each real ToR has. docs/tors.md describes it.
#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "base/result.h"
#include "protocol/node.h"
#include "runtime/cluster/equipment_files.h"
#include "runtime/system/address.h"

namespace heliostat {

struct RealTor {
  std::filesystem::path socket;                // Of an outside agent. If empty, the ToR has the Linux driver.
  std::vector<std::string> prefixes;           // Of its servers, such as 10.1.0.0/16. No two overlap.
  std::vector<std::string> static_interfaces;  // Where its routes send what is for other ToRs.
  std::vector<std::string> circuit_interfaces;  // One for each demand-aware spine that it is cabled to.
  Duration drain = 1ms;  // The longest from a packet's reaching the card to the switch.
  // It sends over other pairs' circuits, and relays what others send so. In the lab a pair with no circuit
  // then gets several times as much. It is off because a firewall that drops transit would lose packets
  // unseen. Turn it on once the ToR may forward between racks. See journal/relays-over-circuits.md.
  bool relay = false;
  // Circuits may take packets out of a tunnel, or past filters that the steering rules cannot follow. Without
  // them, such an interface's traffic gets no circuits. They are off because the packets would lose their
  // encryption or escape a firewall. Turn each on if that protection is not wanted on circuits. See
  // journal/what-a-linux-tor-diverts.md.
  bool bypass_tunnels = false;
  bool bypass_filters = false;
  // Not from the file. TCP to or from these stays off circuits, so that news of a failed circuit is not sent
  // into it. An empty host stands for any.
  std::set<Address> cluster_endpoints;
  std::function<std::set<Address>()> new_endpoints;  // If set, it gives more of those as they appear.
};
using RealTors = IdVector<TorId, RealTor>;

// Empty if there is no such file. Otherwise it has every ToR, and each has a host of its own.
Result<RealTors> load_tors(const std::filesystem::path& path, const Site& site);

}  // namespace heliostat
