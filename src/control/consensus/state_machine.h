#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"
#include "protocol/raft_messages.h"

namespace heliostat {

// A state as it was at one moment. Any thread may encode it, at any later time. Copies share the result.
class FrozenState {
 public:
  FrozenState(std::size_t rough_bytes, std::function<std::string()> encode)
      : bytes_(rough_bytes), shared_(std::make_shared<Shared>()) {
    shared_->encode = std::move(encode);
  }
  static FrozenState of(std::string encoded) {
    const std::size_t bytes = encoded.size();
    return {bytes, [kept = std::move(encoded)]() mutable { return std::move(kept); }};
  }

  // Roughly.
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  // The first call does the work, and frees what that needed.
  [[nodiscard]] const std::string& encode() const {
    std::call_once(shared_->once, [&] { shared_->encoded = std::exchange(shared_->encode, nullptr)(); });
    return shared_->encoded;
  }

 private:
  struct Shared {
    std::once_flag once;
    std::function<std::string()> encode;
    std::string encoded;
  };

  std::size_t bytes_;
  std::shared_ptr<Shared> shared_;
};

struct FrozenSnapshot {
  LogPosition last;
  Membership members;
  FrozenState state;

  static FrozenSnapshot of(Snapshot snapshot) {
    return {snapshot.last, snapshot.members, FrozenState::of(std::move(snapshot.state))};
  }
  [[nodiscard]] Snapshot encoded() const { return {last, members, state.encode()}; }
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
