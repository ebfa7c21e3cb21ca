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
  keyring.term = std::max(keyring.term, term);
  ++keyring.changes;
  ++keyring.changes_traced;
}

Time after_all_revocations(const Keyring& keyring) {
  const Time last = std::max(keyring.forgotten, keyring.revoked.empty() ? Time() : keyring.revoked.back().at);
  return last == kNever ? last : last + 1ns;
}

void note_revocation(Keyring& keyring, const Revocation& revocation) {
  std::vector<Revocation>& list = keyring.revoked;
  list.insert(std::ranges::upper_bound(list, revocation.at, {}, &Revocation::at), revocation);
  const auto oldest = std::ranges::find_if(list, &Revocation::of_token);
  if (list.size() <= Keyring::kMostRevoked || oldest == list.end()) return;
  keyring.forgotten = std::max(keyring.forgotten, oldest->at);
  list.erase(oldest);
}

// Whether it lists every token that was revoked after the other was saved.
bool knows_all_since(const Keyring& keyring, const Keyring& saved) {
  if (keyring.forgotten >= after_all_revocations(saved)) return false;
  if (keyring.changes_traced == keyring.changes) return true;
  const auto last = std::ranges::find_if(saved.revoked.rbegin(), saved.revoked.rend(), &Revocation::of_token);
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

std::string as_options(const ReserverLimits& limits) {
  return (limits.priority ? fmt::format(" --max-priority {}", *limits.priority) : "") +
         (limits.circuits ? fmt::format(" --max-circuits {}", *limits.circuits) : "");
}

std::vector<NamedCredential> original_credentials() {
  std::vector<NamedCredential> credentials;
  credentials.reserve(kFolderCredentials.size());
  for (const Credential kind : kFolderCredentials)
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
  for (const auto& [name, holder, limits] : original_credentials()) {
    const Revocation found{holder, name};
    if (find(holder) == nullptr && std::ranges::count(revoked, found.subject(), &Revocation::subject) == 0)
      all.push_back(found);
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
    if (change.kind != Credential::kReserver && *change.limits != ReserverLimits())
      return bad_input("only a credential of the kind reserver can have limits");
    if (credentials.size() < kMostCredentials) return {};
    return bad_input("a cluster has at most {} credentials: revoke one first", kMostCredentials);
  }
  if (known == nullptr) return bad_input("no credential is named {}", change.name);
  const auto operates = [](const NamedCredential& each) { return each.holder.kind == Credential::kOperator; };
  if (change.action == kRevoke && operates(*known) && std::ranges::count_if(credentials, operates) == 1)
    return bad_input("{} is the last operator: rotate it, or issue another first", change.name);
  return {};
}

void Keyring::apply(Token in_term, const ChangeCredential& change, Time at) {
  using enum ChangeCredential::Action;
  count_change(*this, in_term);
  at = std::max(at, after_all_revocations(*this));
  if (change.action == kIssue)
    return credentials.push_back({change.name, {change.kind, change.key}, change.limits});
  if (const std::optional<NodeId> process = parse_node_name(change.name))
    return note_revocation(*this, {.process = process, .at = at});
  const auto known = std::ranges::find(credentials, change.name, &NamedCredential::name);
  if (known == credentials.end()) return;
  note_revocation(*this, {.holder = known->holder, .name = change.name, .at = at});
  if (change.action == kRotate) {
    known->holder.key = change.key;
    return;
  }
  credentials.erase(known);
}

void Keyring::revoke(Token in_term, std::span<const Revocation> more, Time more_forgotten) {
  std::set<Revocation::Subject> known;
  for (const Revocation& each : revocations()) known.insert(each.subject());
  for (const Revocation& each : more) {
    if (!known.insert(each.subject()).second) continue;
    const Time at = each.at > Time() ? each.at : after_all_revocations(*this);
    if (each.of_token() && at <= forgotten && find_key(each.holder.key) == nullptr) continue;
    count_change(*this, in_term);
    note_revocation(*this, {each.holder, each.name, each.process, at});
    std::erase_if(credentials, [&](const NamedCredential& listed) {
      return Revocation{listed.holder}.subject() == each.subject();
    });
  }
  if (more_forgotten <= forgotten) return;
  count_change(*this, in_term);
  forgotten = more_forgotten;
}

void Keyring::outrank(Token other_term) { count_change(*this, other_term.next()); }

void Keyring::merge(Token in_term, const Keyring& saved) {
  const bool knows_all = knows_all_since(*this, saved);
  const bool saved_knows_all = saved.changes_traced == saved.changes;
  // As 0.5.0 did, whose log this then is.
  if (cluster == ClusterId() && changes > 0 && !saved_knows_all) return;
  const Keyring before = *this;  // The backup's revocations may push out some of its own.
  revoke(in_term, saved.revocations(), saved.forgotten);
  for (const NamedCredential& each : saved.credentials) {
    if (!knows_all || before.has_revoked(each.holder) || has_revoked(each.holder) ||
        find_name(each.name) != nullptr || find_key(each.holder.key) != nullptr ||
        credentials.size() >= kMostCredentials)
      continue;
    count_change(*this, in_term);
    credentials.push_back(each);
  }
  if (!saved_knows_all) changes_traced = 0;
}

}  // namespace heliostat
