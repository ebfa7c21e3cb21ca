#pragma once

#include "protocol/switch_control.h"

namespace heliostat {

// Decides which commands a demand-aware switch obeys: promise 2.
class EpochGate {
 public:
  enum class Verdict {
    kApply,
    kFenced,   // Its token is stale.
    kNothing,  // A heartbeat or a repeat, meant for another boot, or beyond a gap.
  };

  explicit EpochGate(Incarnation boot) : boot_(boot) {}

  Verdict judge(const SwitchCommand& command) {
    round_ = command.token > token_ ? 0 : round_;
    if (command.token < token_) return Verdict::kFenced;
    token_ = command.token;
    round_ = std::max(round_, command.round);
    if (command.boot != boot_ || command.stamp.epoch <= applied_.epoch) return Verdict::kNothing;
    wants_whole_ = !command.whole && (!admitted() || command.previous != applied_.epoch);
    if (wants_whole_) return Verdict::kNothing;
    applied_ = command.stamp;
    return Verdict::kApply;
  }

  [[nodiscard]] bool lets_through(const SwitchPrepare& prepare) const {
    return prepare.token == token_ && prepare.after == applied_.epoch;
  }

  [[nodiscard]] Token token() const { return token_; }
  [[nodiscard]] std::uint64_t round() const { return round_; }
  [[nodiscard]] EpochStamp applied() const { return applied_; }
  [[nodiscard]] bool wants_whole() const { return wants_whole_; }
  // Whether a committed entry has named this boot. Until then the switch cannot know how old a command is.
  [[nodiscard]] bool admitted() const { return applied_.epoch != Epoch(); }

 private:
  Incarnation boot_;
  Token token_;
  std::uint64_t round_ = 0;
  EpochStamp applied_;
  bool wants_whole_ = false;
};

}  // namespace heliostat
