// Parts of a fabric that an operator has taken out of use.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/enum_names.h"
#include "base/result.h"
#include "fabric/circuit.h"

namespace heliostat {

class Cabling;

inline constexpr std::size_t kMostDrains = 4096;

// A spine, a ToR, or with both the ToR's port on that spine, each way. Or one device of a spine that has
// several.
struct Drain {
  std::optional<SpineId> spine;
  std::optional<TorId> tor;
  std::optional<DeviceId> device;  // With its spine, and no ToR.

  // Fails if there is no such device. One that is all of its spine is drained as that spine.
  static Result<Drain> of_device(const Cabling& cabling, std::int64_t number);

  // Such as "spine 3", or "the port of ToR 7 on spine 3".
  [[nodiscard]] std::string name() const;
  [[nodiscard]] bool covers(const Cabling& cabling, const Circuit& circuit) const;
  [[nodiscard]] bool well_formed() const { return tor ? is_tor(*tor) && !device : spine.has_value(); }
  friend auto operator<=>(const Drain&, const Drain&) = default;
};

// For base/codec.h. A device follows a spine and a ToR that are both empty, which no other part has. So what
// was stored before there were devices reads the same, wherever it is.
template <class Archive>
void serialize(Archive& archive, Drain& part) {
  if constexpr (Archive::is_loading::value) {
    archive(part.spine, part.tor);
    if (!part.spine && !part.tor) archive(part.spine, part.device.emplace());
    check_decoded(part, archive.limits());
  } else if (part.device && !part.tor) {
    archive(std::optional<SpineId>(), part.tor, part.spine, *part.device);
  } else {
    archive(part.spine, part.tor);
  }
}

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
  [[nodiscard]] std::optional<Drain> covering(const Cabling& cabling, const Circuit& circuit) const;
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

// Hosts route around a static or rotor part, or a ToR, as soon as they hear of its drain. So they hear of it
// only once the leader expects the traffic to fit.
enum class RoomState : std::uint8_t { kAwaited, kOnTrial, kFound };
constexpr auto enum_names(RoomState) {
  return std::to_array<std::string_view>({"awaited", "on_trial", "found"});
}

// The drains whose room has yet to be found.
struct RoomWaits {
  DrainSet awaited;   // The hosts go on using these.
  DrainSet on_trial;  // They get these back if traffic drops.

  [[nodiscard]] bool empty() const { return awaited.empty() && on_trial.empty(); }
  [[nodiscard]] bool has(const Drain& part) const { return awaited.has(part) || on_trial.has(part); }
  void set(const Drain& part, RoomState state) {
    awaited.set(part, state == RoomState::kAwaited);
    on_trial.set(part, state == RoomState::kOnTrial);
  }
  friend bool operator==(const RoomWaits&, const RoomWaits&) = default;
};

struct RoomVerdict {
  DrainSet parts;
  RoomState state = RoomState::kAwaited;
};

}  // namespace heliostat
