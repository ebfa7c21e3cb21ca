#pragma once

#include <span>
#include <vector>

#include "base/units.h"

namespace heliostat {

// Puts a few routes to the same place in order, by the worst delay that each has shown of late. A machine
// that has just stalled is likely to stall again, while its mean delay may look as good as any. It has no I/O
// or clock, and the owner measures the delays.
//
// Routes are numbered in order of preference, and calm ones keep that order, so an even layout stays even.
// Otherwise a route passes another only if it is clearly better, so equally slow ones do not trade places.
class RouteRanking {
 public:
  // A route is calm while its delays are within `margin`. A delay counts for one to two times `memory`.
  RouteRanking(std::size_t routes, Duration margin, Duration memory);

  // Note the wait so far for an answer that is overdue, too. It is best to count from the first answer by any
  // route, which leaves out the stalls of both ends.
  void note(std::size_t route, Duration delay);
  // One that is not usable comes after all that are. Each is usable at first.
  void set_usable(std::size_t route, bool usable) { routes_.at(route).usable = usable; }
  // Forgets old delays, and brings the order up to date. Returns whether that has changed.
  bool rank(Time now);

  // The best comes first.
  [[nodiscard]] std::span<const std::size_t> order() const { return order_; }
  [[nodiscard]] Duration worst(std::size_t route) const;

 private:
  struct Route {
    Duration worst{};  // Since `memory_` last began.
    Duration worst_before{};
    bool usable = true;
  };

  [[nodiscard]] bool passes(std::size_t behind, std::size_t ahead) const;

  Duration margin_;
  Duration memory_;
  Time forget_at_ = kLongAgo;
  std::vector<Route> routes_;
  std::vector<std::size_t> order_;
};

}  // namespace heliostat
