// A named credential is one token. HTTP clients show it as it is, and commands prove that they hold the key
// that follows from it. Replicas store only that key's public half.
#pragma once

#include <openssl/ssl.h>

#include "protocol/access.h"

namespace heliostat {

Result<PublicKey> public_key_of(std::string_view token);
// Nothing unless the certificate has a key of the type that tokens give.
std::optional<PublicKey> token_key_in(const X509& certificate);
// Gives the context the token's key, and a certificate that says nothing else.
Result<> use_token_key(SSL_CTX& context, std::string_view token);

}  // namespace heliostat
