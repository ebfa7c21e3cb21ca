#include "protocol/route_ranking.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace heliostat {

RouteRanking::RouteRanking(std::size_t routes, Duration margin, Duration memory)
    : margin_(margin), memory_(memory), routes_(routes), order_(routes) {
  std::iota(order_.begin(), order_.end(), 0);
}

void RouteRanking::note(std::size_t route, Duration delay) {
  routes_.at(route).worst = std::max(routes_.at(route).worst, delay);
}

Duration RouteRanking::worst(std::size_t route) const {
  return std::max(routes_.at(route).worst, routes_.at(route).worst_before);
}

bool RouteRanking::rank(Time now) {
  if (now >= forget_at_) {
    for (Route& route : routes_) route.worst_before = std::exchange(route.worst, {});
    forget_at_ = now + memory_;
  }
  bool changed = false;
  for (auto place = order_.begin(); place != order_.end(); ++place) {
    auto best = place;
    for (auto other = place + 1; other != order_.end(); ++other) {
      if (passes(*other, *best)) best = other;
    }
    changed |= best != place;
    std::rotate(place, best, best + 1);
  }
  return changed;
}

bool RouteRanking::passes(std::size_t behind, std::size_t ahead) const {
  if (routes_[behind].usable != routes_[ahead].usable) return routes_[behind].usable;
  if (behind < ahead && worst(behind) <= margin_) return true;
  return worst(ahead) > (worst(behind) * 3 / 2) + margin_;
}

}  // namespace heliostat
