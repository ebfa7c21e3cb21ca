// The secrets that HTTP clients show.
#pragma once

#include <filesystem>

#include "runtime/cluster/access.h"

namespace heliostat {

std::filesystem::path token_file(const std::filesystem::path& credentials, Credential kind);
Result<std::string> fresh_token();
// A fresh one that can later be told from those made for other purposes.
Result<std::string> fresh_token_for(std::string_view purpose);
bool was_made_for(std::string_view token, std::string_view purpose);
// Whether fresh_token_for() made it, for whatever purpose.
bool was_made_for_a_request(std::string_view token);
// Always the same for these two, and as hard to guess as the secret.
Result<std::string> token_derived_from(std::string_view secret, std::string_view purpose);
// Only its owner can read the file.
Result<> save_token(const std::filesystem::path& credentials, Credential kind, const std::string& token);
// Saves a random one.
Result<> issue_token(const std::filesystem::path& credentials, Credential kind);
// The same for each kind that has one.
Result<> issue_tokens(const std::filesystem::path& credentials);
Result<std::string> read_token(const std::filesystem::path& credentials, Credential kind);
Result<std::string> read_token_file(const std::filesystem::path& path);

}  // namespace heliostat
