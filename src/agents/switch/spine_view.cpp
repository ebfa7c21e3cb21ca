#include "agents/switch/spine_view.h"

#include "agents/switch/cabled_view.h"
#include "agents/switch/device_view.h"
#include "base/check.h"

namespace heliostat {

std::unique_ptr<SpineView> make_spine_view(const Site& site, SpineId spine, const SwitchDrivers& drivers,
                                           WorkList<TorId>& changed) {
  HELIO_CHECK(drivers.size() == site.cabling.devices(spine).size());
  if (!site.cabling.plain()) return std::make_unique<CabledView>(site, spine, drivers, changed);
  return std::make_unique<DeviceView>(site.fabric, site.fabric.tors, *drivers.front(), changed);
}

}  // namespace heliostat
