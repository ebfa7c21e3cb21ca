// What a forced resume says of itself, so that switches and replicas can judge it without a clock.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/ids.h"
#include "base/units.h"

namespace heliostat {

// Each forced resume starts one. See protocol/generation.h.
using Generation = Id<struct GenerationTag, std::uint32_t>;

// A forced resume that the switches have accepted. Replicas and collectors pass on the latest that they know
// of, so that replicas which it gave up learn of it even if the switches have been rolled back.
struct AcceptedResume {
  Time resumed_at;  // As in Membership.
  Generation generation;

  [[nodiscard]] bool well_formed() const { return is_plausible(resumed_at); }
  friend auto operator<=>(const AcceptedResume&, const AcceptedResume&) = default;
};

struct Resume {
  static constexpr std::size_t kMostHeardOf = 8;

  // Its own generation, and then the forced ones that it knowingly replaced. Resumes of 0.7.0 list none.
  std::array<Generation, kMostHeardOf> heard_of{};
  // Enough switches have yet to accept it, so it has served nothing, and is void if its key is revoked.
  bool pending = false;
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
