// The kinds of credential that clients hold, and what each may do. The same table rules connections, where a
// client shows a certificate, and HTTP, where it shows a token.
#pragma once

#include "base/enum_names.h"

namespace heliostat {

enum class Permission : std::uint8_t {
  kView,     // Read status, wiring, metrics and recorded events.
  kFeed,     // Offer traffic to ToR hosts.
  kOperate,  // Everything else.
};
constexpr auto enum_names(Permission) { return std::to_array<std::string_view>({"view", "feed", "operate"}); }

// Weakest first. A kind's name is the common name in its certificate, and the stem of its files.
enum class Credential : std::uint8_t { kViewer, kFeeder, kOperator };
constexpr auto enum_names(Credential) {
  return std::to_array<std::string_view>({"viewer", "feeder", "operator"});
}

struct CredentialRules {
  EnumArray<Permission, bool> may;
  bool has_token = false;
};

inline constexpr EnumArray<Credential, CredentialRules> kCredentialRules{{{
    //        view  feed   operate
    {.may = {{true, false, false}}, .has_token = true},   // viewer
    {.may = {{false, true, false}}, .has_token = false},  // feeder
    {.may = {{true, true, true}}, .has_token = true},     // operator
}}};

constexpr bool allows(Credential credential, Permission permission) {
  return kCredentialRules[credential].may[permission];
}

constexpr Credential weakest_with(Permission permission) {
  for (const Credential credential : all_values<Credential>()) {
    if (allows(credential, permission)) return credential;
  }
  return Credential::kOperator;
}

}  // namespace heliostat
