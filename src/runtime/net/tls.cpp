#include "runtime/net/tls.h"

#include "base/check.h"
#include "runtime/cluster/credentials.h"

namespace heliostat {
namespace {

// Takes in several records with one system call.
constexpr std::size_t kReadAheadBytes = 64 << 10;

// Peers must agree on the wire version, and on all that gives ids their meaning.
std::basic_string<unsigned char> protocol_list(const Cluster& cluster, std::uint32_t wire_version) {
  const Fabric& fabric = cluster.site->fabric;
  const Layout& layout = cluster.site->layout;
  std::string name =
      fmt::format("heliostat/{}/{}-{}-{}-{}-{}-{}", wire_version, fabric.tors, fabric.statics.spines,
                  fabric.rotors.spines, fabric.demand_aware.spines, layout.hosts, layout.collectors);
  name.insert(name.begin(), static_cast<char>(name.size()));
  return {name.begin(), name.end()};
}

Result<Holder> holder_of(const X509* certificate) {
  std::array<char, 64> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  if (const Result<Credential> kind = parse_enum<Credential>(name.data()))
    return Holder{{Role::kClient}, *kind};
  if (const std::optional<NodeId> id = parse_node_name(name.data()); id && id->role != Role::kClient)
    return Holder{*id};
  return failed("its certificate names no node");
}

Result<> load_identity(SSL_CTX* context, const Cluster& cluster, NodeId self, Permission needed) {
  const std::filesystem::path authority = authority_file(cluster.credentials());
  if (SSL_CTX_load_verify_file(context, authority.c_str()) != 1)
    return bad_input("{}: cannot load the certificate: {}", authority.string(), take_openssl_error());
  const std::filesystem::path identity = self.role == Role::kClient
                                             ? HELIO_TRY(client_identity_file(cluster.credentials(), needed))
                                             : identity_file(cluster.credentials(), self);
  if (SSL_CTX_use_certificate_file(context, identity.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, identity.c_str(), SSL_FILETYPE_PEM) != 1) {
    return bad_input("{}: cannot load the credentials: {}", identity.string(), take_openssl_error());
  }
  if (self.role != Role::kClient) return {};
  // Peers would only ignore its requests, which tells the user nothing.
  const std::optional<Credential> kind =
      holder_of(SSL_CTX_get0_certificate(context)).value_or(Holder{}).credential;
  if (kind && allows(*kind, needed)) return {};
  return bad_input("{}: holds a {}'s certificate, which has no permission to {}", identity.string(),
                   kind ? name_of(*kind) : "node", name_of(needed));
}

}  // namespace

Result<std::unique_ptr<TlsContext>> TlsContext::create(const Cluster& cluster, NodeId self,
                                                       Permission needed) {
  std::unique_ptr<TlsContext> tls(new TlsContext);
  tls->protocols_ = protocol_list(cluster, kWireVersion);

  tls->context_.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = tls->context_.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set_num_tickets(context, 0) != 1 ||
      SSL_CTX_set_alpn_protos(context, tls->protocols_.data(), tls->protocols_.size()) != 0) {
    return failed("cannot set up TLS: {}", take_openssl_error());
  }
  SSL_CTX_set_alpn_select_cb(context, choose_protocol, tls.get());
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);  // Every peer has the authority's certificate.
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReadAheadBytes);
  HELIO_TRY(load_identity(context, cluster, self, needed));
  return tls;
}

int TlsContext::choose_protocol(SSL* /*session*/, const unsigned char** chosen, unsigned char* chosen_size,
                                const unsigned char* offered, unsigned offered_size, void* self) {
  const auto& ours = static_cast<const TlsContext*>(self)->protocols_;
  if (std::basic_string_view(offered, offered_size) != ours) return SSL_TLSEXT_ERR_ALERT_FATAL;
  *chosen = ours.data() + 1;
  *chosen_size = ours.front();
  return SSL_TLSEXT_ERR_OK;
}

TlsSession TlsContext::new_session(bool dialling) const {
  TlsSession session(SSL_new(context_.get()));
  HELIO_CHECK(session != nullptr);
  dialling ? SSL_set_connect_state(session.get()) : SSL_set_accept_state(session.get());
  return session;
}

Result<Holder> TlsContext::identify(const SSL& session) const {
  const unsigned char* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(&session, &protocol, &protocol_size);
  if (std::basic_string_view(protocol, protocol_size) != protocols_.substr(1))
    return failed("it named no wire version");
  return holder_of(SSL_get0_peer_certificate(&session));
}

void offer_wire_version(SSL& session, const Cluster& cluster, std::uint32_t wire_version) {
  const auto protocols = protocol_list(cluster, wire_version);
  HELIO_CHECK(SSL_set_alpn_protos(&session, protocols.data(), protocols.size()) == 0);
}

std::string take_tls_error() {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const std::string text = take_openssl_error();
  if (reason == SSL_R_NO_APPLICATION_PROTOCOL || reason == SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL)
    return std::string(kOtherProtocol);
  if (reason == SSL_R_CERTIFICATE_VERIFY_FAILED)
    return "its certificate is not from this cluster's authority";
  return "TLS: " + text;
}

}  // namespace heliostat
