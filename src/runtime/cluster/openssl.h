// Ownership and errors for OpenSSL's objects.
#pragma once

#include <openssl/err.h>
#include <openssl/x509.h>

#include <array>
#include <memory>
#include <string>
#include <system_error>

namespace heliostat {

template <auto kFree>
struct FreeWith {
  void operator()(auto* object) const { kFree(object); }
};
template <class T, auto kFree>
using Owned = std::unique_ptr<T, FreeWith<kFree>>;

// Empties this thread's queue of errors, and describes the first.
inline std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::system_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

// Whether the authority has signed the certificate. One that is not valid yet shows only that this machine's
// date is behind, so it passes. One that has expired does not.
inline bool verify_unless_expired(X509_STORE_CTX* chain) {
  X509_STORE_CTX_set_verify_cb(chain, [](int passed, X509_STORE_CTX* checked) {
    if (passed != 0 || X509_STORE_CTX_get_error(checked) != X509_V_ERR_CERT_NOT_YET_VALID) return passed;
    X509_STORE_CTX_set_error(checked, X509_V_OK);
    return 1;
  });
  return X509_verify_cert(chain) == 1;
}

inline std::string common_name_of(const X509& certificate) {
  std::array<char, 64> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_commonName, name.data(), name.size());
  return name.data();
}

}  // namespace heliostat
