#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "protocol/raft_messages.h"

namespace heliostat {

// A state as it was at one moment. Any thread may encode it, at any later time.
struct FrozenState {
  std::size_t bytes = 0;  // Roughly.
  std::function<std::string()> encode;

  static FrozenState of(std::string encoded) {
    const auto shared = std::make_shared<const std::string>(std::move(encoded));
    return {shared->size(), [shared] { return *shared; }};
  }
};

// What the log is applied to. It starts empty at each boot. Called only from within tick() and compact(), and
// must not call back into the Raft, except for its const members. An error stops the replica.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Committed payloads, once each and in order. Indexes rise, with gaps for Raft's own entries.
  virtual Result<> apply(LogPosition position, std::string_view payload) = 0;
  // The effect of everything applied so far.
  [[nodiscard]] virtual FrozenState snapshot() const = 0;
  // Roughly the size of that. Cheap enough for every turn.
  [[nodiscard]] virtual std::size_t snapshot_bytes() const = 0;
  // Replaces the whole state.
  virtual Result<> restore(std::string_view snapshot) = 0;
};

}  // namespace heliostat
