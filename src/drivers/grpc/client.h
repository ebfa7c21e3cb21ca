#pragma once

#include "base/result.h"
#include "drivers/gnmi/transport.h"
#include "drivers/grpc/grpc_loop.h"

namespace heliostat {

// The client connects when it is first used, and shares no connection, and no memory of failures, with
// others. It calls back on the loop's thread, so that thread must not make the calls that wait.
Result<std::unique_ptr<GnmiTarget>> make_gnmi_client(GrpcLoop& loop, const GnmiEndpoint& endpoint);

}  // namespace heliostat
