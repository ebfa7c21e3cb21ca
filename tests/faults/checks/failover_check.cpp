#include "faults/checks/failover_check.h"

#include "faults/violation.h"

namespace heliostat::faults {

void FailoverCheck::sent(Time /*now*/, Life /*from*/, NodeId /*to*/, const Message& message) {
  const auto* reply = std::get_if<OperatorReply>(&message);
  if (reply != nullptr && reply->status && reply->status->leading) views_ = reply->status->reservations;
}

void FailoverCheck::review() const {
  std::uint64_t dark = 0;
  for (const Circuit& own : history_.reservations().circuits()) {
    if (devices_.is_well(own)) continue;
    ++dark;
    const std::vector<Circuit> fixed = fixed_beside(own);
    for (const SpineId spine : site_.fabric.spines(SpineKind::kDemandAware)) {
      require(!has_room_for({spine, own.src, own.dst}, fixed), Check::kRequests,
              "the reserved circuit {}->{} is dark on spine {}, though spine {} has room", own.src, own.dst,
              own.spine, spine);
    }
  }
  std::uint64_t counted = 0;
  for (const ReservationView& view : views_) counted += view.dark;
  require(counted == dark, Check::kRequests, "{} reserved circuits are dark, and the leader says {}", dark,
          counted);
  coverage_.rare[Rare::kReservationLeftDark] += dark;
}

// What a job may not displace.
std::vector<Circuit> FailoverCheck::fixed_beside(const Circuit& own) const {
  std::set<Circuit> fixed = history_.pins();
  for (const Circuit& each : history_.reservations().circuits()) fixed.insert(each);
  for (const Circuit& each : history_.reservations().awaited()) fixed.insert(each);
  for (const Circuit& each : history_.operators_circuits()) fixed.insert(each);
  fixed.erase(own);
  if (site_.fabric.demand_aware.duplex) fixed.erase({own.spine, own.dst, own.src});
  return {fixed.begin(), fixed.end()};
}

bool FailoverCheck::has_room_for(const Circuit& wanted, std::span<const Circuit> fixed) const {
  const Cabling& cabling = site_.cabling;
  std::vector<Circuit> halves{wanted};
  if (site_.fabric.demand_aware.duplex) halves.push_back({wanted.spine, wanted.dst, wanted.src});
  return std::ranges::all_of(halves, [&](const Circuit& half) {
    const auto covers = [&](const Drain& part) { return part.covers(cabling, half); };
    const auto shares_a_port = [&](const Circuit& other) {
      return other.spine == half.spine && (other.src == half.src || other.dst == half.dst);
    };
    const auto shares_bundle = [&](const Circuit& other) {
      return cabling.bundle(other) == cabling.bundle(half);
    };
    return std::ranges::none_of(history_.drains() | std::views::keys, covers) &&
           std::ranges::none_of(fixed, shares_a_port) &&
           std::cmp_less_equal(
               std::ranges::count_if(fixed, shares_bundle) + std::ranges::count_if(halves, shares_bundle),
               devices_.working_ways(half));
  });
}

}  // namespace heliostat::faults
