#include "fabric/joint_settings.h"

#include "fabric/setting_list.h"

namespace heliostat {

JointSettings JointSettings::of(const Fabric& fabric) {
  std::vector<Setting> wiring = list_settings(fabric);
  std::erase_if(wiring, [](const Setting& each) {
    return !each.name.starts_with("static.") && !each.name.starts_with("rotor.") &&
           each.name != "demand_aware.ports" && each.name != "demand_aware.cabling" &&
           each.name != kClassSetting;
  });
  const ControlSettings& control = fabric.control;
  return {.heartbeat = control.heartbeat(),
          .quiet_after = control.quiet_after,
          .report_period = control.report_period,
          .stale_after = control.stale_after,
          .duplex = fabric.demand_aware.duplex,
          .wiring = checksum_of(wiring)};
}

std::string_view clashing_keys(const JointSettings& leading, const JointSettings& others) {
  // One late heartbeat or report must not make a peer seem dead.
  if (others.heartbeat > leading.quiet_after / 2 || leading.heartbeat > others.quiet_after / 2)
    return "quiet_after_ms";
  if (others.report_period > std::max(leading.report_period, leading.stale_after / 2))
    return "report_period_us and stale_after_ms";
  // Nor must a host that is idle, and so reports less often, seem stale all the time.
  const ControlSettings theirs{.report_period = others.report_period,
                               .stale_after = others.stale_after,
                               .quiet_after = others.quiet_after};
  if (theirs.idle_report_period() >= leading.stale_after) return "stale_after_ms";
  // A one-way switch can light both halves of a duplex circuit, but a duplex switch cannot light one alone.
  if (others.duplex && !leading.duplex) return "duplex";
  return others.wiring == leading.wiring ? "" : "ports, cabling, [static], [rotor] or [[class]]";
}

}  // namespace heliostat
