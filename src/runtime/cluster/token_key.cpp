#include "runtime/cluster/token_key.h"

#include <openssl/sha.h>

#include "runtime/cluster/openssl.h"

namespace heliostat {
namespace {

Owned<EVP_PKEY, EVP_PKEY_free> key_of_token(std::string_view token) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> seed{};
  if (EVP_Digest(token.data(), token.size(), seed.data(), nullptr, EVP_sha256(), nullptr) != 1)
    return nullptr;
  return Owned<EVP_PKEY, EVP_PKEY_free>(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()));
}

std::optional<PublicKey> public_half(const EVP_PKEY* key) {
  PublicKey half{};
  std::size_t size = half.size();
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519 ||
      EVP_PKEY_get_raw_public_key(key, half.data(), &size) != 1)
    return std::nullopt;
  return half;
}

}  // namespace

Result<PublicKey> public_key_of(std::string_view token) {
  if (const std::optional<PublicKey> half = public_half(key_of_token(token).get())) return *half;
  return failed("cannot make a key from the token: {}", take_openssl_error());
}

std::optional<PublicKey> token_key_in(const X509& certificate) {
  return public_half(X509_get0_pubkey(&certificate));
}

Result<> use_token_key(SSL_CTX& context, std::string_view token) {
  const auto key = key_of_token(token);
  const Owned<X509, X509_free> certificate(X509_new());
  if (key && certificate && X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0) != nullptr &&
      X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0) != nullptr &&
      X509_set_pubkey(certificate.get(), key.get()) == 1 &&
      X509_sign(certificate.get(), key.get(), nullptr) > 0 &&
      SSL_CTX_use_certificate(&context, certificate.get()) == 1 &&
      SSL_CTX_use_PrivateKey(&context, key.get()) == 1)
    return {};
  return failed("cannot make a certificate from the token: {}", take_openssl_error());
}

}  // namespace heliostat
