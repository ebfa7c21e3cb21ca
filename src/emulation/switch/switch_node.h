#pragma once

#include <memory>

#include "protocol/node.h"

namespace heliostat {

class LinkSolver;
class Optics;
class SwitchDriver;

// One spine, of any kind. Its emulated optics, if it has any, go when it does.
std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot);
// A static or rotor spine that leaves the link model to `solver`.
std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot,
                                  std::unique_ptr<LinkSolver> solver);
// A demand-aware spine whose emulated optics may outlive it.
std::unique_ptr<Node> make_switch(const Site& site, SpineId spine, const Boot& boot,
                                  const std::shared_ptr<Optics>& optics);
// A demand-aware spine whose device is outside this process. With real ToRs it is the bare agent.
std::unique_ptr<Node> make_driven_switch(const Site& site, SpineId spine, const Boot& boot,
                                         std::unique_ptr<SwitchDriver> driver);

}  // namespace heliostat
