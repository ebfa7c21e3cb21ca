// The planner's own terms for circuits, ports and their worth.
#pragma once

#include <bit>
#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "base/ids.h"

namespace heliostat::planning {

// Starts to load the cache line that holds `value`. Unlike __builtin_prefetch it counts as an effect, so g++
// does not drop calls of functions that do nothing else.
inline void prefetch_line(const auto& value) {
  __builtin_prefetch(&value);
  asm volatile("");
}

// For the planner's inner loops: inlines all that the function calls, and builds it a second time for
// processors with AVX2. The thread sanitizer cannot start a program that makes such a choice.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define HELIO_INNER_LOOP [[gnu::flatten, gnu::target_clones("avx2", "default")]]
#else
#define HELIO_INNER_LOOP [[gnu::flatten]]
#endif
#define HELIO_INNER_LAMBDA __attribute__((flatten))

// Traffic that one circuit carries or would carry. Two ports' costs add up within 16 bits.
using Worth = int;
inline constexpr Worth kFullLink = 8192;
// A circuit with any traffic is worth at least this, and a guess under half of it, so that guesses at both
// ends never outweigh traffic.
inline constexpr Worth kLeastTraffic = 64;
constexpr Worth worth_of_guess(int confidence) { return 2 + (confidence * (kLeastTraffic / 2 - 4) / 100); }
constexpr bool is_guess(Worth worth) { return worth < kLeastTraffic; }
inline constexpr Worth kLocked = 16383;  // The cost of a port that no move may take.

// A demand-aware spine, counted from 0, and a set of them.
using Lane = std::uint32_t;
using LaneSet = std::uint64_t;

constexpr LaneSet only(Lane lane) { return LaneSet{1} << lane; }
constexpr bool holds(LaneSet set, Lane lane) { return (set & only(lane)) != 0; }
constexpr void assign(LaneSet& set, Lane lane, bool member) {
  set = (set & ~only(lane)) | (member ? only(lane) : 0);
}
constexpr Lane first(LaneSet set) { return static_cast<Lane>(std::countr_zero(set)); }
// Without a target flag, std::popcount is a library call.
constexpr int count(LaneSet set) {
  set -= (set >> 1) & 0x5555555555555555;
  set = (set & 0x3333333333333333) + ((set >> 2) & 0x3333333333333333);
  return static_cast<int>((((set + (set >> 4)) & 0x0f0f0f0f0f0f0f0f) * 0x0101010101010101) >> 56);
}
// Visits the lanes in rising order.
constexpr void for_each_lane(LaneSet set, auto&& visit) {
  for (; set != 0; set &= set - 1) visit(first(set));
}

struct TorPair {
  TorId src;
  TorId dst;

  friend auto operator<=>(TorPair, TorPair) = default;
  friend std::size_t hash_value(TorPair pair) { return (std::size_t{pair.src.value} << 16) | pair.dst.value; }
};

// A circuit on a lane. With a `dst` of kNoTor, the disconnection of a transmit port.
struct Wire {
  Lane lane = 0;
  TorId src;
  TorId dst;

  [[nodiscard]] TorPair pair() const { return {src, dst}; }
  friend auto operator<=>(Wire, Wire) = default;
};

// A pair that wants another circuit, and what that would carry.
struct Need {
  TorPair pair;
  Worth worth = 0;
};

inline constexpr int kMaxShifts = 12;  // In one chain, free ones included.

// Wires that are connected together, in order. Each displaces whatever holds its ports. The longest is a
// disconnection and two chains.
using Move = boost::container::static_vector<Wire, 1 + (2 * (kMaxShifts + 1))>;

// One direction of one ToR: all its transmit ports, or all its receive ports.
using End = Id<struct EndTag, std::uint32_t>;

struct Port {
  End end;
  Lane lane = 0;

  friend bool operator==(Port, Port) = default;
  friend std::size_t hash_value(Port port) { return (std::size_t{port.end.value} << 16) | port.lane; }
};

constexpr End sender(TorId tor) { return End(2 * tor.value); }
constexpr End receiver(TorId tor) { return End((2 * tor.value) + 1); }
constexpr bool sends(End end) { return end.value % 2 == 0; }
constexpr TorId tor_of(End end) { return TorId(end.value / 2); }
// The end of `peer` that a circuit from or to `end` would use.
constexpr End facing(End end, TorId peer) { return End((2 * peer.value) + (~end.value & 1)); }
constexpr TorPair pair_of(End end, TorId peer) {
  return sends(end) ? TorPair{tor_of(end), peer} : TorPair{peer, tor_of(end)};
}

}  // namespace heliostat::planning
