// Sets of demand-aware spines.
//
// Nearly every step of the planner is an operation on such sets, which is one instruction while a set is one
// word. So this folder is compiled twice: for up to 64 spines, and as `wide_planning` for any number. Code
// must use only the bitwise operators and the functions here. journal/many-spines.md has the alternatives.
#pragma once

#include <bit>
#include <bitset>
#include <cstdint>

#include "fabric/settings/spines.h"

namespace heliostat::planning {

using Spine = std::uint32_t;  // Counted from 0.

#ifdef HELIO_WIDE_PLANNER

// Looking up each pair's circuit speed costs up to 9% more instructions, so only this build does.
inline constexpr bool kAllowsMixedSpeeds = true;
inline constexpr std::size_t kSpinesInSet = kMaxDemandAwareSpines;
using SpineSet = std::bitset<kSpinesInSet>;
using SpineCount = std::uint16_t;

inline SpineSet only(Spine spine) { return SpineSet().set(spine); }
inline bool holds(const SpineSet& set, Spine spine) { return set[spine]; }
inline Spine first(const SpineSet& set) { return static_cast<Spine>(set._Find_first()); }
inline SpineSet but_first(SpineSet set) { return set.reset(first(set)); }
inline int count(const SpineSet& set) { return static_cast<int>(set.count()); }
inline std::uint64_t sixteen_of(const SpineSet& set, Spine from) {
  return ((set >> from) & SpineSet(0xffff)).to_ullong();
}

#else

inline constexpr bool kAllowsMixedSpeeds = false;
inline constexpr std::size_t kSpinesInSet = 64;
using SpineSet = std::uint64_t;
using SpineCount = std::uint8_t;

constexpr SpineSet only(Spine spine) { return SpineSet{1} << spine; }
constexpr bool holds(SpineSet set, Spine spine) { return (set & only(spine)) != 0; }
constexpr Spine first(SpineSet set) { return static_cast<Spine>(std::countr_zero(set)); }
constexpr SpineSet but_first(SpineSet set) { return set & (set - 1); }
// Without a target flag, std::popcount is a library call.
constexpr int count(SpineSet set) {
  set -= (set >> 1) & 0x5555555555555555;
  set = (set & 0x3333333333333333) + ((set >> 2) & 0x3333333333333333);
  return static_cast<int>((((set + (set >> 4)) & 0x0f0f0f0f0f0f0f0f) * 0x0101010101010101) >> 56);
}
// One bit for each of the sixteen spines from this one on.
constexpr std::uint64_t sixteen_of(SpineSet set, Spine from) { return set >> from; }

#endif

inline SpineSet spines_below(Spine end) { return end == 0 ? 0 : ~SpineSet{0} >> (kSpinesInSet - end); }
inline void assign(SpineSet& set, Spine spine, bool member) {
  set = (set & ~only(spine)) | (member ? only(spine) : 0);
}
// Visits the spines in rising order.
inline void for_each_spine(SpineSet set, auto&& visit) {
  for (; set != 0; set = but_first(set)) visit(first(set));
}

}  // namespace heliostat::planning
