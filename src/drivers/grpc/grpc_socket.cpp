#include "drivers/grpc/grpc_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/pem.h>
#include <sys/socket.h>

#include "base/check.h"
#include "drivers/grpc/server_name.h"
#include "runtime/system/tcp.h"

namespace heliostat {
namespace {

constexpr std::array<unsigned char, 3> kHttp2Protocol{2, 'h', '2'};
// For TLS 1.2, where HTTP/2 forbids ciphers without forward secrecy or authenticated encryption.
constexpr const char* kTls12Ciphers =
    "ECDHE-ECDSA-AES128-GCM-SHA256:ECDHE-ECDSA-AES256-GCM-SHA384:"
    "ECDHE-RSA-AES128-GCM-SHA256:ECDHE-RSA-AES256-GCM-SHA384";
constexpr const char* kKeyExchangeCurve = "P-256";  // The one that HTTP/2 requires of every peer.

Owned<BIO, BIO_free> pem_source(const std::string& pem) {
  return Owned<BIO, BIO_free>(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
}

// Returns whether there was at least one, and `use` took each.
bool use_certificates(const std::string& pem, const std::function<bool(X509*, bool first)>& use) {
  const auto source = pem_source(pem);
  for (bool first = true;; first = false) {
    const Owned<X509, X509_free> certificate(PEM_read_bio_X509_AUX(source.get(), nullptr, nullptr, nullptr));
    if (!certificate && !first) ERR_clear_error();
    if (!certificate) return !first;
    if (!use(certificate.get(), first)) return false;
  }
}

bool show_identity(SSL_CTX* context, const GnmiEndpoint& endpoint) {
  std::string no_passphrase;  // Without one, OpenSSL would ask at the terminal.
  const Owned<EVP_PKEY, EVP_PKEY_free> key(
      PEM_read_bio_PrivateKey(pem_source(endpoint.key).get(), nullptr, nullptr, no_passphrase.data()));
  const auto add = [&](X509* certificate, bool first) {
    return (first ? SSL_CTX_use_certificate(context, certificate)
                  : SSL_CTX_add1_chain_cert(context, certificate)) == 1;
  };
  return key && use_certificates(endpoint.certificate, add) &&
         SSL_CTX_use_PrivateKey(context, key.get()) == 1 && SSL_CTX_check_private_key(context) == 1;
}

// Where a client's context keeps the ServerName that it expects, which is freed with it.
int server_name_slot() {
  static const int slot = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void* /*context*/, void* name, CRYPTO_EX_DATA* /*all*/, int /*slot*/, long /*number*/,
         void* /*data*/) { const std::unique_ptr<ServerName> owned(static_cast<ServerName*>(name)); });
  return slot;
}

void expect_name(SSL_CTX* context, const GnmiEndpoint& endpoint) {
  auto name =
      std::make_unique<ServerName>(endpoint.server_name.empty() ? endpoint.address : endpoint.server_name);
  HELIO_CHECK(SSL_CTX_set_ex_data(context, server_name_slot(), name.release()) == 1);
}

const ServerName& expected_name(const SSL* tls) {
  return *static_cast<const ServerName*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(tls), server_name_slot()));
}

// What is left to check after a handshake, in which OpenSSL has checked the peer's chain.
Result<> check_handshake(const SSL* tls) {
  const unsigned char* protocol = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(tls, &protocol, &size);
  if (size == 0) return failed("TLS: it has not agreed to HTTP/2 (h2) by ALPN");
  if (SSL_is_server(tls) == 1) return {};
  const X509* certificate = SSL_get0_peer_certificate(tls);
  if (certificate == nullptr) return failed("TLS: it has shown no certificate");
  if (const Result<> named = expected_name(tls).check(*certificate); !named)
    return failed("TLS: its certificate is refused: {}", named.error().message);
  return {};
}

int choose_http2(SSL* /*session*/, const unsigned char** chosen, unsigned char* chosen_size,
                 const unsigned char* offered, unsigned offered_size, void* /*data*/) {
  unsigned char* found = nullptr;
  const int outcome = SSL_select_next_proto(&found, chosen_size, kHttp2Protocol.data(), kHttp2Protocol.size(),
                                            offered, offered_size);
  *chosen = found;
  return outcome == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

}  // namespace

Result<GrpcTls> make_grpc_tls(const GnmiEndpoint& endpoint, GrpcSide side) {
  if (!endpoint.tls) return GrpcTls();
  GrpcTls made(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = made.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) != 1 ||
      SSL_CTX_set_alpn_protos(context, kHttp2Protocol.data(), kHttp2Protocol.size()) != 0 ||
      SSL_CTX_set_cipher_list(context, kTls12Ciphers) != 1 ||
      SSL_CTX_set1_groups_list(context, kKeyExchangeCurve) != 1)
    return failed("cannot set up TLS: {}", take_openssl_error());
  if (side == GrpcSide::kClient) expect_name(context, endpoint);
  SSL_CTX_set_alpn_select_cb(context, choose_http2, nullptr);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);  // HTTP/2 forbids the first.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  if (!endpoint.key.empty() && !show_identity(context, endpoint))
    return bad_input("cannot use the certificate and its key: {}", take_openssl_error());
  if (side == GrpcSide::kServer && endpoint.authority.empty()) return made;
  const auto trust = [&](X509* authority, bool /*first*/) {
    return X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority) == 1;
  };
  if (!use_certificates(endpoint.authority, trust))
    return bad_input("cannot use the authority's certificate: {}", take_openssl_error());
  // The authority need not be a root.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  return made;
}

GrpcSocket::GrpcSocket(EventLoop& loop, Descriptor socket, GrpcSide side, SSL_CTX* tls,
                       EventLoop::Callback on_ready)
    : socket_(socket.get()), watch_(loop, std::move(socket), std::move(on_ready)) {
  const int yes = 1;
  setsockopt(socket_, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
  resend_patiently(socket_);  // A device holds its acknowledgements back for as long as any machine does.
  if (tls == nullptr) return;
  tls_.reset(SSL_new(tls));
  HELIO_CHECK(tls_ != nullptr);
  SSL_set_bio(tls_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (side == GrpcSide::kServer) {
    SSL_set_accept_state(tls_.get());
    return;
  }
  if (const ServerName& name = expected_name(tls_.get()); !name.is_numeric())
    SSL_set_tlsext_host_name(tls_.get(), name.host().c_str());
  SSL_connect(tls_.get());  // This only writes the greeting. Reading takes the handshake on.
}

Result<> GrpcSocket::read(const std::function<Result<>(std::string_view)>& take) {
  constexpr std::size_t kMostInTurn = 128 << 10;
  thread_local std::vector<char> buffer(kMostInTurn);
  const ssize_t size = recv(socket_, buffer.data(), buffer.size(), 0);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return {};
  if (size < 0) return failed("{}", std::system_category().message(errno));
  if (size == 0) return failed("it closed the connection");
  const std::string_view bytes(buffer.data(), size);
  return tls_ ? decrypt(bytes, buffer, take) : take(bytes);
}

Result<> GrpcSocket::decrypt(std::string_view sealed, std::span<char> buffer,
                             const std::function<Result<>(std::string_view)>& take) {
  SSL* tls = tls_.get();
  BIO_write(SSL_get_rbio(tls), sealed.data(), static_cast<int>(sealed.size()));
  ERR_clear_error();
  while (BIO_ctrl_pending(SSL_get_rbio(tls)) > 0) {
    const int size =
        trusted_ ? SSL_read(tls, buffer.data(), static_cast<int>(buffer.size())) : SSL_do_handshake(tls);
    if (size > 0) {
      HELIO_TRY(trusted_ ? take({buffer.data(), static_cast<std::size_t>(size)}) : check_handshake(tls));
      trusted_ = true;
      continue;
    }
    const int error = SSL_get_error(tls, size);
    if (error == SSL_ERROR_WANT_READ) break;
    if (error == SSL_ERROR_ZERO_RETURN) return failed("it closed the connection");
    const std::string reason = take_openssl_error();
    const long verdict = SSL_get_verify_result(tls);
    if (verdict == X509_V_OK) return failed("TLS: {}", reason);
    return failed("TLS: its certificate is refused: {}", X509_verify_cert_error_string(verdict));
  }
  return {};
}

void GrpcSocket::write() {
  if (SSL* tls = tls_.get()) {
    if (!plain_.empty() && trusted_ && SSL_is_init_finished(tls) == 1) {
      if (SSL_write(tls, plain_.data(), static_cast<int>(plain_.size())) <= 0) {
        ERR_clear_error();
        shutdown(socket_, SHUT_RDWR);
      }
      plain_.clear();
    }
    char* sealed = nullptr;
    if (const long size = BIO_get_mem_data(SSL_get_wbio(tls), &sealed); size > 0) {
      wire_.append(sealed, size);
      BIO_reset(SSL_get_wbio(tls));
    }
  }
  if (wire_.empty()) return;
  const ssize_t sent = send(socket_, wire_.data(), wire_.size(), MSG_NOSIGNAL);
  if (sent < 0 && errno != EAGAIN && errno != EINTR) {
    shutdown(socket_, SHUT_RDWR);  // The peer must not see a stream with a gap in it.
    return wire_.clear();
  }
  wire_.erase(0, std::max<ssize_t>(sent, 0));
  if (!wire_.empty()) watch_.await_room();
}

}  // namespace heliostat
