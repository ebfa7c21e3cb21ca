#pragma once

#include <optional>
#include <string>

#include "protocol/kept.h"
#include "protocol/switch_control.h"

namespace heliostat {

// Decides which commands a demand-aware switch obeys: promise 2. The generation and the origin of its leader
// outlast a boot, so a restart lets in no leader that the switch has once refused for those.
class EpochGate {
 public:
  enum class Verdict {
    kApply,
    kFenced,   // Its token is stale, or its origin is ruled out.
    kNothing,  // A heartbeat or a repeat, meant for another boot, or beyond a gap.
  };

  // `spines` is how many demand-aware ones the fabric has.
  explicit EpochGate(Incarnation boot, const KeptRecord& record = {}, std::uint64_t spines = 0);

  Verdict judge(const SwitchCommand& command);
  // It follows no new resume that one of these replicas' keys has forced.
  void set_revoked(ReplicaSet keys) { revoked_ = keys; }
  [[nodiscard]] bool lets_through(const SwitchPrepare& prepare) const {
    return prepare.token == token_ && prepare.after == applied_.epoch;
  }

  // The bytes to keep, if they have changed since the last call.
  std::optional<std::string> take_bytes_to_keep();
  void kept(std::string_view bytes);

  [[nodiscard]] Token token() const { return token_; }
  [[nodiscard]] Origin origin() const { return origin_; }
  // Whether the next boot would know the token's generation, and that the fabric has grown. Never true with
  // fewer spines than it has served among, as the switches that were added may be serving another leader.
  [[nodiscard]] bool remembers() const {
    return generation_of(durable_) == generation_of(token_) &&
           (durable_spines_ == 0 || durable_spines_ == spines_);
  }
  [[nodiscard]] std::uint64_t round() const { return round_; }
  [[nodiscard]] EpochStamp applied() const { return applied_; }
  [[nodiscard]] Branch applied_on() const { return applied_on_; }
  // Whether it may have forgotten a leader. It obeys meanwhile, but its word counts toward no request.
  [[nodiscard]] bool blank() const { return blank_; }
  [[nodiscard]] bool wants_whole() const { return wants_whole_; }
  // Whether a committed entry has named this boot. Until then the switch cannot know how old a command is.
  [[nodiscard]] bool admitted() const { return applied_.epoch != Epoch(); }

 private:
  Incarnation boot_;
  Token token_;
  Origin origin_;
  ReplicaSet revoked_;
  Token durable_;
  std::uint64_t spines_;
  std::uint64_t most_spines_ = 0;     // Among which it has obeyed a leader, or 0.
  std::uint64_t durable_spines_ = 0;  // The same, on its disk.
  bool blank_ = true;
  bool to_keep_ = false;
  std::uint64_t round_ = 0;
  EpochStamp applied_;
  Branch applied_on_;
  bool wants_whole_ = false;
};

}  // namespace heliostat
