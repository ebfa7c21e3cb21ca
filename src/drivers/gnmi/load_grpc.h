#pragma once

#include "base/result.h"
#include "drivers/gnmi/transport.h"

namespace heliostat {

// Finds heliostat-grpc.so beside the program, or where it is installed. It stays loaded.
Result<GrpcModule> load_grpc();

}  // namespace heliostat
