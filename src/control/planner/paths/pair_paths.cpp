#include "control/planner/paths/pair_paths.h"

#include <algorithm>

namespace heliostat::planning {
namespace {

constexpr std::size_t kRelaysSampled = 64;

}  // namespace

PairPaths::PairPaths(const Topology& topology, const WorkingFabric& working)
    : fabric_(working.fabric()),
      topology_(topology),
      working_(working),
      outages_(working.outages()),
      router_(topology),
      rotor_link_(fabric_.rotor_link()) {
  refresh();
  // A planner is built ahead of need, so no burst has to pay for these.
  for (const TorId dst : id_range<TorId>(0, by_distance_.size())) (void)relays(TorId(0), dst);
  work_ = 0;
}

bool PairPaths::refresh() {
  if (std::exchange(version_, working_.version()) == working_.version()) return false;
  router_.set_outages(outages_);
  known_routes_.clear();
  mean_hops_percent_.reset();
  usual_ports_ = {working_.spines(SpineKind::kRotor), working_.spines(SpineKind::kStatic)};
  even_percent_ = find_even_percent();
  fewer_ports_.clear();
  for (const TorId tor : id_range<TorId>(0, fabric_.tors)) {
    const Ports ports{working_.ports(SpineKind::kRotor, tor), working_.ports(SpineKind::kStatic, tor)};
    if (ports != usual_ports_) fewer_ports_.emplace(tor, ports);
  }
  fewest_rotors_ = usual_ports_.rotors;
  short_of_rotor_ports_.clear();
  for (const auto& [tor, ports] : fewer_ports_) {
    if (ports.rotors == 0 || ports.rotors == usual_ports_.rotors) continue;
    fewest_rotors_ = std::min(fewest_rotors_, ports.rotors);
    short_of_rotor_ports_.push_back(tor);
  }
  if (!topology_.rotors_generated()) return true;
  std::vector<std::int32_t> slots(fabric_.tors);
  for (const TorId dst : id_range<TorId>(0, fabric_.tors))
    slots[dst.value] = static_cast<std::int32_t>(count_slots(TorId(0), dst, true));
  if (std::exchange(slots_by_distance_, slots) != slots) by_distance_.assign(fabric_.tors, std::nullopt);
  return true;
}

std::int64_t PairPaths::slots(TorId src, TorId dst, bool drained_ports) const {
  const bool whole =
      drained_ports || fewer_ports_.empty() || !(fewer_ports_.contains(src) || fewer_ports_.contains(dst));
  return whole && topology_.rotors_generated() ? slots_by_distance_[distance(src, dst)]
                                               : count_slots(src, dst, drained_ports);
}

std::int64_t PairPaths::count_slots(TorId src, TorId dst, bool drained_ports) const {
  return std::ranges::count_if(topology_.rotor_links(src, dst), [&](Topology::RotorLink link) {
    return !outages_.down(link.spine) && (drained_ports || !outages_.bars(link.spine, src, dst));
  });
}

void PairPaths::rotor_peers(TorId src, std::size_t turn, std::vector<TorId>& peers) const {
  peers.clear();
  for (const SpineId spine : topology_.rotor_spines()) {
    const TorId peer = topology_.rotor_dst(spine, turn, src);
    if (peer != kNoTor && !outages_.down(spine) && !outages_.bars(spine, src, peer)) peers.push_back(peer);
  }
}

bool PairPaths::has_drained_rotor_ports() const {
  return std::ranges::any_of(fewer_ports_ | std::views::values,
                             [&](const Ports& ports) { return ports.rotors < usual_ports_.rotors; });
}

// Slots that do not divide among the pairs go to only some of them, and the others can make up no more than a
// part of that through relays. At worst, every byte takes two slots.
std::int64_t PairPaths::find_even_percent() const {
  constexpr std::int64_t kLeastWithRelays = 83;  // Measured: see journal/bugs/630-uneven-rotor-slots.md.
  constexpr std::int64_t kAllRelayed = 50;
  if (!topology_.rotors_generated()) return kAllRelayed;
  const auto peers = static_cast<std::int64_t>(fabric_.tors) - 1;
  const auto rotors = std::max<std::int64_t>(static_cast<std::int64_t>(fabric_.rotors.spines), 1);
  const std::int64_t slots = (peers + rotors - 1) / rotors * rotors;
  const std::int64_t of_all = std::max(100 * (slots - (slots % peers)) / slots, kLeastWithRelays);
  return std::max(of_all * usual_ports_.rotors / rotors, kAllRelayed);
}

bool PairPaths::has_few_relays() const {
  constexpr std::size_t kFewSlots = 32;
  const auto lacks_rotors = [&](const Ports& ports) {
    return std::cmp_less(ports.rotors, fabric_.rotors.spines);
  };
  return fabric_.rotors.spines * topology_.rotor_slots() <= kFewSlots &&
         (!topology_.rotors_generated() || lacks_rotors(usual_ports_) ||
          std::ranges::any_of(fewer_ports_ | std::views::values, lacks_rotors));
}

// Adding one number to every ToR maps generated rotors onto themselves, and the sampled relays with them. So
// unless a drain sets some ToR apart, all pairs at one distance have the same answer. Drained ToRs take the
// same share of every pair's relays if all ToRs could be those, and that is truer than a sample.
PairPaths::Relays PairPaths::relays(TorId src, TorId dst) {
  const bool by_share = rotors_join_all() && !has_drained_ports() && fabric_.tors > kRelaysSampled;
  if (!by_share && !(all_tors_alike() && topology_.rotors_generated())) return sample_relays(src, dst);
  std::optional<Relays>& known = by_distance_[distance(src, dst)];
  if (!known) known = sample_relays(src, dst, true);
  if (drained_tors().empty()) return *known;
  const auto all = static_cast<std::int64_t>(fabric_.tors);
  return {100 * (all - std::ssize(drained_tors())) / all, known->skew_percent};
}

// A large fabric is sampled. Generated rotors give their spare slots to the ToRs just after the sender.
PairPaths::Relays PairPaths::sample_relays(TorId src, TorId dst, bool drained_tors) {
  constexpr std::int64_t kWorkPerRelay = 1;
  const std::size_t step = (fabric_.tors + kRelaysSampled - 1) / kRelaysSampled;
  Relays found;
  std::int64_t all = 0;
  std::int64_t usable = 0;
  for (std::size_t offset = 1; offset < fabric_.tors; offset += offset < 2 ? 1 : step) {
    work_ += kWorkPerRelay;
    const TorId relay((src.value + offset) % fabric_.tors);
    const std::int64_t first = slots(src, relay);
    const std::int64_t second = drained_tors ? slots(relay, dst) : onward_slots(relay, dst);
    const std::int64_t onward = relay == dst ? first : second;
    all += has_drained_ports() ? slots(src, relay, true) : first;
    if (onward == 0) continue;
    usable += first;
    found.skew_percent = std::max(found.skew_percent, 100 * first / onward);
  }
  found.usable_percent = all == 0 ? 0 : 100 * usable / all;
  return found;
}

const PairPaths::Routes& PairPaths::static_routes(TorId src, TorId dst) {
  constexpr std::size_t kMostKnown = 4096;
  constexpr std::int64_t kWorkPerRoute = 25;
  if (const auto known = known_routes_.find({src, dst}); known != known_routes_.end()) return known->second;
  if (known_routes_.size() == kMostKnown) known_routes_.clear();
  Routes& routes = known_routes_[{src, dst}];
  for (const SpineId first : topology_.static_spines()) {
    const StaticRoute route = router_.route_via(src, first, dst);
    work_ += kWorkPerRoute;
    routes.count += route.empty() ? 0 : 1;
    for (TorId at = src; const SpineId spine : route) {
      routes.links.push_back(static_cast<Link>((at.value * fabric_.statics.spines) + spine.value));
      at = topology_.static_dst(spine, at);
    }
  }
  std::ranges::sort(routes.links);
  return routes;
}

Rate PairPaths::static_rate(TorId src, TorId dst) {
  const Routes& routes = static_routes(src, dst);
  std::int64_t most = 1;
  for (const Link link : routes.links)
    most = std::max(most, std::ssize(std::ranges::equal_range(routes.links, link)));
  return fabric_.link * routes.count / most;
}

// The routes' length is sampled, as a fabric with few static spines is far from an ideal expander.
Rate PairPaths::on_each_static_link(Rate spread) {
  constexpr std::size_t kSamples = 32;
  constexpr std::size_t kStride = 7919;
  const std::size_t tors = fabric_.tors;
  if (spread == Rate() || usual_ports_.statics == 0) return {};
  if (!mean_hops_percent_) {
    std::int64_t hops = 0;
    std::int64_t count = 0;
    for (std::size_t sample = 0; sample < kSamples; ++sample) {
      const std::size_t src = sample * kStride % tors;
      const Routes& routes =
          static_routes(TorId(src), TorId((src + 1 + (sample * (tors - 1) / kSamples)) % tors));
      hops += std::ssize(routes.links);
      count += routes.count;
    }
    mean_hops_percent_ = 100 * hops / std::max<std::int64_t>(count, 1);
  }
  // A link needs a ToR in service at each end.
  const auto all = static_cast<std::int64_t>(tors);
  const std::int64_t left = all - std::ssize(drained_tors());
  const std::int64_t links = left * left * usual_ports_.statics / all;
  return spread * *mean_hops_percent_ / 100 / std::max<std::int64_t>(links, 1);
}

}  // namespace heliostat::planning
