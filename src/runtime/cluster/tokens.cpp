#include "runtime/cluster/tokens.h"

#include <openssl/rand.h>

#include <boost/algorithm/string/trim.hpp>

#include "runtime/cluster/openssl.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

constexpr std::size_t kRandomBytes = 32;

}  // namespace

std::filesystem::path token_file(const std::filesystem::path& credentials, Credential kind) {
  return credentials / fmt::format("{}.token", name_of(kind));
}

Result<std::string> fresh_token() {
  std::array<unsigned char, kRandomBytes> secret{};
  if (RAND_bytes(secret.data(), secret.size()) != 1)
    return failed("cannot make a token: {}", take_openssl_error());
  return fmt::format("{:02x}", fmt::join(secret, ""));
}

Result<> issue_token(const std::filesystem::path& credentials, Credential kind) {
  const std::filesystem::path path = token_file(credentials, kind);
  // Other folders may link to the same file, and would go on taking the old token.
  std::error_code ignored;
  const std::filesystem::path target = exists(path, ignored) ? end_of_links(path) : path;
  HELIO_TRY(replace_whole_file(target, HELIO_TRY(fresh_token()) + "\n", kPrivateFile));
  return sync_folder_of(target);
}

Result<> issue_tokens(const std::filesystem::path& credentials) {
  for (const Credential kind : all_values<Credential>()) {
    if (kCredentialRules[kind].has_token) HELIO_TRY(issue_token(credentials, kind));
  }
  return {};
}

Result<std::string> read_token(const std::filesystem::path& credentials, Credential kind) {
  return read_token_file(token_file(credentials, kind));
}

Result<std::string> read_token_file(const std::filesystem::path& path) {
  std::string token = boost::trim_copy(HELIO_TRY(read_whole_file(path)));
  if (token.size() < kRandomBytes || !std::ranges::all_of(token, boost::is_alnum()))
    return bad_input("{}:1: a token is {} or more letters and digits", path.string(), kRandomBytes);
  return token;
}

}  // namespace heliostat
