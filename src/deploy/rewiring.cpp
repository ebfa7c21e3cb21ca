#include "deploy/rewiring.h"

#include "control/controller/requests/equipment.h"
#include "control/operator/views.h"
#include "drivers/gnmi/devices_file.h"
#include "drivers/tors_file.h"
#include "fabric/recabling.h"
#include "runtime/clients/operator_client.h"

namespace heliostat {
namespace {

Result<DrainSet> logged_drains(const Cluster& cluster) {
  const std::vector<NodeId> replicas = replicas_of(cluster);
  Survey survey = status_survey(replicas);
  HELIO_TRY(conduct(cluster, survey));
  DrainSet drains;
  if (const ControllerStatus* best = best_status(*cluster.site, replicas, survey)) {
    for (const DrainView& drain : best->drains) drains.set(drain.part, true);
  }
  return drains;
}

// A drain names a device by its number, which other cabling gives to other fibres.
Result<> check_drains_hold_no_pin(const Cluster& cluster, const DrainSet& drains) {
  if (std::ranges::none_of(drains.parts, [](const Drain& part) { return part.device.has_value(); }))
    return {};
  const OperatorReply reply = HELIO_TRY(call_controller(cluster, ShowWiring{}, {}));
  if (!reply.wiring) return {};  // The restart may be what the cluster needs to answer again.
  const Cabling& cabling = cluster.site->cabling;
  const DrainSet moved = recabled(drains, cabling);
  for (const Circuit& pin : reply.wiring->pins) {
    if (const std::optional<Drain> part = moved.covering(cabling, pin)) {
      return failed(
          "with the new cabling, the drain of {} would hold the pin from ToR {} to ToR {} on spine {}. "
          "Undrain or unpin first",
          part->name(), pin.src, pin.dst, pin.spine);
    }
  }
  return {};
}

Result<> check_circuits_stay(const Cluster& cluster) {
  const OperatorReply reply = HELIO_TRY(call_controller(cluster, ShowWiring{}, {}));
  if (!reply.wiring) return failed("its circuits cannot be read: {}", reply.text);
  Wiring wiring(cluster.site->fabric);
  for (const auto& [spine, src, dst] : reply.wiring->committed) wiring.apply({spine, src, dst});
  const std::vector<Misfit> misfits = misfits_in(*cluster.site, wiring);
  if (misfits.empty()) return {};
  return failed(
      "the new fabric file would remove {} of the circuits at once: {}. `--force` goes ahead, and may drop "
      "traffic",
      misfits.size(), misfits.front().why);
}

}  // namespace

Result<> check_rewiring(const Cluster& cluster, const JointSettings& next, bool keep_circuits) {
  const Site& site = *cluster.site;
  if (const JointSettings own = JointSettings::of(site.fabric);
      own.wiring != next.wiring || own.duplex != next.duplex)
    return failed("the processes' fabric file has new wiring, which must be checked. Copy it to {}",
                  cluster.folder.string());
  HELIO_TRY(load_devices(cluster.folder / kDevicesFileName, site.fabric, site.cabling));
  HELIO_TRY(load_tors(cluster.folder / kTorsFileName, site));
  const DrainSet drains = HELIO_TRY(logged_drains(cluster));
  if (const std::uint64_t pairs = site.pairs_cut_off_by(drains, {}); pairs > 0)
    return failed(
        "with the new wiring, the drains would leave {} pairs of ToRs no static or rotor path. Undrain first",
        pairs);
  HELIO_TRY(check_drains_hold_no_pin(cluster, drains));
  return keep_circuits ? check_circuits_stay(cluster) : Result<>();
}

}  // namespace heliostat
