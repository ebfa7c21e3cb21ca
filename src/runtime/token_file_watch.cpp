#include "runtime/token_file_watch.h"

#include <boost/algorithm/string/trim.hpp>

#include "base/codec.h"
#include "base/files.h"
#include "runtime/cluster/token_key.h"
#include "runtime/cluster/tokens.h"

namespace heliostat {
namespace {

constexpr std::size_t kRotationsNoted = 16;
constexpr Duration kReadFilesEvery = 20ms;
constexpr Duration kLookAtFilesEvery = 1s;

// Null unless the credential that is named after this kind has a token in the log.
const NamedCredential* rotated_credential(const Keyring& keyring, Credential kind) {
  const NamedCredential* listed = keyring.find_name(name_of(kind));
  return kCredentialRules[kind].has_token && listed != nullptr && listed->holder.key != PublicKey() ? listed
                                                                                                    : nullptr;
}

// Even a token that is too short to be read counts, as it was meant to end the old one.
std::optional<PublicKey> key_of_text(const std::string& text) {
  const Result<PublicKey> key = public_key_of(text);
  return key && !text.empty() ? std::optional(*key) : std::nullopt;
}

}  // namespace

TokenFileWatch::TokenFileWatch(std::filesystem::path credentials, std::string_view record)
    : credentials_(std::move(credentials)),
      noted_(decode<decltype(noted_)>(record).value_or(decltype(noted_)())) {}

std::string TokenFileWatch::text_of_file(Credential kind) const {
  return boost::trim_copy(read_whole_file(token_file(credentials_, kind)).value_or(""));
}

std::optional<std::string> TokenFileWatch::review(const Keyring& keyring) {
  keyring_ = keyring;
  read_at_ = look_at_ = kLongAgo;
  bool changed = false;
  for (const Credential kind : kFolderCredentials) {
    const NamedCredential* listed = rotated_credential(keyring, kind);
    Noted& noted = noted_[std::to_underlying(kind)];
    if (listed == nullptr || std::exchange(noted.rotated_to, listed->holder.key) == listed->holder.key)
      continue;
    changed = true;
    const std::optional<PublicKey> key = key_of_text(text_of_file(kind));
    if (!key) continue;
    std::erase(noted.in_file, *key);
    if (noted.in_file.size() >= kRotationsNoted) noted.in_file.erase(noted.in_file.begin());
    noted.in_file.push_back(*key);
  }
  return changed ? std::optional(encode(noted_)) : std::nullopt;
}

const std::vector<Credential>& TokenFileWatch::ignored(Time now) {
  if (now < read_at_ + kReadFilesEvery) return ignored_;
  read_at_ = now;
  ignored_.clear();
  overwritten_.clear();
  for (const Credential kind : kFolderCredentials) {
    const NamedCredential* listed = rotated_credential(keyring_, kind);
    if (listed == nullptr) continue;
    const std::string text = text_of_file(kind);
    const std::optional<PublicKey> key = key_of_text(text);
    if (!key || key == listed->holder.key || keyring_.has_revoked(Requester{.key = *key})) continue;
    if (std::ranges::count(noted_[std::to_underlying(kind)].in_file, *key) > 0) continue;
    ignored_.push_back(kind);
    if (!was_made_for_a_request(text) && keyring_.find_key(*key) == nullptr)
      overwritten_.push_back({listed->holder});
  }
  return ignored_;
}

std::vector<Revocation> TokenFileWatch::look(Time now) {
  const bool any_rotated = std::ranges::any_of(
      kFolderCredentials, [&](Credential kind) { return rotated_credential(keyring_, kind) != nullptr; });
  look_at_ = any_rotated ? now + kLookAtFilesEvery : kNever;
  ignored(now);
  return overwritten_;
}

}  // namespace heliostat
