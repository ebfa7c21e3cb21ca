// Whether a certificate is that of the device which was dialled.
#pragma once

#include <openssl/x509.h>

#include <string>
#include <string_view>

#include "base/result.h"

namespace heliostat {

// The rules are those of gRPC's libraries, which devices' certificates are made for. OpenSSL's own differ in
// both directions: journal/bugs/4282-tls-took-other-certificates.md.
class ServerName {
 public:
  // A port, brackets, a zone and a final dot are no part of the name.
  explicit ServerName(std::string_view text);

  [[nodiscard]] const std::string& host() const { return host_; }
  [[nodiscard]] bool is_numeric() const;
  // Looks only at the names. The error lists those that the certificate has.
  [[nodiscard]] Result<> check(const X509& certificate) const;

 private:
  [[nodiscard]] bool matches(std::string_view listed) const;

  std::string host_;
};

}  // namespace heliostat
