#pragma once

#include "drivers/gnmi/devices_file.h"

namespace heliostat {

// Refuses the agent's certificate or the authority if it is not valid now. A device says no more of it than
// that the connection has closed.
Result<> check_certificate_dates(const DeviceSettings& device, const GnmiEndpoint& endpoint);
// Refuses the agent's key if it has a passphrase, or is not its certificate's.
Result<> check_key(const DeviceSettings& device, const GnmiEndpoint& endpoint);

}  // namespace heliostat
