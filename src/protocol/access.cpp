#include "protocol/access.h"

#include <algorithm>

namespace heliostat {
namespace {

const NamedCredential* first_credential(const Keyring& keyring, const auto& matches) {
  const auto found = std::ranges::find_if(keyring.credentials, matches);
  return found == keyring.credentials.end() ? nullptr : &*found;
}

Result<> check_credential_name(std::string_view name) {
  constexpr std::size_t kLongest = 64;
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._@-";
  if (!name.empty() && name.size() <= kLongest && name.find_first_not_of(kAllowed) == std::string_view::npos)
    return {};
  return bad_input("a credential's name is 1 to {} letters, digits or any of . _ @ -", kLongest);
}

}  // namespace

std::vector<NamedCredential> original_credentials() {
  std::vector<NamedCredential> credentials;
  for (const Credential kind : all_values<Credential>())
    credentials.push_back({std::string(name_of(kind)), {kind}});
  return credentials;
}

const NamedCredential* Keyring::find(const Requester& holder) const {
  return first_credential(*this, [&](const NamedCredential& each) { return each.holder == holder; });
}

const NamedCredential* Keyring::find_name(std::string_view name) const {
  return first_credential(*this, [&](const NamedCredential& each) { return each.name == name; });
}

const NamedCredential* Keyring::find_key(const PublicKey& key) const {
  if (key == PublicKey()) return nullptr;
  return first_credential(*this, [&](const NamedCredential& each) { return each.holder.key == key; });
}

Result<> Keyring::check(const ChangeCredential& change) const {
  using enum ChangeCredential::Action;
  HELIO_TRY(check_credential_name(change.name));
  if (change.action != kRevoke && (change.key == PublicKey() || find_key(change.key) != nullptr))
    return bad_input("that token is in use already");
  const NamedCredential* known = find_name(change.name);
  if (change.action == kIssue) {
    if (known != nullptr) return bad_input("{} has a credential already: rotate or revoke it", change.name);
    if (change.kind == Credential::kFeeder) return bad_input("a feeder's credential cannot be issued");
    if (credentials.size() < kMostCredentials) return {};
    return bad_input("a cluster has at most {} credentials: revoke one first", kMostCredentials);
  }
  if (known == nullptr) return bad_input("no credential is named {}", change.name);
  if (known->holder.key == PublicKey() && known->holder.kind <= Credential::kFeeder)
    return bad_input("switches and ToR hosts check {} by themselves, so it cannot be changed", change.name);
  const auto operates = [](const NamedCredential& each) { return each.holder.kind == Credential::kOperator; };
  if (change.action == kRevoke && operates(*known) && std::ranges::count_if(credentials, operates) == 1)
    return bad_input("{} is the last operator: rotate it, or issue another first", change.name);
  return {};
}

void Keyring::apply(Token in_term, const ChangeCredential& change) {
  using enum ChangeCredential::Action;
  term = in_term;
  ++changes;
  if (change.action == kIssue) return credentials.push_back({change.name, {change.kind, change.key}});
  const auto known = std::ranges::find(credentials, change.name, &NamedCredential::name);
  if (known == credentials.end()) return;
  if (change.action == kRevoke) {
    credentials.erase(known);
  } else {
    known->holder.key = change.key;
  }
}

}  // namespace heliostat
