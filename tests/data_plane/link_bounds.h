#pragma once

#include <utility>
#include <vector>

#include "fabric/topology.h"

namespace heliostat {

// What a fabric's working links can carry, in Mb/s, worked out from its matchings alone. It shares no code
// with the models that it checks.
class LinkBounds {
 public:
  using Pairs = std::vector<std::pair<int, int>>;
  // The parts that are out of service.
  struct Out {
    std::vector<bool> spines;
    std::vector<bool> dead;  // By ToR, as is the next.
    std::vector<bool> drained;
    std::vector<std::pair<int, int>> ports;  // Each a spine and a ToR.
  };

  LinkBounds(const Fabric& fabric, const Out& out);

  [[nodiscard]] bool has_path(int src, int dst) const;
  // No routing gives these pairs more in all.
  [[nodiscard]] double most(const Pairs& pairs) const;
  // Nor does it put more on the rotor links, if a byte counts once for each hop.
  [[nodiscard]] double most_on_rotors(const Pairs& pairs) const;
  // A plain routing carries so much for each of the pairs at once.
  [[nodiscard]] double surely_each(const Pairs& pairs) const;

 private:
  using Matrix = std::vector<std::vector<double>>;

  void find_static_routes();
  [[nodiscard]] double by_relay(int src, int relay, int dst) const;
  [[nodiscard]] double by_relays(int src, int dst) const;
  [[nodiscard]] double most_on_statics(const Pairs& pairs) const;
  [[nodiscard]] double most_at_ends(const Pairs& pairs, bool receivers) const;

  int tors_;
  std::vector<bool> relays_;
  Matrix rotors_;
  Matrix statics_;
  std::vector<std::vector<int>> hops_;  // Over static spines, by receiver and then source. 0 with no route.
  std::vector<std::vector<int>> next_;  // The ToR after the source on such a route.
};

}  // namespace heliostat
