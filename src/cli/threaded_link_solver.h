#pragma once

#include <memory>

#include "emulation/link_model/link_solver.h"
#include "protocol/node.h"

namespace heliostat {

// One solution can take tens of milliseconds, and on a crowded machine seconds. On its own thread, which
// starts with the first report, it holds up no frame, probe or heartbeat of its spine. That thread calls
// `wake` when there are answers. The site outlives the solver.
std::unique_ptr<LinkSolver> solve_links_on_own_thread(const Site& site, std::function<void()> wake);

}  // namespace heliostat
