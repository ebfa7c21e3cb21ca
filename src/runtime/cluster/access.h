// The kinds of credential that clients hold, and what each may do. The same table rules connections, where a
// client shows a certificate, and HTTP, where it shows a token.
#pragma once

#include "base/enum_names.h"
#include "protocol/access.h"

namespace heliostat {

enum class Permission : std::uint8_t {
  kView,     // Read status, wiring, metrics and recorded events.
  kFeed,     // Offer traffic to ToR hosts.
  kNotify,   // Send and withdraw notices, and ask whether their circuits are ready.
  kReserve,  // Make reservations, and change or release its own.
  kOperate,  // Everything else.
};
constexpr auto enum_names(Permission) {
  return std::to_array<std::string_view>({"view", "feed", "notify", "reserve", "operate"});
}

// What a client has proved in its handshake.
struct ClientProof {
  Requester holder;
  // If it holds a replica's own key. It then names in each request the credential for which it asks.
  std::optional<NodeId> replica;

  friend bool operator==(const ClientProof&, const ClientProof&) = default;
};

struct CredentialRules {
  EnumArray<Permission, bool> may;
  bool has_token = false;
};

inline constexpr EnumArray<Credential, CredentialRules> kCredentialRules{{{
    //        view  feed   notify reserve operate
    {.may = {{true, false, false, false, false}}, .has_token = true},   // viewer
    {.may = {{false, true, false, false, false}}, .has_token = false},  // feeder
    {.may = {{false, false, true, false, false}}, .has_token = true},   // scheduler
    {.may = {{true, true, true, true, true}}, .has_token = true},       // operator
    {.may = {{true, false, true, true, false}}, .has_token = true},     // reserver
}}};

constexpr bool allows(Credential credential, Permission permission) {
  return kCredentialRules[credential].may[permission];
}

constexpr Credential weakest_with(Permission permission) {
  for (const Credential credential : kFolderCredentials) {
    if (allows(credential, permission)) return credential;
  }
  return Credential::kOperator;
}

}  // namespace heliostat
