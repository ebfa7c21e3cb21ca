#pragma once

#include <deque>

#include "protocol/node.h"

namespace heliostat {

// Holds, in order, the messages that need the planner or the forecaster while its thread is at work. So the
// loop never waits for either.
class WaitingRoom {
 public:
  static bool admits(const Message& message) {
    const auto* request = std::get_if<OperatorRequest>(&message);
    return request != nullptr && std::holds_alternative<Explain>(request->body);
  }

  // With no room it is lost, and its sender repeats it.
  void add(NodeId from, Message message) {
    if (waiting_.size() < kMostWaiting) waiting_.push_back({from, std::move(message)});
  }

  // Stops at the first message for which `try_serve` returns false.
  void serve(const auto& try_serve) {
    while (!waiting_.empty() && try_serve(waiting_.front().peer, waiting_.front().message))
      waiting_.pop_front();
  }

 private:
  static constexpr std::size_t kMostWaiting = 1024;

  std::deque<Envelope> waiting_;
};

}  // namespace heliostat
