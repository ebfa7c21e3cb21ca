#pragma once

#include "base/result.h"
#include "drivers/gnmi/transport.h"
#include "drivers/grpc/grpc_loop.h"

namespace heliostat {

// Serves until it is destroyed, which closes its connections at once.
class GnmiServer {
 public:
  virtual ~GnmiServer() = default;
};

// The server is made, runs and is destroyed on the loop's thread. The target must call back on that thread
// too, must never wait, and outlives the server.
Result<std::unique_ptr<GnmiServer>> serve_gnmi(GrpcLoop& loop, const GnmiEndpoint& endpoint,
                                               GnmiTarget& target);

}  // namespace heliostat
