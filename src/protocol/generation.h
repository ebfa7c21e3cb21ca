// The two parts of a fencing token. Each forced resume starts a generation, whose tokens outrank all those of
// earlier ones, however many elections they go on to hold.
//
//   bits 61..50  forced resumes so far  \  the
//   bits 49..32  who started it         /  generation
//   bits 31..0   terms so far
#pragma once

#include "base/id_limits.h"
#include "base/units.h"
#include "protocol/membership.h"

namespace heliostat {

inline constexpr int kTermBits = 32;
inline constexpr int kStarterBits = 18;
inline constexpr std::uint32_t kMostForcedResumes = (1 << 12) - 1;

constexpr Generation generation_of(Token token) { return Generation(token.value >> kTermBits); }
// These two are what people are shown.
constexpr std::uint32_t term_count(Token token) { return static_cast<std::uint32_t>(token.value); }
constexpr std::uint32_t forced_resumes(Token token) { return generation_of(token).value >> kStarterBits; }

// Whether to believe a switch that reports `token`, so that a faulty one cannot use up the generations.
constexpr bool is_credible(Token token, Token known) {
  constexpr std::uint32_t kMostUnheardResumes = 64;
  return forced_resumes(token) <= forced_resumes(known) + kMostUnheardResumes;
}

// The first token of a later generation. Resumes that are forced on both sides of a partition reach the same
// count, so the candidate adds its id, and random bits in case it is restored and forced again.
constexpr Token start_generation(Token last, ReplicaId candidate, std::uint64_t random) {
  const std::uint64_t starter = (random * kMaxReplicas + candidate.value) % (1U << kStarterBits);
  const std::uint64_t generation = (std::uint64_t{forced_resumes(last)} + 1) << kStarterBits | starter;
  return Token(generation << kTermBits | term_count(last.next()));
}

// Whether they come from two resumes that knew nothing of each other, so that their order is mere chance.
constexpr bool are_rivals(Token one, Token other) {
  return forced_resumes(one) == forced_resumes(other) && generation_of(one) != generation_of(other);
}

// How many of the demand-aware switches must accept a token, so that any two generations share one.
constexpr std::size_t switches_needed(std::size_t switches, Token token) {
  return generation_of(token) == Generation() || switches == 0 ? (switches + 1) / 2 : switches / 2 + 1;
}

// Whether one of the `revoked` replicas' keys forced it, at a replica that had missed the revocation.
inline bool is_void(const Resume& resume, ReplicaSet revoked) {
  return resume.pending && resume.key && revoked.has(*resume.key);
}

// Where a leader comes from. A token cannot show a leader of another log, one that was elected by voters
// which have since been replaced, or one that was forced out of sight of the resume that gave it up.
struct Origin {
  LogId log;
  std::uint64_t voter_changes = 0;
  Time resumed_at;    // As in Membership.
  ReplicaSet voters;  // Tells an operator where the log is. Empty in a record from before it was kept.
  Resume resume;
  Branch branch;  // The last of its log.

  static Origin of(const Membership& members);
  [[nodiscard]] bool has_replaced(const Origin& other) const;
  // For a switch that has obeyed this origin under the token `held`.
  [[nodiscard]] bool rules_out(Token held, const Origin& other, Token token) const;
  // Whether it shows besides that this side has served in the other's place.
  [[nodiscard]] bool has_superseded(Token held, const Origin& other, Token token) const;
  friend bool operator==(const Origin&, const Origin&) = default;
};

}  // namespace heliostat
