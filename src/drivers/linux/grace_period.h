#pragma once

#include <future>

namespace heliostat {

// Ready once every core has finished with the packet that it was sending at this call, however long it has
// been stopped for. That takes a few of the kernel's ticks at most.
std::shared_future<void> start_grace_period();

}  // namespace heliostat
