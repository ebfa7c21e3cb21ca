// Who may ask the controller for things, and the record of what they have asked.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/cluster_version.h"
#include "base/enum_names.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "fabric/layout.h"
#include "protocol/membership.h"

namespace heliostat {

enum class Credential : std::uint8_t { kViewer, kFeeder, kScheduler, kOperator, kReserver };
constexpr auto enum_names(Credential) {
  return std::to_array<std::string_view>({"viewer", "feeder", "scheduler", "operator", "reserver"});
}
// The kinds of which a cluster's folder has one, under the kind's name. Weakest first. Any other must be
// issued.
inline constexpr std::array kFolderCredentials{Credential::kViewer, Credential::kFeeder,
                                               Credential::kScheduler, Credential::kOperator};

// Ed25519. All zeros stands for the files that the cluster's folder began with.
using PublicKey = std::array<std::uint8_t, 32>;

// The credential that a client has shown.
struct Requester {
  Credential kind = Credential::kOperator;
  PublicKey key{};

  friend bool operator==(const Requester&, const Requester&) = default;
};

// What a reserver may ask for. Each is empty if there is no limit.
struct ReserverLimits {
  std::optional<std::uint32_t> priority;
  std::optional<std::uint32_t> circuits;  // Of all its standing reservations together.

  friend bool operator==(const ReserverLimits&, const ReserverLimits&) = default;
};
// Such as " --max-priority 5". Empty if there are none.
std::string as_options(const ReserverLimits& limits);

struct NamedCredential {
  std::string name;
  Requester holder;
  Since<kFirstClusterVersion, ReserverLimits> limits;

  friend bool operator==(const NamedCredential&, const NamedCredential&) = default;
};

struct ChangeCredential {
  enum class Action : std::uint8_t { kIssue, kRotate, kRevoke };

  Action action = Action::kIssue;
  std::string name;
  Credential kind = Credential::kOperator;             // To issue.
  PublicKey key{};                                     // To issue or rotate.
  Since<kFirstClusterVersion, ReserverLimits> limits;  // To issue.
};
constexpr auto enum_names(ChangeCredential::Action) {
  return std::to_array<std::string_view>({"issue", "rotate", "revoke"});
}

// Those of a new cluster's folder.
std::vector<NamedCredential> original_credentials();

// The inverse of NodeId::name().
std::optional<NodeId> parse_node_name(std::string_view name);

// A credential, or a process's key, that is never to be accepted again.
struct Revocation {
  using Subject = std::tuple<std::optional<NodeId>, PublicKey, Credential>;

  Requester holder;
  std::string name;  // Under which it was listed. Up to 0.8.0, kept only while that had a newer token.
  std::optional<NodeId> process;  // In place of the others.
  Time at;                        // By the leader's date, but after each that its log had. 0 if not known.

  // Only these are ever forgotten. The folder's credentials and the processes are few.
  [[nodiscard]] bool of_token() const { return !process && holder.key != PublicKey(); }
  // Equal for two revocations of the same thing. A token is the same whatever kind it is said to be.
  [[nodiscard]] Subject subject() const {
    return {process, holder.key, holder.key == PublicKey() ? holder.kind : Credential()};
  }
  friend bool operator==(const Revocation&, const Revocation&) = default;
};

// The credentials that a cluster accepts. It holds no secret.
struct Keyring {
  static constexpr std::size_t kMostCredentials = 256;
  static constexpr std::size_t kMostRevoked = 1024;  // Then the oldest tokens are forgotten.

  std::vector<NamedCredential> credentials = original_credentials();
  // Of the last change. Together they rise, even if a forced resume or old disks lose changes.
  Token term;
  std::uint64_t changes = 0;
  std::vector<Revocation> revoked;  // Oldest first.
  // Equals `changes` if `revoked` lacks only what was forgotten. 0.5.0 kept no such list.
  std::uint64_t changes_traced = 0;
  ClusterId cluster;  // Whose credentials these are. 0 until a leader has said.
  Time forgotten;     // `revoked` may lack tokens that were revoked until then. 0 if none was forgotten.

  // Each gives null if there is none.
  [[nodiscard]] const NamedCredential* find(const Requester& holder) const;
  [[nodiscard]] const NamedCredential* find_name(std::string_view name) const;
  [[nodiscard]] const NamedCredential* find_key(const PublicKey& key) const;  // Not zeros.

  // `revoked`, and the folder's credentials that 0.5.0 took off the list.
  [[nodiscard]] std::vector<Revocation> revocations() const;
  // Whether it is known to have been revoked. One that is not listed may also be too new.
  [[nodiscard]] bool has_revoked(const Requester& holder) const;
  [[nodiscard]] bool has_revoked(NodeId process) const;

  [[nodiscard]] Result<> check(const ChangeCredential& change) const;
  void apply(Token in_term, const ChangeCredential& change, Time at = {});
  // `more` may lack tokens that were revoked until `more_forgotten`.
  void revoke(Token in_term, std::span<const Revocation> more, Time more_forgotten = {});
  // Makes this count as later than any keyring that was last changed in that term.
  void outrank(Token other_term);
  // Takes in a backup's keyring: all its revocations, and those of its credentials that this one is sure not
  // to have revoked.
  void merge(Token in_term, const Keyring& saved);

  friend bool operator==(const Keyring&, const Keyring&) = default;
};

// From a switch or a collector to the replicas: the dates of the latest revocations on its disk.
struct RevocationsStored {
  Time logged;  // In the keyring that it follows.
  Time heard;   // Beside that.
};

// An operator's request that has committed.
struct RequestRecord {
  std::uint64_t number = 0;  // From 1.
  RequestId request;
  Time at;  // By the leader's date.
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
