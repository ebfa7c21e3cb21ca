#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "protocol/raft_messages.h"

namespace heliostat {

// What the log is applied to. It starts empty at each boot. Called only from within Raft::tick(), and must
// not call back into the Raft, except for its const members. An error stops the replica.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Committed payloads, once each and in order. Indexes rise, with gaps for Raft's own entries.
  virtual Result<> apply(LogPosition position, std::string_view payload) = 0;
  // The effect of everything applied so far.
  [[nodiscard]] virtual std::string snapshot() const = 0;
  // Replaces the whole state.
  virtual Result<> restore(std::string_view snapshot) = 0;
};

}  // namespace heliostat
