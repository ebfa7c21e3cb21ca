#include "runtime/http/https_identity.h"

#include <algorithm>
#include <vector>

#include "runtime/cluster/openssl.h"

namespace heliostat {
namespace {

int days_away(const ASN1_TIME* date) {
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr, date);
  return std::abs(days);
}

int days_to_farther_end(const X509* certificate) {
  return std::max(days_away(X509_get0_notBefore(certificate)), days_away(X509_get0_notAfter(certificate)));
}

// OpenSSL has taken the file's later certificates for a chain.
int show_nearest_certificate(SSL* session, void* /*unused*/) {
  STACK_OF(X509)* others = nullptr;
  SSL_CTX_get0_chain_certs(SSL_get_SSL_CTX(session), static_cast<void*>(&others));
  std::vector all{SSL_get_certificate(session)};
  for (int i = 0; i < sk_X509_num(others); ++i) all.push_back(sk_X509_value(others, i));
  SSL_clear_chain_certs(session);
  return SSL_use_certificate(session, std::ranges::min(all, {}, days_to_farther_end));
}

}  // namespace

Result<boost::asio::ssl::context> load_https_identity(const std::filesystem::path& identity) {
  boost::asio::ssl::context context(boost::asio::ssl::context::tls_server);
  SSL_CTX* native = context.native_handle();
  // The health checks of many load balancers stop at TLS 1.2. It gets only ciphers as good as those of 1.3.
  SSL_CTX_set_options(native, SSL_OP_NO_RENEGOTIATION);
  if (SSL_CTX_set_min_proto_version(native, TLS1_2_VERSION) != 1 ||
      SSL_CTX_set_cipher_list(native, "ECDHE+AESGCM:ECDHE+CHACHA20") != 1)
    return failed("cannot set up TLS: {}", take_openssl_error());
  if (SSL_CTX_use_certificate_chain_file(native, identity.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(native, identity.c_str(), SSL_FILETYPE_PEM) != 1) {
    return failed("cannot load {}: {}", identity.string(), take_openssl_error());
  }
  SSL_CTX_set_cert_cb(native, show_nearest_certificate, nullptr);
  return context;
}

}  // namespace heliostat
