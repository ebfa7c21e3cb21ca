#pragma once

#include <memory>

#include "base/result.h"
#include "emulation/device/forwarder.h"
#include "emulation/device/port_names.h"

namespace heliostat {

// Forwards frames between network interfaces, through nftables. Ports 1A and 1B are the two directions of the
// interface `pattern` + "1", and so on. If the pattern has {port}, each port's name goes there instead, and a
// port with no such interface is not cabled. The kernel discards what enters a dark port, and counts it in
// the counter "dark" of the table "heliostat_" + `pattern`. If the kernel refuses a change, the process
// exits.
Result<std::unique_ptr<Forwarder>> make_kernel_forwarder(const std::string& pattern, const PortNames& ports);

}  // namespace heliostat
