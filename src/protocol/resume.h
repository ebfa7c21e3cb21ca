// What a forced resume says of itself, so that switches and replicas can judge it without a clock.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

#include "base/ids.h"

namespace heliostat {

// Each forced resume starts one. See protocol/generation.h.
using Generation = Id<struct GenerationTag, std::uint32_t>;

// Whether more than half of the demand-aware switches have kept a resume's generation. 0.7.0 did not log
// that.
enum class Acceptance : std::uint8_t { kUnknown, kPending, kAccepted };
constexpr auto enum_names(Acceptance /*unused*/) {
  return std::to_array<std::string_view>({"unknown", "pending", "accepted"});
}

struct Resume {
  static constexpr std::size_t kMostHeardOf = 8;

  // Its own generation, and then the forced ones that it knowingly replaced. Resumes of 0.7.0 list none.
  std::array<Generation, kMostHeardOf> heard_of{};
  Acceptance acceptance = Acceptance::kUnknown;
  std::optional<ReplicaId> key;  // With which it was forced.

  // Puts it first, and forgets the last if there is no room.
  void hear_of(Generation generation) {
    if (generation == Generation()) return;
    auto* const place = std::find(heard_of.begin(), heard_of.end() - 1, generation);
    std::shift_right(heard_of.begin(), place + 1, 1);
    heard_of.front() = generation;
  }
  void hear_all_of(const Resume& other) {
    for (const Generation generation : other.heard_of | std::views::reverse) hear_of(generation);
  }
  // It has served nothing, and is void if its key is revoked.
  [[nodiscard]] bool pending() const { return acceptance == Acceptance::kPending; }
  [[nodiscard]] bool accepted() const { return acceptance == Acceptance::kAccepted; }
  [[nodiscard]] bool lists_any() const { return heard_of.front() != Generation(); }
  // Every resume knows that it replaces the first generation.
  [[nodiscard]] bool knows_of(Generation generation) const {
    return generation == Generation() || std::ranges::count(heard_of, generation) > 0;
  }
  // Whether it is known to have been forced out of sight of that generation.
  [[nodiscard]] bool missed(Generation generation) const { return lists_any() && !knows_of(generation); }

  friend bool operator==(const Resume&, const Resume&) = default;
};

}  // namespace heliostat
