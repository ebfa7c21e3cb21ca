// The few facts that a node of any role keeps across restarts. Each part is a small record that is replaced
// whole, and whose bytes mean something only to the code that keeps it.
#pragma once

#include <optional>
#include <string>

#include "base/enum_names.h"

namespace heliostat {

// A part's name is also that of its file in the node's data folder.
enum class KeptPart : std::uint8_t { kKeyring, kGeneration, kDrains, kOutsideAgent, kTokenFiles, kVersion };
constexpr auto enum_names(KeptPart) {
  return std::to_array<std::string_view>(
      {"keyring", "generation", "drains", "outside-agent", "token-files", "cluster-version"});
}

// A part as a node finds it at boot.
struct KeptRecord {
  std::string bytes;     // Empty if this cluster has kept nothing there.
  bool damaged = false;  // Something was kept, but cannot be read.
  bool copied = false;   // Its file is a copy of the one that was written, and so may be an old one.
};
using KeptRecords = EnumArray<KeptPart, KeptRecord>;

// New bytes for some of the parts.
using KeptChanges = EnumArray<KeptPart, std::optional<std::string>>;

}  // namespace heliostat
