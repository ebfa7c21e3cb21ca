#pragma once

#include <memory>

#include "base/result.h"
#include "emulation/device/forwarder.h"

namespace heliostat {

// Forwards frames between network interfaces, through nftables. Ports 1A and 1B are the two directions of the
// interface `prefix` + "1", and so on. The kernel discards what enters a dark port, and counts it in the
// counter "dark" of the table "heliostat_" + `prefix`. If the kernel refuses a change, the process exits.
Result<std::unique_ptr<Forwarder>> make_kernel_forwarder(const std::string& prefix, std::size_t ports);

}  // namespace heliostat
