// The planner's own terms for circuits, ports and their worth.
#pragma once

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "base/ids.h"
#include "control/planner/terms/spine_set.h"

namespace heliostat::planning {

// Starts to load the cache line that holds `value`. Unlike __builtin_prefetch it counts as an effect, so g++
// does not drop calls of functions that do nothing else.
inline void prefetch_line(const auto& value) {
  __builtin_prefetch(&value);
  asm volatile("");
}

// For the planner's inner loops: inlines all that the function calls, and builds it a second time for
// processors with AVX2. A callee that g++ leaves out of line gets no such build, so large ones say
// always_inline. The thread sanitizer cannot start a program that makes such a choice, and with the address
// sanitizer's checks g++ takes a quarter of an hour over such a function. The wide build does without, to
// compile sooner.
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__) || defined(HELIO_WIDE_PLANNER)
#define HELIO_INNER_LOOP
#elif defined(__x86_64__) && !defined(__clang__)
#define HELIO_INNER_LOOP [[gnu::flatten, gnu::target_clones("arch=x86-64-v3", "default")]]
#else
#define HELIO_INNER_LOOP [[gnu::flatten]]
#endif

// One figure decides whether a circuit is lit, kept or evicted: the traffic that it carries or would carry.
// A port costs what its holder is worth. Two ports' costs add up within 16 bits.
using Worth = int;
inline constexpr Worth kEmpty = 0;  // The switch has no circuit there, so its mirror turns before the commit.
inline constexpr Worth kFreed = 1;  // Just emptied, or with an idle circuit that nothing speaks for.
inline constexpr Worth kIdle = 2;   // An idle circuit that lately carried much.
inline constexpr Worth kKept = 4;   // An idle circuit whose pair is likely to return.
inline constexpr Worth kMostSpare = 15;  // More than any two of those.
// A guess is worth under half of this, so that guesses at both sides never outweigh traffic.
inline constexpr Worth kLeastTraffic = 128;
inline constexpr Worth kFullLink = 8192;
inline constexpr int kPriceSteps = 8;    // A smaller share of a worth is noise.
inline constexpr Worth kLocked = 16383;  // The cost of a port that no move may take.

constexpr Worth worth_of_guess(int confidence) { return (kLeastTraffic / 2) - 1 - ((100 - confidence) / 4); }
constexpr bool is_spare(Worth cost) { return cost <= kMostSpare; }
constexpr bool is_guess(Worth worth) { return worth < kLeastTraffic; }
// A duplex link is worth the traffic of both of its halves. Guesses and idle circuits do not add up.
constexpr Worth worth_of_link(Worth there, Worth back) {
  const Worth dearer = std::max(there, back);
  return std::min(there, back) < kLeastTraffic ? dearer
                                               : std::max(dearer, std::min(there + back, kLocked - 1));
}

struct TorPair {
  TorId src;
  TorId dst;

  [[nodiscard]] TorPair reversed() const { return {dst, src}; }
  friend auto operator<=>(TorPair, TorPair) = default;
  friend std::size_t hash_value(TorPair pair) { return (std::size_t{pair.src.value} << 16) | pair.dst.value; }
};

// A circuit on a spine. With a `dst` of kNoTor, the disconnection of a transmit port.
struct CrossConnect {
  Spine spine = 0;
  TorId src;
  TorId dst;

  [[nodiscard]] TorPair pair() const { return {src, dst}; }
  [[nodiscard]] CrossConnect reversed() const { return {spine, dst, src}; }
  friend auto operator<=>(CrossConnect, CrossConnect) = default;
};

// The one-way circuits that come and go together: one, or both halves of a duplex link.
using Halves = boost::container::static_vector<CrossConnect, 2>;

// A pair that wants another circuit, and what that would carry.
struct Need {
  TorPair pair;
  std::int16_t worth = 0;
  // For the front: the review of its sender that found it, and how many circuits the pair wanted in all.
  std::uint8_t review = 0;
  SpineCount wanted = 0;
};
constexpr Need need_of(TorPair pair, Worth worth) { return {pair, static_cast<std::int16_t>(worth)}; }

inline constexpr int kMaxShifts = 12;  // In one chain, free ones included.
// Staging compares each circuit of a move with every other, so longer ones are made in parts.
inline constexpr std::int64_t kLongestMove = 128;

// Circuits that are connected together, in order. Each displaces whatever holds its ports. Only a repacking
// is longer than a disconnection and two chains.
using Move = boost::container::small_vector<CrossConnect, 1 + (2 * (kMaxShifts + 1))>;

// One direction of one ToR: all its transmit ports, or all its receive ports.
using Side = Id<struct SideTag, std::uint32_t>;

struct Port {
  Side side;
  Spine spine = 0;

  friend auto operator<=>(Port, Port) = default;
  friend std::size_t hash_value(Port port) { return (std::size_t{port.side.value} << 16) | port.spine; }
};

constexpr Side sender(TorId tor) { return Side(2 * tor.value); }
constexpr Side receiver(TorId tor) { return Side((2 * tor.value) + 1); }
constexpr bool sends(Side side) { return side.value % 2 == 0; }
constexpr Side opposite(Side side) { return Side(side.value ^ 1U); }  // Of the same ToR.
constexpr TorId tor_of(Side side) { return TorId(side.value / 2); }
// The side of `peer` that a circuit from or to `side` would use.
constexpr Side facing(Side side, TorId peer) { return Side((2 * peer.value) + (~side.value & 1)); }
constexpr TorPair pair_of(Side side, TorId peer) {
  return sends(side) ? TorPair{tor_of(side), peer} : TorPair{peer, tor_of(side)};
}

}  // namespace heliostat::planning
