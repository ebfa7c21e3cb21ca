#include "emulation/link_model/static_routes.h"

#include <algorithm>
#include <cmath>

namespace heliostat {
namespace {

// Of one solution. They keep it to some tens of milliseconds.
constexpr std::size_t kMostRoutes = 1 << 17;
constexpr std::size_t kMostHops = 1 << 20;
constexpr std::size_t kMostSearchWork = 40'000'000;
constexpr std::size_t kSolutionsKept = 4;  // Of routes, at that size.

}  // namespace

StaticRoutes::StaticRoutes(const Topology& topology)
    : topology_(topology),
      router_(topology),
      spines_(topology.static_spines().size()),
      numbers_(topology.tors() * spines_) {
  set_outages({}, InstalledTors(topology.tors()));
}

void StaticRoutes::set_outages(const Outages& outages, const InstalledTors& installed) {
  outages_ = outages;
  router_.set_outages(outages);
  first_known_.clear();
  may_relay_.resize(topology_.tors());
  for (const TorId tor : may_relay_.ids()) may_relay_[tor] = may_relay(outages, tor);
  to_relay_.clear();
  shared_uplinks_.assign(topology_.tors(), 0);
  shared_links_ = 0;
  for (const TorId src : may_relay_.ids()) {
    for (const SpineId spine : topology_.static_spines()) {
      to_relay_.push_back(works(src, spine) && may_relay_[topology_.static_dst(spine, src)]);
      if (to_relay_.back() && may_relay_[src]) ++shared_uplinks_[src];
    }
    shared_links_ += shared_uplinks_[src];
  }
  sample_routes(installed);
}

// A last hop to a drained ToR takes a link that no other route has.
void StaticRoutes::sample_routes(const InstalledTors& installed) {
  constexpr std::size_t kSamples = 128;
  const std::size_t tors = installed.ids().size();
  float routes = 0;
  float relays = 0;
  for (std::size_t sample = 0; spines_ > 0 && sample < kSamples; ++sample) {
    const TorId src = installed.ids()[sample * 7919 % tors];
    const TorId dst = installed.other(src, ((2 * sample) + 1) * (tors - 1) / (2 * kSamples));
    const StaticRoute route = router_.route_via(src, SpineId(sample % spines_), dst);
    if (route.empty()) continue;
    ++routes;
    relays += static_cast<float>(route.size() - (may_relay_[dst] || route.size() == 1 ? 1 : 2));
  }
  relays_to_any_ = relays / std::max(routes, 1.0F);
}

bool StaticRoutes::works(TorId src, SpineId spine) const {
  const TorId dst = topology_.static_dst(spine, src);
  return dst != kNoTor && !outages_.down(spine) && !outages_.down(src) && !outages_.down(dst) &&
         !outages_.bars(spine, src, dst);
}

std::size_t StaticRoutes::lay_out(std::span<const TorId> tors, const Excesses& excesses,
                                  std::span<const Link> kept) {
  if (first_known_.empty() || known_routes_.size() > kSolutionsKept * kMostRoutes ||
      known_hops_.size() > kSolutionsKept * kMostHops) {
    first_known_.clear();
    known_routes_.clear();
    known_hops_.clear();
  }
  for (const Link link : in_fabric_) numbers_[link] = 0;
  sources_.clear();
  queues_.clear();
  routed_.clear();
  routes_.clear();
  hops_.clear();
  in_fabric_.clear();
  search_work_ = 0;
  unfinished_ = false;
  for (const TorId src : tors) {
    if (excesses[src].empty() || spines_ == 0) continue;
    sources_.push_back({src, queues_.size(), excesses[src].size()});
    queues_.insert(queues_.end(), excesses[src].begin(), excesses[src].end());
    for (std::size_t spine = 0; spine < spines_; ++spine)
      number(static_cast<Link>((src.value * spines_) + spine));
  }
  const float lightest = lightest_routed();
  float routes = 0;
  for (const Source& source : sources_) {
    unrouted_.clear();
    for (const SpineId spine : topology_.static_spines())
      unrouted_.push_back({0, to_relay_[(source.tor.value * spines_) + spine.value] ? 0 : -1});
    for (const Excess& queue : std::span(queues_).subspan(source.first, source.count)) {
      const bool fits = routes < kMostRoutes && hops_.size() < kMostHops;
      add_routes(source.tor, queue, fits && queue.dst != kAllTors && queue.wanted >= lightest);
      if (routed_.back())
        routes += static_cast<float>(std::ranges::count_if(std::span(routes_).last(spines_), &Route::exists));
    }
  }
  usable_.resize(routes_.size());
  std::ranges::transform(routes_, usable_.begin(), [](Route route) { return route.exists() ? 1.0F : 0; });
  relays_.resize(routes_.size());
  std::ranges::transform(routes_, relays_.begin(),
                         [](Route route) { return static_cast<std::uint16_t>(std::max(route.relays, 0)); });
  relays_of_routed_ = routes > 0 ? static_cast<float>(hops_.size()) / routes : -1;
  for (const Link link : kept) number(link);
  shared_.clear();
  for (const Link link : in_fabric_)
    shared_.push_back(to_relay_[link] && may_relay_[TorId(link / spines_)] ? 1 : 0);
  shared_.push_back(1);
  return search_work_ + (4 * (routes_.size() + hops_.size()));
}

float StaticRoutes::lightest_routed() const {
  if (queues_.size() * spines_ <= kMostRoutes) return 0;
  std::vector<float> rates(queues_.size());
  std::ranges::transform(queues_, rates.begin(), &Excess::wanted);
  const auto last = rates.begin() + static_cast<std::ptrdiff_t>((kMostRoutes / spines_) - 1);
  std::ranges::nth_element(rates, last, std::greater());
  return *last;
}

void StaticRoutes::add_routes(TorId src, const Excess& queue, bool wanted) {
  const std::uint32_t pair = (std::uint32_t{src.value} << 16U) | queue.dst.value;
  auto known = wanted ? first_known_.find(pair) : first_known_.end();
  if (wanted && known == first_known_.end()) {
    if (search_work_ < kMostSearchWork) {
      known = first_known_.emplace(pair, find(src, queue.dst)).first;
    } else {
      unfinished_ = true;
    }
  }
  routed_.push_back(known != first_known_.end());
  if (!routed_.back()) {
    routes_.insert(routes_.end(), unrouted_.begin(), unrouted_.end());
    return;
  }
  const std::span routes = std::span(known_routes_).subspan(known->second, spines_);
  const auto first = static_cast<std::uint32_t>(hops_.size());
  routes_.insert(routes_.end(), routes.begin(), routes.end());
  for (Route& route : std::span(routes_).last(spines_)) route.place += first - routes.front().place;
  hops_.insert(hops_.end(), known_hops_.begin() + routes.front().place,
               known_hops_.begin() + routes.back().place + std::max(routes.back().relays, 0));
  for (Hop& hop : std::span(hops_).subspan(first)) hop.link = number(hop.link);
}

std::uint32_t StaticRoutes::find(TorId src, TorId dst) {
  const auto first = static_cast<std::uint32_t>(known_routes_.size());
  const auto visits = static_cast<std::size_t>(std::sqrt(static_cast<double>(topology_.tors())));
  for (const SpineId uplink : topology_.static_spines()) {
    const StaticRoute route = router_.route_via(src, uplink, dst);
    known_routes_.push_back(
        {static_cast<std::uint32_t>(known_hops_.size()), static_cast<std::int32_t>(route.size()) - 1});
    TorId tor = src;
    for (const SpineId spine : route) {
      if (tor != src)
        known_hops_.push_back({static_cast<Link>((tor.value * spines_) + spine.value), uplink.value});
      tor = topology_.static_dst(spine, tor);
    }
    search_work_ += 8 * std::max(spines_ > 1 ? visits : 1, route.size());
  }
  return first;
}

StaticRoutes::Link StaticRoutes::number(Link in_fabric) {
  if (numbers_[in_fabric] == 0) {
    in_fabric_.push_back(in_fabric);
    numbers_[in_fabric] = static_cast<Link>(in_fabric_.size());
  }
  return numbers_[in_fabric] - 1;
}

}  // namespace heliostat
