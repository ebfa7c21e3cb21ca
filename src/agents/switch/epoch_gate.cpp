#include "agents/switch/epoch_gate.h"

#include <utility>

#include "base/codec.h"

namespace heliostat {
namespace {

constexpr char kKeptFenceVersion = 4;

struct KeptFence {
  Token token;
  Origin origin;
  bool blank = false;
  std::uint64_t most_spines = 0;
};

// Each version has added fields at the end. Bytes that cannot be read still show that the switch has had a
// leader.
KeptFence read_fence(std::string_view bytes) {
  const KeptFence unknown{.token = Token(1), .blank = true};
  if (bytes.empty() || bytes.front() < 1 || bytes.front() > kKeptFenceVersion) return unknown;
  std::string body(bytes.substr(1));
  if (bytes.front() < 2) body += encode(ReplicaSet());
  if (bytes.front() < 3) body += encode(Resume()) + encode(Branch()) + encode(false);
  if (bytes.front() < 4) body += encode(std::uint64_t());
  return decode<KeptFence>(body).value_or(unknown);
}

}  // namespace

EpochGate::EpochGate(Incarnation boot, const KeptRecord& record, std::uint64_t spines)
    : boot_(boot), spines_(spines) {
  if (record.bytes.empty() && !record.damaged) return;
  const KeptFence fence = read_fence(record.bytes);
  token_ = durable_ = fence.token;
  origin_ = fence.origin;
  most_spines_ = durable_spines_ = fence.most_spines;
  blank_ = fence.blank || record.copied;
  // The file of an earlier release does not say which file it is, so no copy of it could be told.
  to_keep_ = !record.bytes.empty() && record.bytes.front() > 0 && record.bytes.front() < 3;
}

EpochGate::Verdict EpochGate::judge(const SwitchCommand& command) {
  if (command.token < token_ || origin_.rules_out(token_, command.origin, command.token))
    return Verdict::kFenced;
  if (generation_of(command.token) != generation_of(token_) && is_void(command.origin.resume, revoked_))
    return Verdict::kFenced;
  if (command.vouched == boot_ && std::exchange(blank_, false)) to_keep_ = true;
  to_keep_ = to_keep_ || generation_of(command.token) != generation_of(token_) || command.origin != origin_;
  to_keep_ = to_keep_ || most_spines_ < spines_;
  most_spines_ = std::max(most_spines_, spines_);
  const bool new_branch = command.origin.branch != origin_.branch;
  round_ = command.token > token_ || new_branch ? command.round : std::max(round_, command.round);
  token_ = command.token;
  origin_ = command.origin;
  if (command.boot != boot_ || command.stamp.epoch <= applied_.epoch) return Verdict::kNothing;
  wants_whole_ = !command.whole &&
                 (!admitted() || command.previous != applied_.epoch || command.origin.branch != applied_on_);
  if (wants_whole_) return Verdict::kNothing;
  applied_ = command.stamp;
  applied_on_ = command.origin.branch;
  return Verdict::kApply;
}

std::optional<std::string> EpochGate::take_bytes_to_keep() {
  if (!std::exchange(to_keep_, false)) return std::nullopt;
  return kKeptFenceVersion + encode(KeptFence{token_, origin_, blank_, most_spines_});
}

void EpochGate::kept(std::string_view bytes) {
  const KeptFence fence = read_fence(bytes);
  durable_ = fence.token;
  durable_spines_ = fence.most_spines;
}

}  // namespace heliostat
