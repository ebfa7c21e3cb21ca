// Makes and checks a replica's signature under the revocation of a process.
#pragma once

#include <filesystem>

#include "protocol/held_keyring.h"

namespace heliostat {

// With the signer's key, from the folder.
Result<RevocationProof> sign_revocation(const std::filesystem::path& credentials, NodeId signer,
                                        NodeId process);
// Whether it was signed by the replica that it names, of the cluster whose folder this is.
bool is_genuine(const std::filesystem::path& credentials, const RevocationProof& proof);

}  // namespace heliostat
