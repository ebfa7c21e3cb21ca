// Parts of a fabric that an operator has taken out of use.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "fabric/circuit.h"

namespace heliostat {

inline constexpr std::size_t kMostDrains = 4096;

// A spine, a ToR, or with both the ToR's port on that spine, each way.
struct Drain {
  std::optional<SpineId> spine;
  std::optional<TorId> tor;

  // Such as "spine 3", or "the port of ToR 7 on spine 3".
  [[nodiscard]] std::string name() const;
  [[nodiscard]] bool covers(const Circuit& circuit) const {
    return (!spine || spine == circuit.spine) && (!tor || tor == circuit.src || tor == circuit.dst);
  }
  [[nodiscard]] bool well_formed() const { return tor ? is_tor(*tor) : spine.has_value(); }
  friend auto operator<=>(const Drain&, const Drain&) = default;
};

struct DrainSet {
  std::vector<Drain> parts;  // Sorted.

  [[nodiscard]] bool empty() const { return parts.empty(); }
  [[nodiscard]] std::optional<std::size_t> index_of(const Drain& part) const {
    const auto found = std::ranges::lower_bound(parts, part);
    if (found == parts.end() || *found != part) return std::nullopt;
    return found - parts.begin();
  }
  [[nodiscard]] bool has(const Drain& part) const { return !empty() && index_of(part).has_value(); }
  // Whether a port at either end of the link has a drain of its own.
  [[nodiscard]] bool has_port(SpineId spine, TorId src, TorId dst) const {
    return has({spine, src}) || has({spine, dst});
  }
  [[nodiscard]] bool has_any_port(SpineId spine) const;
  [[nodiscard]] std::optional<Drain> covering(const Circuit& circuit) const;
  [[nodiscard]] DrainSet without(const DrainSet& others) const;
  // Stops at kMostDrains.
  void add(const DrainSet& others) {
    for (const Drain& part : others.parts) {
      if (parts.size() < kMostDrains) set(part, true);
    }
  }
  void set(const Drain& part, bool drained);

  [[nodiscard]] bool well_formed() const {
    return parts.size() <= kMostDrains && std::ranges::is_sorted(parts);
  }
  friend bool operator==(const DrainSet&, const DrainSet&) = default;
};

}  // namespace heliostat
