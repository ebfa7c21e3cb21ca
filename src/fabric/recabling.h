// A drain names a device by its number, and other equipment may put that number on another spine.
#pragma once

#include "fabric/cabling.h"
#include "fabric/drain.h"

namespace heliostat {

// The same parts, as this cabling has them. A device that it lacks carries nothing, and needs no drain.
inline DrainSet recabled(const DrainSet& drains, const Cabling& cabling) {
  DrainSet all = drains;
  std::erase_if(all.parts, [](const Drain& part) { return part.device.has_value(); });
  for (const Drain& part : drains.parts) {
    if (!part.device) continue;
    if (const Result<Drain> moved = Drain::of_device(cabling, part.device->value)) all.set(*moved, true);
  }
  return all;
}

}  // namespace heliostat
