// All that the placer knows of one side of a ToR.
#pragma once

#include <limits>

#include "control/planner/board/board.h"

namespace heliostat::planning {

// `Mask` has a bit for each spine. With 16, this is one cache line.
//
// When an idle circuit loses a port, its far end is not told, so that a fit writes only to its own two sides.
// So an idle circuit exists only if both of its ends name each other.
template <class Mask>
struct alignas(kCacheLineBytes) SideMasks {
  static constexpr Spine kSpines = std::numeric_limits<Mask>::digits;

  static constexpr Mask bit(Spine spine) { return static_cast<Mask>(Mask{1} << spine); }
  static constexpr Spine lowest(Mask mask) { return static_cast<Spine>(std::countr_zero(mask)); }
  static constexpr Mask but_lowest(Mask mask) { return static_cast<Mask>(mask & (mask - 1)); }
  // Not every processor has an instruction for it.
  static int size_of(Mask mask) {
    static constexpr auto kBitsInByte = [] {
      std::array<std::uint8_t, 256> bits{};
      for (unsigned byte = 0; byte < bits.size(); ++byte)
        bits[byte] = static_cast<std::uint8_t>(std::popcount(byte));
      return bits;
    }();
    int size = 0;
    for (Spine spine = 0; spine < kSpines; spine += 8) size += kBitsInByte[(mask >> spine) & 0xff];
    return size;
  }
  static Mask mask_of(const SpineSet& set) {
    std::uint64_t bits = 0;
    for (Spine spine = 0; spine < kSpines; spine += Sixteen::kSize)
      bits |= (sixteen_of(set, spine) & 0xffff) << spine;
    return static_cast<Mask>(bits);
  }

  [[nodiscard]] Mask spines_to(TorId tor) const {
    Mask spines = 0;
    for (Spine spine = 0; spine < kSpines; spine += Sixteen::kSize)
      spines |= static_cast<Mask>(Sixteen::load(&peer[spine]).equal_to(tor.value) << spine);
    return spines;
  }
  [[nodiscard]] Mask fresh_in(std::uint8_t present_stage) const { return stage == present_stage ? fresh : 0; }
  // Whether the traffic that lacks circuits here is more than the spare ports could carry. That needs no
  // count of the needs, but includes pairs that are too light for a circuit.
  [[nodiscard]] bool looks_contested(std::int64_t link) const {
    return unserved > (link * size_of(spare)) + (link / 2);
  }
  [[nodiscard]] bool is_contested(std::int64_t link) const {
    return looks_contested(link) && wanted > size_of(spare);
  }

  void seize(Spine spine, TorId tor, std::uint8_t present_stage) {
    peer[spine] = tor;
    spare &= static_cast<Mask>(~bit(spine));
    dark |= bit(spine);
    placed |= bit(spine);
    fresh = fresh_in(present_stage) | bit(spine);
    stage = present_stage;
  }
  // For a port whose circuit has fallen idle or gone.
  void release(Mask spines) {
    spare |= spines;
    empty &= static_cast<Mask>(~spines);
    kept &= static_cast<Mask>(~spines);
  }
  // The sums stop at kMaxDemand, which is more than any side has room for.
  static void raise(std::int32_t& sum, std::int64_t more) {
    sum = static_cast<std::int32_t>(std::min(sum + more, kMaxDemand.value));
  }

  std::array<TorId, kSpines> peer;
  Mask spare = 0;
  Mask empty = 0;   // Of the spare ports, those whose mirrors may turn before the commit.
  Mask kept = 0;    // Of the spare ports, those whose idle circuits may be wanted again.
  Mask fixed = 0;   // Locked, closed or held by a guess.
  Mask dark = 0;    // Not known to be lit.
  Mask placed = 0;  // By the placer, since it began.
  Mask fresh = 0;   // In the stage `stage`.
  std::uint8_t stage = 0;
  std::uint8_t shifted = 0;  // Lit circuits that the placer has taken dark.
  // Two upper bounds, in the units of Rate: on the traffic beyond all circuits, and beyond the lit ones.
  std::int32_t unserved = 0;
  std::int32_t uncarried = 0;
  // These three are of senders only.
  ShortRate remainder;
  std::uint16_t rows_read = 0;
  bool guessed = false;
  std::uint8_t wanted = 0;  // By the needs at this side, up to 255 circuits. Kept only during the swaps.
};

static_assert(sizeof(SideMasks<std::uint16_t>) == kCacheLineBytes);

}  // namespace heliostat::planning
