#include "protocol/access.h"

#include <algorithm>
#include <charconv>
#include <set>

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

void count_change(Keyring& keyring, Token term) {
  keyring.term = term;
  ++keyring.changes;
  ++keyring.changes_traced;
}

void note_revocation(Keyring& keyring, const Revocation& revocation) {
  if (!revocation.process && revocation.holder.key == PublicKey()) return;
  keyring.revoked.push_back(revocation);
  if (keyring.revoked.size() <= Keyring::kMostRevoked) return;
  const auto oldest = std::ranges::find(keyring.revoked, std::optional<NodeId>(), &Revocation::process);
  keyring.revoked.erase(oldest != keyring.revoked.end() ? oldest : keyring.revoked.begin());
  keyring.changes_traced = 0;
}

// Whether it lists every token that was revoked after the other was saved.
bool knows_all_since(const Keyring& keyring, const Keyring& saved) {
  // A long list may have been learnt from one that had overflowed.
  if (keyring.changes_traced == keyring.changes && keyring.revoked.size() < Keyring::kMostRevoked / 2)
    return true;
  const auto last = std::ranges::find(saved.revoked.rbegin(), saved.revoked.rend(), std::optional<NodeId>(),
                                      &Revocation::process);
  return last != saved.revoked.rend() && keyring.has_revoked(last->holder);
}

}  // namespace

std::optional<NodeId> parse_node_name(std::string_view name) {
  const std::size_t colon = name.find(':');
  const Result<Role> role = parse_enum<Role>(name.substr(0, colon));
  if (!role || colon == std::string_view::npos) return std::nullopt;
  NodeId id{*role};
  const auto [end, error] = std::from_chars(name.begin() + colon + 1, name.end(), id.index);
  if (error != std::errc() || end != name.end()) return std::nullopt;
  return id;
}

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

std::vector<Revocation> Keyring::revocations() const {
  std::vector<Revocation> all = revoked;
  for (const auto& [name, holder] : original_credentials()) {
    if (find(holder) == nullptr) all.push_back({holder, find_name(name) != nullptr ? name : ""});
  }
  return all;
}

bool Keyring::has_revoked(const Requester& holder) const {
  if (holder.key == PublicKey()) return find(holder) == nullptr;
  return std::ranges::any_of(revoked, [&](const Revocation& each) { return each.holder.key == holder.key; });
}

bool Keyring::has_revoked(NodeId process) const {
  return std::ranges::any_of(revoked, [&](const Revocation& each) { return each.process == process; });
}

Result<> Keyring::check(const ChangeCredential& change) const {
  using enum ChangeCredential::Action;
  if (const std::optional<NodeId> process = parse_node_name(change.name);
      process && change.action == kRevoke) {
    if (process->role == Role::kClient) return bad_input("no process is named {}", change.name);
    return has_revoked(*process) ? bad_input("{} is revoked already", change.name) : Result<>();
  }
  HELIO_TRY(check_credential_name(change.name));
  if (change.action != kRevoke && (change.key == PublicKey() || find_key(change.key) != nullptr))
    return bad_input("that token is in use already");
  if (change.action != kRevoke && has_revoked(Requester{.key = change.key}))
    return bad_input("that token has been revoked, and cannot be used again");
  const NamedCredential* known = find_name(change.name);
  if (change.action == kIssue) {
    if (known != nullptr) return bad_input("{} has a credential already: rotate or revoke it", change.name);
    if (change.kind == Credential::kFeeder) return bad_input("a feeder's credential cannot be issued");
    if (credentials.size() < kMostCredentials) return {};
    return bad_input("a cluster has at most {} credentials: revoke one first", kMostCredentials);
  }
  if (known == nullptr) return bad_input("no credential is named {}", change.name);
  const auto operates = [](const NamedCredential& each) { return each.holder.kind == Credential::kOperator; };
  if (change.action == kRevoke && operates(*known) && std::ranges::count_if(credentials, operates) == 1)
    return bad_input("{} is the last operator: rotate it, or issue another first", change.name);
  return {};
}

void Keyring::apply(Token in_term, const ChangeCredential& change) {
  using enum ChangeCredential::Action;
  count_change(*this, in_term);
  if (change.action == kIssue) return credentials.push_back({change.name, {change.kind, change.key}});
  if (const std::optional<NodeId> process = parse_node_name(change.name))
    return note_revocation(*this, {.process = process});
  const auto known = std::ranges::find(credentials, change.name, &NamedCredential::name);
  if (known == credentials.end()) return;
  note_revocation(*this, {known->holder, change.name});
  if (change.action == kRotate) {
    known->holder.key = change.key;
    return;
  }
  credentials.erase(known);
  for (Revocation& each : revoked) {
    if (each.rotated == change.name) each.rotated.clear();
  }
}

void Keyring::revoke(Token in_term, std::span<const Revocation> more) {
  std::set<Revocation::Subject> known;
  for (const Revocation& each : revocations()) known.insert(each.subject());
  for (const Revocation& each : more) {
    if (!known.insert(each.subject()).second) continue;
    // An old one must not push out a later one.
    if (revoked.size() >= kMostRevoked && !each.process && find(each.holder) == nullptr) continue;
    count_change(*this, in_term);
    note_revocation(*this, {each.holder, "", each.process});
    std::erase_if(credentials, [&](const NamedCredential& listed) {
      return Revocation{listed.holder}.subject() == each.subject();
    });
  }
}

void Keyring::merge(Token in_term, const Keyring& saved) {
  const bool knows_all = knows_all_since(*this, saved);
  const bool saved_knows_all = saved.changes_traced == saved.changes;
  // As 0.5.0 did, whose log this then is.
  if (cluster == ClusterId() && changes > 0 && !saved_knows_all) return;
  revoke(in_term, saved.revocations());
  for (const NamedCredential& each : saved.credentials) {
    if (!knows_all || has_revoked(each.holder) || find_name(each.name) != nullptr ||
        find_key(each.holder.key) != nullptr || credentials.size() >= kMostCredentials)
      continue;
    count_change(*this, in_term);
    credentials.push_back(each);
  }
  if (!saved_knows_all) changes_traced = 0;
}

}  // namespace heliostat
