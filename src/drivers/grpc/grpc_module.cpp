#include <absl/synchronization/mutex.h>
#include <grpc/grpc.h>

#include <mutex>

#include "drivers/grpc/messages.h"

namespace heliostat {
namespace {

// Debian builds Abseil with a check of lock order that takes a global lock.
void skip_lock_order_check() { absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore); }

std::unique_ptr<GnmiTarget> connect(const GnmiEndpoint& endpoint) {
  skip_lock_order_check();
  static std::once_flag started;
  std::call_once(started, grpc_init);  // Or gRPC would stop and start its threads between two clients.
  return grpc_module::make_client(endpoint);
}

std::unique_ptr<GnmiServer> serve(const GnmiEndpoint& endpoint, GnmiTarget& target) {
  skip_lock_order_check();
  return grpc_module::make_server(endpoint, target);
}

}  // namespace

extern "C" [[gnu::visibility("default")]] const GrpcModule kHeliostatGrpc6{connect, serve};

}  // namespace heliostat
