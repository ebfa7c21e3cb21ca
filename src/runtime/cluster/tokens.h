// The secrets that HTTP clients show.
#pragma once

#include <filesystem>

#include "runtime/cluster/access.h"

namespace heliostat {

std::filesystem::path token_file(const std::filesystem::path& credentials, Credential kind);
Result<std::string> fresh_token();
// Writes a random token, which only its owner can read.
Result<> issue_token(const std::filesystem::path& credentials, Credential kind);
// The same for each kind that has one.
Result<> issue_tokens(const std::filesystem::path& credentials);
Result<std::string> read_token(const std::filesystem::path& credentials, Credential kind);
Result<std::string> read_token_file(const std::filesystem::path& path);

}  // namespace heliostat
