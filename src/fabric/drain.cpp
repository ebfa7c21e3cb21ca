#include "fabric/drain.h"

#include <fmt/format.h>

#include "fabric/cabling.h"

namespace heliostat {

Result<Drain> Drain::of_device(const Cabling& cabling, std::int64_t number) {
  const auto [spine, device] = HELIO_TRY(cabling.find_device(number));
  return cabling.devices(spine).size() == 1 ? Drain{.spine = spine} : Drain{.spine = spine, .device = device};
}

std::string Drain::name() const {
  if (device) return fmt::format("device {}", *device);
  if (spine && tor) return fmt::format("the port of ToR {} on spine {}", *tor, *spine);
  return spine ? fmt::format("spine {}", *spine) : fmt::format("ToR {}", tor.value_or(kNoTor));
}

bool Drain::covers(const Cabling& cabling, const Circuit& circuit) const {
  if (spine && spine != circuit.spine) return false;
  if (!device) return !tor || tor == circuit.src || tor == circuit.dst;
  return cabling.needs(circuit.spine, {circuit.src, false}, *device) ||
         (circuit.dst != kNoTor && cabling.needs(circuit.spine, {circuit.dst, true}, *device));
}

bool DrainSet::has_any_port(SpineId spine) const {
  const auto after = std::ranges::upper_bound(parts, Drain{.spine = spine});
  return after != parts.end() && after->spine == spine;
}

std::optional<Drain> DrainSet::covering(const Cabling& cabling, const Circuit& circuit) const {
  if (empty()) return std::nullopt;
  const auto [spine, src, dst] = circuit;
  for (const Drain& part :
       {Drain{.spine = spine}, Drain{.tor = src}, Drain{.tor = dst}, Drain{spine, src}, Drain{spine, dst}}) {
    if (has(part)) return part;
  }
  // A spine's devices sort between the spine and its ports.
  for (auto part = std::ranges::upper_bound(parts, Drain{.spine = spine});
       part != parts.end() && part->spine == spine && part->device; ++part) {
    if (part->covers(cabling, circuit)) return *part;
  }
  return std::nullopt;
}

DrainSet DrainSet::without(const DrainSet& others) const {
  DrainSet rest;
  std::ranges::set_difference(parts, others.parts, std::back_inserter(rest.parts));
  return rest;
}

void DrainSet::set(const Drain& part, bool drained) {
  std::erase(parts, part);
  if (drained) parts.insert(std::ranges::lower_bound(parts, part), part);
}

}  // namespace heliostat
