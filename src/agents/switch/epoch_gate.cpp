#include "agents/switch/epoch_gate.h"

#include <utility>

#include "base/codec.h"

namespace heliostat {
namespace {

constexpr char kKeptFenceVersion = 2;
constexpr char kKeptFenceWithoutVoters = 1;

struct KeptFence {
  Token token;
  Origin origin;
};

// Bytes that cannot be read still show that the switch has had a leader.
KeptFence read_fence(std::string_view bytes) {
  const KeptFence unknown{Token(1)};
  if (bytes.starts_with(kKeptFenceWithoutVoters))
    return decode<KeptFence>(std::string(bytes.substr(1)) + encode(ReplicaSet())).value_or(unknown);
  return bytes.starts_with(kKeptFenceVersion) ? decode<KeptFence>(bytes.substr(1)).value_or(unknown)
                                              : unknown;
}

}  // namespace

EpochGate::EpochGate(Incarnation boot, const KeptRecord& record) : boot_(boot) {
  if (record.bytes.empty() && !record.damaged) return;
  const KeptFence fence = read_fence(record.bytes);
  token_ = durable_ = fence.token;
  origin_ = fence.origin;
}

EpochGate::Verdict EpochGate::judge(const SwitchCommand& command) {
  if (command.token < token_ || origin_.rules_out(token_, command.origin, command.token))
    return Verdict::kFenced;
  to_keep_ = to_keep_ || generation_of(command.token) != generation_of(token_) || command.origin != origin_;
  round_ = command.token > token_ ? command.round : std::max(round_, command.round);
  token_ = command.token;
  origin_ = command.origin;
  if (command.boot != boot_ || command.stamp.epoch <= applied_.epoch) return Verdict::kNothing;
  wants_whole_ = !command.whole && (!admitted() || command.previous != applied_.epoch);
  if (wants_whole_) return Verdict::kNothing;
  applied_ = command.stamp;
  return Verdict::kApply;
}

std::optional<std::string> EpochGate::take_bytes_to_keep() {
  if (!std::exchange(to_keep_, false)) return std::nullopt;
  return kKeptFenceVersion + encode(KeptFence{token_, origin_});
}

void EpochGate::kept(std::string_view bytes) { durable_ = read_fence(bytes).token; }

}  // namespace heliostat
