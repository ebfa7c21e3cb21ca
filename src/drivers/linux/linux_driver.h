#pragma once

#include <functional>

#include "agents/tor/tor_driver.h"
#include "drivers/linux/steering.h"

namespace heliostat {

// Called once. The listener outlives the driver.
using StartLinuxDriver = std::function<std::unique_ptr<TorDriver>(ArrivalListener&)>;

// Takes over the network namespace of the calling thread as one ToR, which stops any circuits that it had.
// `site` outlives the driver, and so do circuits, until their leases end.
Result<StartLinuxDriver> open_linux_driver(const Site& site, const RealTors& tors, TorId self,
                                           const TorClocks& clocks);

}  // namespace heliostat
