// Who may ask the controller for things, and the record of what they have asked.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/enum_names.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace heliostat {

// Weakest first. A kind's name is also that of the credential of that kind in the cluster's folder.
enum class Credential : std::uint8_t { kViewer, kFeeder, kScheduler, kOperator };
constexpr auto enum_names(Credential) {
  return std::to_array<std::string_view>({"viewer", "feeder", "scheduler", "operator"});
}

// Ed25519. All zeros stands for the files that the cluster's folder began with.
using PublicKey = std::array<std::uint8_t, 32>;

// The credential that a client has shown.
struct Requester {
  Credential kind = Credential::kOperator;
  PublicKey key{};

  friend bool operator==(const Requester&, const Requester&) = default;
};

struct NamedCredential {
  std::string name;
  Requester holder;

  friend bool operator==(const NamedCredential&, const NamedCredential&) = default;
};

struct ChangeCredential {
  enum class Action : std::uint8_t { kIssue, kRotate, kRevoke };

  Action action = Action::kIssue;
  std::string name;
  Credential kind = Credential::kOperator;  // To issue.
  PublicKey key{};                          // To issue or rotate.
};
constexpr auto enum_names(ChangeCredential::Action) {
  return std::to_array<std::string_view>({"issue", "rotate", "revoke"});
}

// One of each kind, as a new cluster's folder has.
std::vector<NamedCredential> original_credentials();

// The credentials that replicas accept. It holds no secret.
struct Keyring {
  static constexpr std::size_t kMostCredentials = 256;

  std::vector<NamedCredential> credentials = original_credentials();
  // Of the last change. Together they rise, even across a forced resume that loses changes.
  Token term;
  std::uint64_t changes = 0;

  // Each gives null if there is none.
  [[nodiscard]] const NamedCredential* find(const Requester& holder) const;
  [[nodiscard]] const NamedCredential* find_name(std::string_view name) const;
  [[nodiscard]] const NamedCredential* find_key(const PublicKey& key) const;  // Not zeros.

  [[nodiscard]] Result<> check(const ChangeCredential& change) const;
  void apply(Token in_term, const ChangeCredential& change);
  [[nodiscard]] bool is_later_than(const Keyring& other) const {
    return std::pair(term, changes) > std::pair(other.term, other.changes);
  }

  friend bool operator==(const Keyring&, const Keyring&) = default;
};

// An operator's request that has committed.
struct RequestRecord {
  std::uint64_t number = 0;  // From 1.
  RequestId request;
  Time at;  // By the leader's clock.
  std::string by;
  std::string what;
  Epoch epoch;  // The last one before it.
};

struct AccessView {
  Keyring keyring;
  std::vector<RequestRecord> history;
  std::vector<std::uint64_t> rollback_points;  // The records before which the wiring was kept.
};

}  // namespace heliostat
