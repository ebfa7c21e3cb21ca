#include "emulation/device/port_names.h"

#include <algorithm>
#include <charconv>

#include "fabric/cabling.h"

namespace heliostat {

PortNames PortNames::for_fabric(const Fabric& fabric) {
  if (!fabric.demand_aware.needs_cabling(fabric.tors)) return {fabric.tors};
  std::size_t first = 1;
  std::size_t last = 1;
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware)) {
    for (const Fibre& fibre : fibres_of(fabric, spine)) {
      for (const FibreEnd& end : {fibre.from, fibre.to}) {
        if (end.is_tor()) continue;
        first = std::min<std::size_t>(first, end.at.port);
        last = std::max<std::size_t>(last, end.at.port);
      }
    }
  }
  return {last + 1 - first, first};
}

std::optional<SwitchPort> PortNames::parse(std::string_view text) const {
  std::size_t found = SIZE_MAX;
  const std::string_view side(std::from_chars(text.begin(), text.end(), found).ptr, text.end());
  const bool padded = text.starts_with('0') && text.size() > 2;
  if (found < first || found > last() || padded || (side != "A" && side != "B")) return std::nullopt;
  return SwitchPort{TorId(found - first), side == "B"};
}

}  // namespace heliostat
