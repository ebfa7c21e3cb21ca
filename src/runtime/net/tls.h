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
  NodeId id;                             // Any client is client 0.
  std::optional<Credential> credential;  // Of a client.
};

// One process's identity. Outlives its sessions.
class TlsContext {
 public:
  // A client gets the weakest identity that has the permission.
  static Result<std::unique_ptr<TlsContext>> create(const Cluster& cluster, NodeId self,
                                                    Permission needed = Permission::kOperate);

  [[nodiscard]] TlsSession new_session(bool dialling) const;
  // Who is at the other end of a finished handshake.
  [[nodiscard]] Result<Holder> identify(const SSL& session) const;

 private:
  TlsContext() = default;
  static int choose_protocol(SSL* session, const unsigned char** chosen, unsigned char* chosen_size,
                             const unsigned char* offered, unsigned offered_size, void* self);

  Owned<SSL_CTX, SSL_CTX_free> context_;
  std::basic_string<unsigned char> protocols_;  // An ALPN list with one name.
};

// For a dialling session that only asks whether its peer has that version.
void offer_wire_version(SSL& session, const Cluster& cluster, std::uint32_t wire_version);

inline constexpr std::string_view kOtherProtocol =
    "it runs another version of Heliostat, or has another number of ToRs, spines, hosts or collectors";
// Why a session failed, after a call on it has.
std::string take_tls_error();

}  // namespace heliostat
