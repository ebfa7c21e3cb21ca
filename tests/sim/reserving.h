// A cluster in virtual time, and a job scheduler's means of commanding it.
#pragma once

#include "sim/carrying.h"

namespace heliostat::operating {

inline Reserve job(std::string name, const std::vector<std::array<int, 3>>& pairs, std::uint32_t priority = 0,
                   Duration ttl = 1h) {
  Reserve request{std::move(name), {}, priority, ttl};
  for (const auto& [src, dst, rate] : pairs) request.pairs.push_back({TorId(src), TorId(dst), gbps(rate)});
  return request;
}

class Reserving : public Carrying {
 protected:
  using Carrying::Carrying;

  std::vector<ReservationView> listed() { return end(begin(ShowReservations{})).reservations; }
  std::vector<std::string> standing() {
    std::vector<std::string> jobs;
    for (const ReservationView& each : listed()) {
      if (each.ended.empty()) jobs.push_back(each.job);
    }
    return jobs;
  }
  std::vector<Circuit> all_lit() {
    std::vector<Circuit> all;
    for (const SpineId id : site_.fabric.spines(SpineKind::kDemandAware))
      std::ranges::copy(lit(id.value), std::back_inserter(all));
    return all;
  }
  std::vector<Circuit> committed() { return end(begin(ShowWiring{})).wiring.value().committed; }
  ReservationView view_of(const std::string& name) {
    const std::vector<ReservationView> all = listed();
    return all.at(std::ranges::find(all, name, &ReservationView::job) - all.begin());
  }
  Outcome forced(decltype(OperatorRequest::body) body) {
    const OperatorRequest request{.id = RequestId(clients_ + 1), .body = std::move(body), .force = true};
    return end(start(OperatorCall(replicas_, request, kPatience))).outcome;
  }
};

// No ToR relays over circuits, so a pair of 250 Gb/s needs one of its own.
inline Fabric without_relays(std::size_t spines = 2) {
  Fabric fabric = two_of_each_kind();
  fabric.demand_aware.spines = spines;
  fabric.data_plane.relay_over_circuits = false;
  return fabric;
}

// So many circuits of one bundle, with no ToR in common. It is not a device's bundle with itself.
inline std::vector<Circuit> rivals_for_fibres(const Site& site, std::size_t count) {
  std::map<BundleId, std::vector<Circuit>> found;
  for (int pair = 0; pair < 16 * 16; ++pair) {
    const Circuit each = circuit(4, pair / 16, pair % 16);
    const BundleId bundle = site.cabling.bundle(each);
    const auto shares_a_tor = [&](const Circuit& other) {
      return std::set{each.src, each.dst, other.src, other.dst}.size() < 4;
    };
    if (each.src == each.dst || site.cabling.fibres(bundle).empty() ||
        std::ranges::any_of(found[bundle], shares_a_tor))
      continue;
    found[bundle].push_back(each);
    if (found[bundle].size() == count) return found[bundle];
  }
  throw std::runtime_error("no bundle joins so many ToRs");
}

}  // namespace heliostat::operating
