#include "runtime/cluster/tokens.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <xxhash.h>

#include <boost/algorithm/string/trim.hpp>

#include "runtime/cluster/openssl.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

constexpr std::size_t kRandomBytes = 32;
constexpr std::size_t kDigitsBeforeTag = 48;

std::string tagged(std::string_view token, std::string_view purpose) {
  const std::string_view secret = token.substr(0, kDigitsBeforeTag);
  const std::string both = fmt::format("{} {}", secret, purpose);
  return fmt::format("{}{:016x}", secret, XXH3_64bits(both.data(), both.size()));
}

// The first 160 bits, and a checksum of them.
std::string marked(std::string_view token) {
  const std::string_view secret = token.substr(0, kDigitsBeforeTag - 8);
  return fmt::format("{}{:08x}", secret,
                     static_cast<std::uint32_t>(XXH3_64bits(secret.data(), secret.size())));
}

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

Result<std::string> fresh_token_for(std::string_view purpose) {
  return tagged(marked(HELIO_TRY(fresh_token())), purpose);
}

bool was_made_for_a_request(std::string_view token) { return token.starts_with(marked(token)); }

bool was_made_for(std::string_view token, std::string_view purpose) {
  return token == tagged(token, purpose);
}

Result<std::string> token_derived_from(std::string_view secret, std::string_view purpose) {
  std::array<unsigned char, kRandomBytes> digest{};
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(), digest.data(),
           nullptr) == nullptr)
    return failed("cannot make a token: {}", take_openssl_error());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Result<> issue_token(const std::filesystem::path& credentials, Credential kind) {
  return save_token(credentials, kind, HELIO_TRY(fresh_token()));
}

Result<> save_token(const std::filesystem::path& credentials, Credential kind, const std::string& token) {
  const std::filesystem::path path = token_file(credentials, kind);
  // Other folders may link to the same file, and would go on taking the old token.
  std::error_code ignored;
  const std::filesystem::path target = exists(path, ignored) ? end_of_links(path) : path;
  HELIO_TRY(replace_whole_file(target, token + "\n", kPrivateFile));
  return sync_folder_of(target);
}

Result<> issue_tokens(const std::filesystem::path& credentials) {
  for (const Credential kind : kFolderCredentials) {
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
