#include "runtime/cluster/revocation_proof.h"

#include <openssl/pem.h>
#include <openssl/x509.h>

#include "runtime/cluster/credentials.h"
#include "runtime/cluster/openssl.h"

namespace heliostat {
namespace {

// Nothing that TLS signs with the same key begins like this.
std::string statement_about(NodeId process) { return "heliostat has revoked " + process.name(); }

const unsigned char* bytes_in(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}
unsigned char* room_in(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

bool is_certified(const std::filesystem::path& credentials, X509& certificate, NodeId holder) {
  const Owned<X509_STORE, X509_STORE_free> authorities(X509_STORE_new());
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> chain(X509_STORE_CTX_new());
  return authorities && chain &&
         X509_STORE_load_file(authorities.get(), authority_file(credentials).c_str()) == 1 &&
         X509_STORE_CTX_init(chain.get(), authorities.get(), &certificate, nullptr) == 1 &&
         verify_unless_expired(chain.get()) && common_name_of(certificate) == holder.name();
}

}  // namespace

Result<RevocationProof> sign_revocation(const std::filesystem::path& credentials, NodeId signer,
                                        NodeId process) {
  const std::filesystem::path path = identity_file(credentials, signer);
  const auto failure = [&] {
    return failed("{}: cannot sign the revocation of {}: {}", path.string(), process.name(),
                  take_openssl_error());
  };
  const Owned<BIO, BIO_free> file(BIO_new_file(path.c_str(), "r"));
  if (!file) return failure();
  const Owned<X509, X509_free> certificate(PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr));
  if (!certificate || BIO_reset(file.get()) != 0) return failure();
  const Owned<EVP_PKEY, EVP_PKEY_free> key(PEM_read_bio_PrivateKey(file.get(), nullptr, nullptr, nullptr));
  const Owned<EVP_MD_CTX, EVP_MD_CTX_free> digest(EVP_MD_CTX_new());
  if (!key || !digest) return failure();

  RevocationProof proof{process, signer};
  proof.certificate.resize(std::max(0, i2d_X509(certificate.get(), nullptr)));
  proof.signature.resize(std::max(0, EVP_PKEY_get_size(key.get())));
  unsigned char* end = room_in(proof.certificate);
  std::size_t size = proof.signature.size();
  const std::string statement = statement_about(process);
  if (i2d_X509(certificate.get(), &end) <= 0 ||
      EVP_DigestSignInit(digest.get(), nullptr, EVP_sha256(), nullptr, key.get()) != 1 ||
      EVP_DigestSign(digest.get(), room_in(proof.signature), &size, bytes_in(statement), statement.size()) !=
          1)
    return failure();
  proof.signature.resize(size);
  return proof;
}

bool is_genuine(const std::filesystem::path& credentials, const RevocationProof& proof) {
  const unsigned char* start = bytes_in(proof.certificate);
  const Owned<X509, X509_free> certificate(d2i_X509(nullptr, &start, std::ssize(proof.certificate)));
  const Owned<EVP_MD_CTX, EVP_MD_CTX_free> digest(EVP_MD_CTX_new());
  const std::string statement = statement_about(proof.process);
  const bool genuine = proof.signer.role == Role::kController && certificate && digest &&
                       is_certified(credentials, *certificate, proof.signer) &&
                       EVP_DigestVerifyInit(digest.get(), nullptr, EVP_sha256(), nullptr,
                                            X509_get0_pubkey(certificate.get())) == 1 &&
                       EVP_DigestVerify(digest.get(), bytes_in(proof.signature), proof.signature.size(),
                                        bytes_in(statement), statement.size()) == 1;
  ERR_clear_error();  // Or the next TLS call on this thread would take them for its own.
  return genuine;
}

}  // namespace heliostat
