// The certificates by which a cluster's processes and operators know each other.
#pragma once

#include <filesystem>
#include <span>

#include "runtime/cluster/access.h"
#include "runtime/cluster/cluster.h"

namespace heliostat {

// The certificate of the authority that the cluster began with, followed by one for each growth that added
// processes. "That certificate" below is the first.
std::filesystem::path authority_file(const std::filesystem::path& credentials);
// Follows from that certificate, so it is the same wherever the cluster's folder is copied or restored to.
Result<ClusterId> cluster_id(const std::filesystem::path& credentials);
// The text of the file as it was before any growth.
Result<std::string> first_authority_text(const std::filesystem::path& credentials);
// Whether that certificate says so. False if it cannot be read.
bool made_after_0_5(const std::filesystem::path& credentials);
// When the credentials were made, by that certificate. Empty if it cannot be read.
std::optional<Time> date_of_issue(const std::filesystem::path& credentials);
// A private key and its certificate. Its common name is NodeId::name(), or the name of the kind.
std::filesystem::path identity_file(const std::filesystem::path& credentials, NodeId id);
std::filesystem::path identity_file(const std::filesystem::path& credentials, Credential kind);
// The weakest identity in the folder that has the permission.
Result<std::filesystem::path> client_identity_file(const std::filesystem::path& credentials,
                                                   Permission needed);

// The files that issue_credentials() writes. None may exist before.
std::vector<std::filesystem::path> credential_files(const std::filesystem::path& credentials,
                                                    std::span<const Member> members);

// Makes an authority, and an identity for each member and each kind of client. The authority's key is not
// kept, so nobody can sign another.
Result<> issue_credentials(const std::filesystem::path& credentials, std::span<const Member> members);
// Makes an identity for each of these new members, in place of any that an earlier try has left. A fresh
// authority signs them, and is added to the file of authorities. Its key is not kept either.
Result<> issue_further_credentials(const std::filesystem::path& credentials, std::span<const Member> members);

}  // namespace heliostat
