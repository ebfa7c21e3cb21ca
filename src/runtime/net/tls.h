// TLS 1.3 in which both sides show a certificate from the cluster's authority.
#pragma once

#include <openssl/ssl.h>

#include "runtime/cluster/access.h"
#include "runtime/cluster/cluster.h"
#include "runtime/cluster/openssl.h"

namespace heliostat {

using TlsSession = Owned<SSL, SSL_free>;

// Whom a certificate names.
struct Holder {
  NodeId id;  // Any client is client 0.
  std::optional<ClientProof> client;
  bool is_emulator = false;    // A host has dialled for its emulator: see host_ends.h.
  ClusterVersion version = 0;  // Of the connection: the later of those that its two ends write.
};

// One process's identity. Outlives its sessions.
class TlsContext {
 public:
  // A client starts with the weakest identity that has the permission.
  static Result<std::unique_ptr<TlsContext>> create(const Cluster& cluster, NodeId self,
                                                    Permission needed = Permission::kOperate);

  // The identity to show a peer that has turned away so many others. Null if there is none left.
  [[nodiscard]] const TlsContext* towards(Role peer, std::size_t turned_away) const;
  void set_keyring(Keyring keyring) { keyring_ = std::move(keyring); }
  // New connections are of this version, or of a later one that the other end writes.
  void set_version(ClusterVersion version) { version_ = version; }
  [[nodiscard]] ClusterVersion version() const { return version_; }
  [[nodiscard]] const Keyring& keyring() const { return keyring_; }
  [[nodiscard]] bool accepts(const ClientProof& client) const {
    return client.replica ? !keyring_.has_revoked(*client.replica) : keyring_.find(client.holder) != nullptr;
  }

  [[nodiscard]] TlsSession new_session(bool dialling) const;
  // Who is at the other end of a finished handshake.
  [[nodiscard]] Result<Holder> identify(const SSL& session) const;

 private:
  // A certificate's file, or else a token.
  struct Identity {
    std::filesystem::path file;
    std::string token;
    mutable std::unique_ptr<TlsContext> context;  // Made when it is first needed.
  };

  TlsContext() = default;
  static Result<std::vector<Identity>> client_identities(const Cluster& cluster, Permission needed);
  static Result<std::unique_ptr<TlsContext>> showing(const Identity& identity,
                                                     std::filesystem::path authority, std::string shape);
  static int verify(X509_STORE_CTX* store, void* self);
  [[nodiscard]] Result<Holder> accepted_holder(const X509& certificate) const;
  static int choose_protocol(SSL* session, const unsigned char** chosen, unsigned char* chosen_size,
                             const unsigned char* offered, unsigned offered_size, void* self);

  Owned<SSL_CTX, SSL_CTX_free> context_;
  std::string shape_;  // What both ends must agree on, beside a version.
  ClusterVersion version_ = oldest_version();
  Keyring keyring_;
  std::filesystem::path authority_;
  bool as_replica_ = false;           // A client with a replica's key.
  std::vector<Identity> identities_;  // The first is this context's own.
  bool has_named_token_ = false;      // It is the last, and the only one that replicas are shown.
};

// Before the handshake of a dialling session.
void dial_as_emulator(SSL& session);
// For a dialling session that only asks whether its peer has that version.
void offer_wire_version(SSL& session, const Cluster& cluster, ClusterVersion version);

inline constexpr std::string_view kOtherProtocol =
    "it runs another version of Heliostat, or has another number of ToRs, spines, hosts or collectors";
inline constexpr std::string_view kOtherAuthority = "its certificate is not from this cluster's authority";
inline constexpr std::string_view kRevoked = "this credential has been revoked, or was never issued";
inline constexpr std::string_view kExpired = "by its date, the cluster's certificates have expired";
// Why a session failed, after a call on it has.
std::string take_tls_error();

}  // namespace heliostat
