#include "control/operator/requests.h"

namespace heliostat {
namespace {

Result<TorId> tor_id(const Fabric& fabric, std::int64_t number) {
  if (number < 0 || std::cmp_greater_equal(number, fabric.tors))
    return bad_input("there is no ToR {}: they run from 0 to {}", number, fabric.tors - 1);
  return TorId(number);
}

}  // namespace

Result<Explain> explain_request(const Fabric& fabric, std::int64_t src, std::int64_t dst) {
  const Explain pair{HELIO_TRY(tor_id(fabric, src)), HELIO_TRY(tor_id(fabric, dst))};
  if (pair.src == pair.dst) return bad_input("a ToR needs no circuit to itself");
  return pair;
}

Result<SetPins> pin_request(const Fabric& fabric, bool pin, std::int64_t spine, std::int64_t src,
                            std::int64_t dst) {
  const std::size_t first = fabric.first_spine(SpineKind::kDemandAware);
  if (std::cmp_less(spine, first) || std::cmp_greater_equal(spine, fabric.spine_count())) {
    return bad_input("spine {} is not demand-aware: this fabric has {} of those, from number {}", spine,
                     fabric.demand_aware.spines, first);
  }
  const Explain pair = HELIO_TRY(explain_request(fabric, src, dst));
  SetPins request;
  (pin ? request.pin : request.unpin).push_back({SpineId(spine), pair.src, pair.dst});
  return request;
}

Result<SetDrained> drain_request(const Site& site, bool drained, std::optional<std::int64_t> spine,
                                 std::optional<std::int64_t> tor, std::optional<std::int64_t> device,
                                 std::optional<std::int64_t> last_tor) {
  if (device && (spine || tor)) return bad_input("name a device by itself, with no spine or ToR");
  if (device) return SetDrained{HELIO_TRY(Drain::of_device(site.cabling, *device)), drained};
  if (!spine && !tor) return bad_input("name a spine, a device, a ToR, or a spine and a ToR for one port");
  const Fabric& fabric = site.fabric;
  if (spine && (*spine < 0 || std::cmp_greater_equal(*spine, fabric.spine_count())))
    return bad_input("there is no spine {}: they run from 0 to {}", *spine, fabric.spine_count() - 1);
  SetDrained request{.drained = drained};
  if (spine) request.part.spine = SpineId(*spine);
  if (tor) request.part.tor = HELIO_TRY(tor_id(fabric, *tor));
  if (last_tor && (!tor || last_tor < tor))
    return bad_input("a range needs a first ToR, no higher than its last");
  if (last_tor && last_tor != tor) request.last_tor = HELIO_TRY(tor_id(fabric, *last_tor));
  return request;
}

}  // namespace heliostat
