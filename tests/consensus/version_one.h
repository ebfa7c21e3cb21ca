// Writes format version 1 as 0.1.0 did, without the product's help.
#pragma once

#include <xxhash.h>

#include "base/disk.h"
#include "consensus/disk_format.h"

namespace heliostat {

inline std::string little_endian(std::uint64_t value, std::size_t bytes = 8) {
  std::string text;
  for (std::size_t i = 0; i < bytes; ++i) text += static_cast<char>(value >> (8 * i));
  return text;
}

inline std::string v1_frame(std::uint64_t generation, const std::string& body) {
  const std::string rest =
      little_endian(1, 4) + little_endian(body.size(), 4) + little_endian(generation) + body;
  return "HELIOLOG" + little_endian(XXH3_64bits(rest.data(), rest.size())) + rest;
}

// A log of term 1 that holds just these memberships.
inline DiskImage version_one_disk(const std::vector<ReplicaSet>& voters) {
  const std::string term = little_endian(1);
  std::string body = term + '\0' + little_endian(0) + little_endian(0) + little_endian(voters.size(), 4);
  for (const ReplicaSet each : voters)
    body += term + little_endian(2, 4) + little_endian(each.bits, 2) + little_endian(0, 2);
  return {{kLogFiles[0], v1_frame(1, body)}};
}

}  // namespace heliostat
