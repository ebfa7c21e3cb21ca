#pragma once

#include <memory>
#include <vector>

#include "agents/switch/switch_driver.h"
#include "protocol/node.h"

namespace heliostat {

// The agent of a demand-aware spine, which carries no frames and audits none. There is a driver for each of
// the spine's devices, and a null one stands for emulated optics.
std::unique_ptr<Node> make_bare_switch(const Site& site, SpineId spine, const Boot& boot,
                                       std::vector<std::unique_ptr<SwitchDriver>> drivers);

}  // namespace heliostat
