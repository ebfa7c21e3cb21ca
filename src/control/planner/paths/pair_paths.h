#pragma once

#include <map>
#include <optional>
#include <utility>

#include "base/prefetch.h"
#include "fabric/static_router.h"
#include "fabric/working_fabric.h"

namespace heliostat::planning {

// How much of a ToR's rotor and static links one pair can use, going by the routes that its traffic takes.
// Here a part is called drained whatever has taken it out of use.
class PairPaths {
 public:
  struct Relays {
    // Of the sender's slots on the rotors that are in service, those that lead on to the receiver.
    std::int64_t usable_percent = 0;
    // A sender fills its slots evenly. So a relay that it reaches in two, and that has one slot onward, is
    // loaded to 200% of the others.
    std::int64_t skew_percent = 100;
  };

  // A static link, by the ToR and the spine that it leaves by.
  using Link = std::uint32_t;
  // One for each of the sender's static uplinks that leads to the receiver.
  struct Routes {
    std::int64_t count = 0;
    std::vector<Link> links;  // Sorted. Each as often as routes use it.
  };

  // The arguments outlive this.
  PairPaths(const Topology& topology, const WorkingFabric& working);
  PairPaths(const PairPaths&) = delete;
  PairPaths& operator=(const PairPaths&) = delete;

  // Call before any question once what works may have changed. Returns whether it had.
  bool refresh();
  [[nodiscard]] const WorkingFabric& working() const { return working_; }
  [[nodiscard]] Relays relays(TorId src, TorId dst);
  void prefetch_relays(TorId src, TorId dst) const {
    if (!by_distance_.empty()) prefetch(std::span(&by_distance_[distance(src, dst)], 1));
  }
  // As relays(), without what is known of other pairs. With `drained_tors`, as if those relayed too.
  [[nodiscard]] Relays sample_relays(TorId src, TorId dst, bool drained_tors = false);
  // Of sampling relays and searching for routes, since the last call.
  std::int64_t take_work() { return std::exchange(work_, 0); }
  // The rotor slots of a cycle that join two ToRs, and the rate during each.
  [[nodiscard]] std::int64_t slots(TorId src, TorId dst, bool drained_ports = false) const;
  [[nodiscard]] Rate rotor_link() const { return rotor_link_; }
  // Those on which a ToR may pass on what others send.
  [[nodiscard]] std::int64_t onward_slots(TorId relay, TorId dst) const {
    return relay == dst || is_drained(relay) ? 0 : slots(relay, dst);
  }
  [[nodiscard]] std::int64_t turns() const { return static_cast<std::int64_t>(topology_.rotor_slots()); }
  // Sets `peers` to where the ToR's rotor ports lead in one turn of the cycle.
  void rotor_peers(TorId src, std::size_t turn, std::vector<TorId>& peers) const;
  [[nodiscard]] bool rotors_generated() const { return topology_.rotors_generated(); }
  // Whether the rotors in service are known to join every pair.
  [[nodiscard]] bool rotors_join_all() const { return topology_.rotors_generated() && !has_drained_rotors(); }
  // The share of those that evenly spread traffic can fill.
  [[nodiscard]] std::int64_t even_percent() const { return even_percent_; }
  // Whether a ToR has so few slots, and some pairs none, that their order matters.
  [[nodiscard]] bool has_few_relays() const;
  [[nodiscard]] std::size_t tors() const { return fabric_.tors; }
  // The rate at which the busiest link is full, when the pair sprays its traffic over all static uplinks.
  [[nodiscard]] Rate static_rate(TorId src, TorId dst);
  // Valid until the next call.
  const Routes& static_routes(TorId src, TorId dst);
  // The mean load, when so much goes from all ToRs to all others.
  Rate on_each_static_link(Rate spread);

  // What drains have left of a ToR's ports, each way.
  [[nodiscard]] Rate rotors_at(TorId tor) const { return working_.rate(SpineKind::kRotor, tor); }
  [[nodiscard]] Rate statics_at(TorId tor) const { return working_.rate(SpineKind::kStatic, tor); }
  [[nodiscard]] Rate network_at(TorId tor) const { return working_.rate(SpineKind::kPacket, tor); }
  [[nodiscard]] Rate fewest_rotors() const { return rotor_link_ * fewest_rotors_; }
  // Of those on the rotors that are in service.
  [[nodiscard]] std::int64_t rotor_ports_percent(TorId tor) const {
    return 100 * working_.ports(SpineKind::kRotor, tor) / std::max<std::int64_t>(usual_ports_.rotors, 1);
  }
  [[nodiscard]] bool has_drained_rotors() const {
    return std::cmp_less(usual_ports_.rotors, fabric_.rotors.spines);
  }
  [[nodiscard]] bool has_drained_ports() const { return !fewer_ports_.empty(); }
  [[nodiscard]] bool has_drained_rotor_ports() const;
  // The ToRs that have lost some of their ports on the rotors that are in service, but not all.
  [[nodiscard]] const std::vector<TorId>& short_of_rotor_ports() const { return short_of_rotor_ports_; }
  [[nodiscard]] const std::vector<TorId>& drained_tors() const { return working_.tors_out(); }
  [[nodiscard]] bool is_drained(TorId tor) const { return !working_.relays(tor); }
  // No ToR, and no static or rotor port, has a drain of its own.
  [[nodiscard]] bool all_tors_alike() const { return fewer_ports_.empty() && drained_tors().empty(); }
  [[nodiscard]] Rate to_tors_in_service(Rate room) const { return working_.to_tors_in_service(room); }
  // How much of its static links a ToR can count on. A route has several hops, and where rotors keep all
  // pairs reachable, a quarter of the ToRs may cut nearly every route when they are drained.
  [[nodiscard]] std::int64_t sure_static_percent() const {
    const std::int64_t cut = 400 * std::ssize(drained_tors()) / static_cast<std::int64_t>(tors());
    return usual_ports_.rotors == 0 ? 100 : std::max<std::int64_t>(100 - cut, 0);
  }

 private:
  struct Ports {
    std::int64_t rotors = 0;
    std::int64_t statics = 0;

    friend bool operator==(const Ports&, const Ports&) = default;
  };

  [[nodiscard]] std::size_t distance(TorId src, TorId dst) const {
    return (dst < src ? fabric_.tors : 0) + dst.value - src.value;
  }
  [[nodiscard]] std::int64_t count_slots(TorId src, TorId dst, bool drained_ports) const;
  [[nodiscard]] std::int64_t find_even_percent() const;

  const Fabric& fabric_;
  const Topology& topology_;
  const WorkingFabric& working_;
  const Outages& outages_;
  std::uint64_t version_ = 0;
  StaticRouter router_;
  Rate rotor_link_;
  Ports usual_ports_;
  std::int64_t even_percent_ = 0;
  std::int64_t fewest_rotors_ = 0;  // Of any ToR that has one.
  std::map<TorId, Ports> fewer_ports_;
  std::vector<TorId> short_of_rotor_ports_;
  std::map<std::pair<TorId, TorId>, Routes> known_routes_;
  std::optional<std::int64_t> mean_hops_percent_;
  // Both are empty unless the rotors are generated. The slots leave out drained spines, but not drained
  // ports.
  std::vector<std::int32_t> slots_by_distance_;
  std::vector<std::optional<Relays>> by_distance_;
  std::int64_t work_ = 0;
};

}  // namespace heliostat::planning
