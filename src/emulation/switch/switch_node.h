#pragma once

#include <memory>

#include "emulation/link_model/link_solver.h"
#include "protocol/node.h"

namespace heliostat {

class Optics;
class SwitchDriver;

// One spine, of any kind. Its emulated optics, if it has any, go when it does.
std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot);
// A static or rotor spine that leaves the link model to `solver`.
std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot,
                                  std::unique_ptr<LinkSolver> solver);
// A demand-aware spine whose emulated optics may outlive it. See make_optics().
std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot,
                                  const std::vector<std::shared_ptr<Optics>>& optics);
// A demand-aware spine with devices outside this process, in the order of Cabling::devices(). One that has no
// driver is emulated. With real ToRs it is the bare agent, and every device must have one.
std::unique_ptr<Node> make_driven_switch(const Site& site, SpineId spine, const Boot& boot,
                                         std::vector<std::unique_ptr<SwitchDriver>> drivers,
                                         std::unique_ptr<LinkSolver> solver = nullptr);

}  // namespace heliostat
