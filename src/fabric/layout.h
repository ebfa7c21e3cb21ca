// The processes of a cluster, and which ToRs each one serves.
#pragma once

#include <string>
#include <vector>

#include "base/enum_names.h"
#include "base/ids.h"
#include "base/units.h"

namespace heliostat {

enum class Role : std::uint8_t { kController, kCollector, kSwitch, kTor, kGateway, kClient };
constexpr auto enum_names(Role) {
  return std::to_array<std::string_view>({"controller", "collector", "switch", "tor", "gateway", "client"});
}

// The index of a switch is its spine, and of a `tor` its host. A client's index names one connection.
struct NodeId {
  Role role = Role::kClient;
  std::uint32_t index = 0;

  [[nodiscard]] std::string name() const { return fmt::format("{}:{}", name_of(role), index); }
  friend auto operator<=>(NodeId, NodeId) = default;
  friend std::size_t hash_value(NodeId id) {
    return (std::size_t{id.index} << 3) | static_cast<std::size_t>(id.role);
  }
};

constexpr NodeId node_of(ReplicaId replica) { return {Role::kController, replica.value}; }
constexpr NodeId node_of(SpineId spine) { return {Role::kSwitch, spine.value}; }
constexpr NodeId node_of(HostId host) { return {Role::kTor, host.value}; }

// The replicas numbered from 0 to `count` - 1.
inline std::vector<NodeId> first_replicas(std::size_t count) {
  std::vector<NodeId> nodes;
  for (const ReplicaId id : id_range<ReplicaId>(0, count)) nodes.push_back(node_of(id));
  return nodes;
}

// ToRs are dealt to hosts in even, contiguous ranges.
struct Layout {
  std::size_t tors = 0;
  std::size_t hosts = 1;
  std::size_t collectors = 2;
  // Spines below this have no process. Static and rotor spines need one only to carry emulated traffic.
  std::size_t first_switch = 0;
  bool lacks_packet_switches = false;  // Likewise, those of a packet network.

  // Whether every path has processes to carry emulated traffic.
  [[nodiscard]] bool emulated() const { return first_switch == 0 && !lacks_packet_switches; }

  // For a rehearsal, or a small live cluster. Depends on the fabric only, so that results do too.
  static Layout for_one_machine(std::size_t tors) {
    const std::size_t hosts = std::min(tors, std::clamp<std::size_t>(tors / 256, 4, 16));
    return {tors, hosts, 2};
  }

  [[nodiscard]] TorId first_tor(HostId host) const { return TorId(host.value * tors / hosts); }
  [[nodiscard]] TorId end_tor(HostId host) const { return first_tor(host.next()); }
  [[nodiscard]] auto tors_of(HostId host) const {
    return id_range<TorId>(first_tor(host).value, end_tor(host).value);
  }
  [[nodiscard]] HostId host_of(TorId tor) const {
    return HostId(static_cast<std::uint32_t>((tor.value + 1) * hosts - 1) / static_cast<std::uint32_t>(tors));
  }
  // A host's offset into a period, in whole microseconds, which spreads periodic work evenly over it.
  [[nodiscard]] Duration stagger(HostId host, Duration period) const {
    return std::chrono::floor<std::chrono::microseconds>(period * host.value /
                                                         static_cast<std::int64_t>(hosts));
  }
  [[nodiscard]] auto all_hosts() const { return id_range<HostId>(0, hosts); }
};

}  // namespace heliostat
