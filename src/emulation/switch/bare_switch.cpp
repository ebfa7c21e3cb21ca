#include "emulation/switch/bare_switch.h"

#include "agents/switch/agent.h"
#include "emulation/switch/optics.h"

namespace heliostat {

std::unique_ptr<Node> make_bare_switch(const Site& site, SpineId spine, const Boot& boot,
                                       std::vector<std::unique_ptr<SwitchDriver>> drivers) {
  const SpineOptics optics = make_optics(site, spine, spine.value);
  SwitchDrivers chosen;
  for (std::size_t place = 0; place < optics.size(); ++place) {
    if (drivers[place]) {
      chosen.push_back(std::move(drivers[place]));
    } else {
      optics[place]->attach(boot.now);
      chosen.push_back(optics[place]);
    }
  }
  return std::make_unique<SwitchAgent>(site, spine, boot, std::move(chosen));
}

}  // namespace heliostat
