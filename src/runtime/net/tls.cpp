#include "runtime/net/tls.h"

#include <unistd.h>

#include "base/check.h"
#include "runtime/cluster/credentials.h"
#include "runtime/cluster/token_key.h"
#include "runtime/cluster/tokens.h"

namespace heliostat {
namespace {

// Takes in several records with one system call.
constexpr std::size_t kReadAheadBytes = 64 << 10;

// The server name by which a replica says that it dials as a client.
constexpr std::string_view kAsClient = "client";
// And the one by which a host says that it dials for its emulator.
constexpr std::string_view kAsEmulator = "emulator";

// Peers must agree on all that gives ids their meaning.
std::string shape_of(const Cluster& cluster) {
  const Fabric& fabric = cluster.site->fabric;
  const Layout& layout = cluster.site->layout;
  return fmt::format("{}-{}-{}-{}-{}-{}", fabric.tors, fabric.statics.spines, fabric.rotors.spines,
                     fabric.demand_aware.spines, layout.hosts, layout.collectors);
}

std::string protocol_name(std::string_view shape, ClusterVersion version) {
  return fmt::format("heliostat/{}/{}", version, shape);
}

// An ALPN list, oldest first.
std::basic_string<unsigned char> protocol_list(std::string_view shape, ClusterVersion first,
                                               ClusterVersion last) {
  std::string list;
  for (ClusterVersion version = first; version <= last; ++version) {
    const std::string name = protocol_name(shape, version);
    list += static_cast<char>(name.size()) + name;
  }
  return {list.begin(), list.end()};
}

void offer_versions(SSL& session, std::string_view shape, ClusterVersion first, ClusterVersion last) {
  const auto protocols = protocol_list(shape, first, last);
  HELIO_CHECK(SSL_set_alpn_protos(&session, protocols.data(), protocols.size()) == 0);
}

Result<Holder> holder_of(const X509* certificate) {
  const std::string name = common_name_of(*certificate);
  if (const Result<Credential> kind = parse_enum<Credential>(name))
    return Holder{{Role::kClient}, ClientProof{{*kind}}};
  if (const std::optional<NodeId> id = parse_node_name(name); id && id->role != Role::kClient)
    return Holder{*id};
  return failed("its certificate names no node");
}

Result<> load_identity(SSL_CTX* context, const std::filesystem::path& file) {
  if (SSL_CTX_use_certificate_file(context, file.c_str(), SSL_FILETYPE_PEM) == 1 &&
      SSL_CTX_use_PrivateKey_file(context, file.c_str(), SSL_FILETYPE_PEM) == 1)
    return {};
  return bad_input("{}: cannot load the credentials: {}", file.string(), take_openssl_error());
}

// Peers would only ignore its requests, which tells the user nothing.
Result<> check_permission(const SSL_CTX* context, const std::filesystem::path& file, Permission needed) {
  const std::optional<ClientProof> client =
      holder_of(SSL_CTX_get0_certificate(context)).value_or(Holder{}).client;
  if (client && allows(client->holder.kind, needed)) return {};
  return bad_input("{}: holds a {}'s certificate, which has no permission to {}", file.string(),
                   client ? name_of(client->holder.kind) : "node", name_of(needed));
}

}  // namespace

Result<std::unique_ptr<TlsContext>> TlsContext::create(const Cluster& cluster, NodeId self,
                                                       Permission needed) {
  const std::optional<NodeId> node = self.role == Role::kClient ? cluster.serving : self;
  std::vector<Identity> identities;
  if (node) {
    identities.push_back({identity_file(cluster.credentials(), *node)});
  } else {
    identities = HELIO_TRY(client_identities(cluster, needed));
  }
  const Identity& first = identities.front();
  std::unique_ptr<TlsContext> tls =
      HELIO_TRY(showing(first, authority_file(cluster.credentials()), shape_of(cluster)));
  if (!node && first.token.empty()) HELIO_TRY(check_permission(tls->context_.get(), first.file, needed));
  tls->as_replica_ = node && self.role == Role::kClient;
  tls->has_named_token_ = !node && !cluster.token.empty();
  tls->identities_ = std::move(identities);
  return tls;
}

// A token file of the folder's counts too, as a rotated token may have been put there.
Result<std::vector<TlsContext::Identity>> TlsContext::client_identities(const Cluster& cluster,
                                                                        Permission needed) {
  // Only for reading may a file stand in for a named token, which a process may not have heard of.
  const bool uses_files = cluster.token.empty() || (needed == Permission::kView && !cluster.only_token);
  std::vector<Identity> identities;
  for (const Credential kind : kFolderCredentials) {
    std::filesystem::path file = identity_file(cluster.credentials(), kind);
    if (uses_files && allows(kind, needed) && access(file.c_str(), R_OK) == 0)
      identities.push_back({std::move(file)});
  }
  for (const Credential kind : kFolderCredentials) {
    if (!allows(kind, needed) || !cluster.token.empty()) continue;
    if (Result<std::string> token = read_token(cluster.credentials(), kind))
      identities.push_back({.token = *std::move(token)});
  }
  if (!cluster.token.empty()) identities.push_back({.token = cluster.token});
  if (identities.empty())
    identities.push_back({HELIO_TRY(client_identity_file(cluster.credentials(), needed))});
  return identities;
}

const TlsContext* TlsContext::towards(Role peer, std::size_t turned_away) const {
  const std::size_t index =
      turned_away + (has_named_token_ && peer == Role::kController ? identities_.size() - 1 : 0);
  if (index == 0) return this;
  if (index >= identities_.size()) return nullptr;
  const Identity& identity = identities_[index];
  if (!identity.context) identity.context = showing(identity, authority_, shape_).value_or(nullptr);
  return identity.context.get();
}

Result<std::unique_ptr<TlsContext>> TlsContext::showing(const Identity& identity,
                                                        std::filesystem::path authority, std::string shape) {
  std::unique_ptr<TlsContext> tls(new TlsContext);
  tls->shape_ = std::move(shape);
  tls->authority_ = std::move(authority);

  tls->context_.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = tls->context_.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set_num_tickets(context, 0) != 1) {
    return failed("cannot set up TLS: {}", take_openssl_error());
  }
  SSL_CTX_set_alpn_select_cb(context, choose_protocol, tls.get());
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);  // Every peer has the authority's certificate.
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReadAheadBytes);
  SSL_CTX_set_cert_verify_callback(context, verify, tls.get());
  if (SSL_CTX_load_verify_file(context, tls->authority_.c_str()) != 1)
    return bad_input("{}: cannot load the certificate: {}", tls->authority_.string(), take_openssl_error());
  HELIO_TRY(identity.token.empty() ? load_identity(context, identity.file)
                                   : use_token_key(*context, identity.token));
  return tls;
}

// The keyring vouches for a token's key, and the authority for any other.
int TlsContext::verify(X509_STORE_CTX* store, void* self) {
  const X509& certificate = *X509_STORE_CTX_get0_cert(store);
  if (!token_key_in(certificate) && !verify_unless_expired(store)) return 0;
  const Result<Holder> holder = static_cast<const TlsContext*>(self)->accepted_holder(certificate);
  if (holder || holder.error().message != kRevoked) return 1;
  X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REVOKED);
  return 0;
}

Result<Holder> TlsContext::accepted_holder(const X509& certificate) const {
  if (const std::optional<PublicKey> key = token_key_in(certificate)) {
    const NamedCredential* named = keyring_.find_key(*key);
    if (named == nullptr) return failed("{}", kRevoked);
    return Holder{{Role::kClient}, ClientProof{named->holder}};
  }
  const Holder holder = HELIO_TRY(holder_of(&certificate));
  if (holder.client ? !accepts(*holder.client) : keyring_.has_revoked(holder.id))
    return failed("{}", kRevoked);
  return holder;
}

// Each end lists the versions from the one that it writes, so the first that they share is the later of
// those.
int TlsContext::choose_protocol(SSL* /*session*/, const unsigned char** chosen, unsigned char* chosen_size,
                                const unsigned char* offered, unsigned offered_size, void* self) {
  const auto& tls = *static_cast<const TlsContext*>(self);
  const auto ours = protocol_list(tls.shape_, tls.version_, newest_version());
  unsigned char* shared = nullptr;  // It points into the first list, which outlives this call.
  if (SSL_select_next_proto(&shared, chosen_size, offered, offered_size, ours.data(), ours.size()) !=
      OPENSSL_NPN_NEGOTIATED)
    return SSL_TLSEXT_ERR_ALERT_FATAL;
  *chosen = shared;
  return SSL_TLSEXT_ERR_OK;
}

TlsSession TlsContext::new_session(bool dialling) const {
  TlsSession session(SSL_new(context_.get()));
  HELIO_CHECK(session != nullptr);
  if (as_replica_) HELIO_CHECK(SSL_set_tlsext_host_name(session.get(), std::string(kAsClient).c_str()) == 1);
  if (dialling) offer_versions(*session, shape_, version_, newest_version());
  dialling ? SSL_set_connect_state(session.get()) : SSL_set_accept_state(session.get());
  return session;
}

Result<Holder> TlsContext::identify(const SSL& session) const {
  const unsigned char* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(&session, &protocol, &protocol_size);
  const std::string_view agreed(reinterpret_cast<const char*>(protocol), protocol_size);
  ClusterVersion version = oldest_version();
  while (version <= newest_version() && agreed != protocol_name(shape_, version)) ++version;
  if (version > newest_version()) return failed("it named no wire version");
  Holder holder = HELIO_TRY(accepted_holder(*SSL_get0_peer_certificate(&session)));
  holder.version = version;
  const char* asked_for =
      SSL_is_server(&session) == 1 ? SSL_get_servername(&session, TLSEXT_NAMETYPE_host_name) : nullptr;
  if (asked_for == nullptr) return holder;
  holder.is_emulator = holder.id.role == Role::kTor && asked_for == kAsEmulator;
  if (holder.id.role != Role::kController || asked_for != kAsClient) return holder;
  return Holder{{Role::kClient}, ClientProof{.replica = holder.id}, false, version};
}

void dial_as_emulator(SSL& session) {
  HELIO_CHECK(SSL_set_tlsext_host_name(&session, std::string(kAsEmulator).c_str()) == 1);
}

void offer_wire_version(SSL& session, const Cluster& cluster, ClusterVersion version) {
  offer_versions(session, shape_of(cluster), version, version);
}

std::string take_tls_error() {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const std::string text = take_openssl_error();
  if (reason == SSL_R_NO_APPLICATION_PROTOCOL || reason == SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL)
    return std::string(kOtherProtocol);
  if (reason == SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED) return std::string(kRevoked);
  if (reason == SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED) return std::string(kExpired);
  if (reason == SSL_R_CERTIFICATE_VERIFY_FAILED) return std::string(kOtherAuthority);
  return "TLS: " + text;
}

}  // namespace heliostat
