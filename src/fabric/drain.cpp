#include "fabric/drain.h"

#include <fmt/format.h>

namespace heliostat {

std::string Drain::name() const {
  if (spine && tor) return fmt::format("the port of ToR {} on spine {}", *tor, *spine);
  return spine ? fmt::format("spine {}", *spine) : fmt::format("ToR {}", tor.value_or(kNoTor));
}

bool DrainSet::has_any_port(SpineId spine) const {
  const auto after = std::ranges::upper_bound(parts, Drain{.spine = spine});
  return after != parts.end() && after->spine == spine;
}

std::optional<Drain> DrainSet::covering(const Circuit& circuit) const {
  if (empty()) return std::nullopt;
  const auto [spine, src, dst] = circuit;
  for (const Drain& part :
       {Drain{.spine = spine}, Drain{.tor = src}, Drain{.tor = dst}, Drain{spine, src}, Drain{spine, dst}}) {
    if (has(part)) return part;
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
