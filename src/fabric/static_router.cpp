#include "fabric/static_router.h"

#include <algorithm>
#include <limits>
#include <optional>

namespace heliostat {

// Breadth-first search from both ends at once. In an expander the two meet after some sqrt(tors) visits each,
// which is quick enough that nothing is cached, and so nothing goes stale when the outages change.
class StaticRouter::Search {
 public:
  explicit Search(const Topology& topology) : topology_(topology), marks_(topology.tors()) {
    set_outages({});
  }

  void set_outages(const Outages& outages) {
    outages_ = outages;
    spines_.clear();
    for (int lap = 0; lap < 2; ++lap) {
      for (const SpineId spine : topology_.static_spines()) {
        if (!outages.down(spine)) spines_.push_back(spine);
      }
    }
    const auto has_drained_port = [&](SpineId spine) { return outages.drains.has_any_port(spine); };
    ports_out_ = !outages.links.empty() || std::ranges::any_of(spines_, has_drained_port);
    drained_ = IdVector<TorId, std::uint8_t>(marks_.size(), 0);
    for (const Drain& part : outages.drains.parts) {
      if (part.tor && !part.spine) drained_[*part.tor] = 1;
    }
    clear_marks();
  }

  StaticRoute route(TorId src, TorId dst) {
    StaticRoute route;
    if (!outages_.down(src) && !outages_.down(dst) && src != dst) extend(src, src, dst, route);
    return route;
  }

  StaticRoute route_via(TorId src, SpineId first, TorId dst) {
    const TorId next = topology_.static_dst(first, src);
    if (next == kNoTor || src == dst || outages_.down(first)) return {};
    if (outages_.down(src) || outages_.down(next) || outages_.down(dst)) return {};
    if (outages_.bars(first, src, next) || (next != dst && drained_[next] != 0)) return {};
    StaticRoute route = {first};
    if (next != dst && !extend(src, next, dst, route)) return {};
    return route;
  }

 private:
  // Each search takes three new stamps: one for each end, and one for the ToR that it must avoid. Lower
  // stamps are left over from earlier searches, and mean unvisited.
  using Stamp = std::uint16_t;
  static constexpr Stamp kDown = std::numeric_limits<Stamp>::max();
  struct Mark {
    Stamp stamp = 0;
    SpineId spine;  // Leads back toward the end from which the ToR was found.
  };
  struct Hop {
    TorId src;
    SpineId spine;
  };

  void clear_marks() {
    for (const TorId tor : marks_.ids()) marks_[tor].stamp = outages_.down(tor) ? kDown : 0;
    stamp_ = 0;
  }

  // Appends a shortest way from `from` to `dst` that does not come back to `origin`.
  bool extend(TorId origin, TorId from, TorId dst, StaticRoute& route) {
    if (stamp_ >= kDown - 6) clear_marks();
    stamp_ += 3;
    marks_[origin].stamp = stamp_ + 2;
    marks_[from].stamp = stamp_;
    marks_[dst].stamp = stamp_ + 1;
    forward_.assign(1, from);
    backward_.assign(1, dst);
    salt_ = (origin.value * 0x10001U + dst.value) * 0x85ebca6bU;
    turn_ = route.empty() ? 0 : route.front().value;
    while (!forward_.empty() && !backward_.empty()) {
      const std::optional<Hop> bridge =
          forward_.size() <= backward_.size() ? grow<true>(forward_) : grow<false>(backward_);
      if (bridge) {
        append_hops(from, *bridge, dst, route);
        return true;
      }
    }
    return false;
  }

  // Replaces a frontier by the next one, unless some hop joins it to the other end's ToRs.
  template <bool kForward>
  std::optional<Hop> grow(std::vector<TorId>& frontier) {
    const Stamp own = kForward ? stamp_ : stamp_ + 1;
    const Stamp other = kForward ? stamp_ + 1 : stamp_;
    const bool drains = !outages_.drains.empty();
    const bool ports_out = ports_out_;
    next_.clear();
    for (const TorId tor : frontier) {
      const std::span<const TorId> ends = kForward ? topology_.static_dsts(tor) : topology_.static_srcs(tor);
      for (const SpineId spine : spines_in_turn(tor)) {
        const TorId end = ends[spine.value];
        if (end == kNoTor || (ports_out && outages_.bars(spine, tor, end))) continue;
        Mark& mark = marks_[end];
        if (mark.stamp == other) return Hop{kForward ? tor : end, spine};
        if (mark.stamp >= stamp_ || (drains && drained_[end] != 0)) continue;
        mark = {own, spine};
        next_.push_back(end);
      }
    }
    frontier.swap(next_);
    return std::nullopt;
  }

  // The working spines, from one that depends on the pair, so that ties do not all fall on the lowest spine.
  // It moves on with the uplink, or the routes of one pair would crowd onto the same downlink.
  [[nodiscard]] std::span<const SpineId> spines_in_turn(TorId tor) const {
    const std::size_t count = spines_.size() / 2;
    const std::uint32_t hash = (salt_ ^ tor.value) * 0x9e3779b1U;
    return std::span(spines_).subspan(count == 0 ? 0 : (((hash * count) >> 32) + turn_) % count, count);
  }

  void append_hops(TorId from, Hop bridge, TorId dst, StaticRoute& route) const {
    const auto start = std::ssize(route);
    for (TorId tor = bridge.src; tor != from; tor = topology_.static_src(marks_[tor].spine, tor)) {
      route.push_back(marks_[tor].spine);
    }
    std::reverse(route.begin() + start, route.end());
    route.push_back(bridge.spine);
    for (TorId tor = topology_.static_dst(bridge.spine, bridge.src); tor != dst;
         tor = topology_.static_dst(marks_[tor].spine, tor)) {
      route.push_back(marks_[tor].spine);
    }
  }

  const Topology& topology_;
  Outages outages_;
  std::vector<SpineId> spines_;  // Those that work, twice over.
  // These two spare each hop a search of the drains, of which absent racks make thousands.
  bool ports_out_ = false;
  IdVector<TorId, std::uint8_t> drained_;
  IdVector<TorId, Mark> marks_;
  Stamp stamp_ = 0;
  std::uint32_t salt_ = 0;
  std::size_t turn_ = 0;
  std::vector<TorId> forward_;
  std::vector<TorId> backward_;
  std::vector<TorId> next_;
};

StaticRouter::StaticRouter(const Topology& topology) : search_(std::make_unique<Search>(topology)) {}
StaticRouter::~StaticRouter() = default;

void StaticRouter::set_outages(const Outages& outages) { search_->set_outages(outages); }
StaticRoute StaticRouter::route(TorId src, TorId dst) { return search_->route(src, dst); }
StaticRoute StaticRouter::route_via(TorId src, SpineId first, TorId dst) {
  return search_->route_via(src, first, dst);
}

}  // namespace heliostat
