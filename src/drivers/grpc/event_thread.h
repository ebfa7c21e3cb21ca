#pragma once

#include <grpcpp/grpcpp.h>

#include <functional>
#include <memory>
#include <thread>

namespace heliostat::grpc_module {

// What follows an operation, which may have failed.
using Sequel = std::function<void(bool ok)>;

inline void* tag_of(Sequel sequel) { return std::make_unique<Sequel>(std::move(sequel)).release(); }
inline std::unique_ptr<Sequel> sequel_of(void* tag) {
  return std::unique_ptr<Sequel>(static_cast<Sequel*>(tag));
}

// The one thread that reads an end's sockets, and runs the sequels of its operations. gRPC's waiting calls
// would pass each message from thread to thread. Any thread may start an operation, until this is destroyed.
class EventThread {
 public:
  explicit EventThread(grpc::CompletionQueue& queue)
      : queue_(queue), thread_([this] {
          void* tag = nullptr;
          for (bool ok = false; queue_.Next(&tag, &ok);) (*sequel_of(tag))(ok);
        }) {}
  EventThread(const EventThread&) = delete;
  EventThread& operator=(const EventThread&) = delete;
  ~EventThread() { queue_.Shutdown(); }

 private:
  grpc::CompletionQueue& queue_;
  std::jthread thread_;
};

}  // namespace heliostat::grpc_module
