#pragma once

#include <thread>

#include "runtime/runtime.h"

namespace heliostat {

// A client's runtime, and the thread that drives it.
class ClientThread {
 public:
  explicit ClientThread(std::unique_ptr<Runtime> runtime) : runtime_(std::move(runtime)) {}
  ~ClientThread() { stop(); }

  // `body` must return once the runtime is stopped.
  void start(std::function<void(Runtime&)> body) {
    thread_ = std::thread(std::move(body), std::ref(*runtime_));
  }
  void post(std::function<void()> work) { runtime_->post(std::move(work)); }
  void wait() {
    if (thread_.joinable()) thread_.join();
  }
  void stop() {
    runtime_->stop();
    wait();
  }

 private:
  std::unique_ptr<Runtime> runtime_;
  std::thread thread_;
};

}  // namespace heliostat
