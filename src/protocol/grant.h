#pragma once

#include "base/ids.h"

namespace heliostat {

// Names one confirmation of one circuit. The high half names the boot of the switch, and the low half counts.
using GrantId = Id<struct GrantTag, std::uint64_t>;

// Never 0.
constexpr std::uint32_t boot_tag(Incarnation boot) {
  return static_cast<std::uint32_t>((boot.value % 0xffff'ffff) + 1);
}
constexpr std::uint32_t boot_tag(GrantId grant) { return static_cast<std::uint32_t>(grant.value >> 32); }

constexpr GrantId grant_id(Incarnation boot, std::uint32_t count) {
  return GrantId(std::uint64_t{boot_tag(boot)} << 32 | count);
}

}  // namespace heliostat
