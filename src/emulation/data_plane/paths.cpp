#include "emulation/data_plane/paths.h"

#include <algorithm>
#include <bitset>
#include <numeric>

#include "emulation/data_plane/rotor_wait.h"

namespace heliostat {
namespace {

constexpr std::int64_t kSamples = 100;  // Of destinations, to judge static routes by.

// Where slots do not divide evenly among the peers, a spare one serves a pair only if the relay has one
// onward too.
Rate through_relays(Rate rotors, const RotorReach& reach) {
  if (reach.slots == 0) return {};
  const std::int64_t spare = reach.slots % reach.peers;
  return rotors * (reach.slots - spare + spare * spare / reach.peers) / reach.slots;
}

// Steps of this length visit each of so many places once, and spread evenly from the first.
std::size_t golden_stride(std::size_t places) {
  std::size_t stride = places * 618 / 1000;
  while (std::gcd(stride, places) > 1) ++stride;
  return stride;
}

RotorReach reach_of(auto&& slots_to_each) {
  RotorReach reach;
  for (const std::int64_t slots : slots_to_each) {
    if (slots == 0) continue;
    if (reach.peers++ == 0 || slots < reach.fewest_slots) {
      reach.fewest_slots = slots;
      reach.poorest = 0;
    }
    reach.poorest += slots == reach.fewest_slots ? 1 : 0;
    reach.slots += slots;
  }
  return reach;
}

RotorReach reach_among(const InstalledTors& installed, TorId src, const std::vector<std::int64_t>& slots_on) {
  return reach_of(installed.ids() | std::views::transform([&](TorId dst) {
                    return slots_on[dst.value + (dst < src ? slots_on.size() : 0) - src.value];
                  }));
}

}  // namespace

Paths::Paths(const Site& site, HostId host)
    : site_(site),
      first_(site.layout.first_tor(host)),
      barred_(site.fabric.switch_count()),
      installed_(site.fabric.tors),
      router_(site.topology),
      uplinks_(site.layout.tors_of(host).size()),
      turn_(first_.value * 0x85ebca6bU) {
  if (!relay_waits_differ(site)) common_relay_wait_ = wait_at_relay(site, first_, kAllTors);
  sample_static_routes();
  survey_uplinks();
}

void Paths::set_outages(const Outages& outages) {
  const bool same_spines = outages.spines == outages_.spines && outages.drains == outages_.drains &&
                           outages.links == outages_.links;
  if (outages.drains != outages_.drains && !site_.fabric.absent.empty())
    installed_ = InstalledTors(site_.fabric, outages.drains);
  outages_ = outages;
  router_.set_outages(outages);
  fans_.clear();
  if (same_spines) return;
  mark_barred_ports();
  survey_uplinks();
}

void Paths::mark_barred_ports() {
  const auto bar = [&](SpineId spine, TorId first, TorId end) {
    std::vector<bool>& ports = barred_[spine];
    ports.resize(site_.fabric.tors);
    std::fill(ports.begin() + first.value, ports.begin() + end.value, true);
  };
  for (const SpineId spine : barred_.ids()) {
    barred_[spine].clear();
    for (const BrokenLinks::Run& run : outages_.links.on(spine)) bar(spine, run.first, run.end);
  }
  for (const Drain& part : outages_.drains.parts) {
    if (part.spine && part.tor) bar(*part.spine, *part.tor, part.tor->next());
  }
}

Paths::Downlinks Paths::downlinks(TorId tor) const {
  const auto rotor_works = [&](SpineId spine) { return works(spine, tor, tor); };
  const auto static_works = [&](SpineId spine) {
    const TorId src = site_.topology.static_src(spine, tor);
    return src != kNoTor && works(spine, src, tor);
  };
  return {site_.fabric.rotor_link() * std::ranges::count_if(working_[SpineKind::kRotor], rotor_works),
          site_.fabric.link * std::ranges::count_if(working_[SpineKind::kStatic], static_works),
          packet_switch(tor) ? site_.fabric.packet_speed(tor) : Rate()};
}

Paths::Downlinks Paths::downlinks_from(TorId src, TorId tor) const {
  const auto joins = [&](SpineId spine) {
    return site_.topology.static_src(spine, tor) == src && works(spine, src, tor);
  };
  const auto slots = static_cast<std::int64_t>(site_.topology.rotor_slots());
  return {site_.fabric.rotor_link() * rotor_slots(src, tor) / slots,
          site_.fabric.link * std::ranges::count_if(working_[SpineKind::kStatic], joins)};
}

Paths::Downlinks Paths::downlinks_without_transit(TorId tor) const {
  const auto has_tor = [](const Drain& part) { return part.tor.has_value(); };
  if (std::ranges::count(outages_.tors, true) == 0 && outages_.links.empty() &&
      std::ranges::none_of(outages_.drains.parts, has_tor))
    return {};
  const auto relays = [&](TorId src) { return !outages_.down(src) && !outages_.drains.has({.tor = src}); };
  std::int64_t slots = 0;
  for (const TorId src : id_range<TorId>(0, site_.fabric.tors))
    slots += relays(src) ? rotor_slots(src, tor) : 0;
  const auto statics = std::ranges::count_if(working_[SpineKind::kStatic], [&](SpineId spine) {
    const TorId src = site_.topology.static_src(spine, tor);
    return src != kNoTor && works(spine, src, tor) && !relays(src);
  });
  const auto cycle = static_cast<std::int64_t>(site_.topology.rotor_slots());
  return {downlinks(tor).rotors - (site_.fabric.rotor_link() * slots / cycle), site_.fabric.link * statics};
}

std::int64_t Paths::rotor_slots(TorId src, TorId dst) const {
  return std::ranges::count_if(site_.topology.rotor_links(src, dst),
                               [&](const Topology::RotorLink& link) { return works(link.spine, src, dst); });
}

std::optional<SpineId> Paths::rotor_spine(TorId src, TorId dst) {
  const Topology::RotorLinks links = site_.topology.rotor_links(src, dst);
  const std::size_t start = links.size() > 1 ? draw(links.size()) : 0;
  for (std::size_t tried = start; tried < start + links.size(); ++tried) {
    const SpineId spine = links[tried < links.size() ? tried : tried - links.size()].spine;
    if (works(spine, src, dst)) return spine;
  }
  return std::nullopt;
}

std::optional<Paths::Detour> Paths::rotor_detour(TorId src, TorId dst) {
  const std::vector<SpineId>& spines = working_[SpineKind::kRotor];
  const std::size_t slots = site_.topology.rotor_slots();
  const std::size_t choices = spines.size() * slots;
  // A few draws, and then every choice. Slots that follow each other mostly lead to the same host, and on by
  // the same spine, so those are tried far apart.
  constexpr std::size_t kDraws = 4;
  std::size_t choice = 0;
  for (std::size_t tried = 0; choices > 0 && tried < kDraws + choices; ++tried) {
    if (tried == kDraws && !(on_some_rotor(src) && on_some_rotor(dst))) break;
    choice = tried < kDraws ? draw(choices) : (choice + detour_stride_) % choices;
    ++relays_tried_;
    const SpineId first = spines[choice / slots];
    const TorId relay = site_.topology.rotor_dst(first, choice % slots, src);
    if (relay == kNoTor || relay == dst || outages_.down(relay)) continue;
    if (outages_.drains.has({.tor = relay}) || !works(first, src, relay)) continue;
    if (const auto second = rotor_spine(relay, dst)) return Detour{first, relay, *second};
  }
  return std::nullopt;
}

StaticRoute Paths::sprayed_route(TorId src, TorId dst) {
  const std::optional<SpineId> first = any_spine(SpineKind::kStatic);
  if (!first) return {};
  StaticRoute route = router_.route_via(src, *first, dst);
  if (route.empty()) return router_.route(src, dst);
  return route;
}

std::optional<SpineId> Paths::any_spine(SpineKind kind) {
  const std::vector<SpineId>& spines = working_[kind];
  if (spines.empty()) return std::nullopt;
  return spines[draw(spines.size())];
}

std::optional<SpineId> Paths::reaching(SpineKind kind, TorId dst, std::optional<SpineId> other_than) const {
  const std::vector<SpineId>& spines = working_[kind];
  for (std::size_t tried = 0; tried < spines.size(); ++tried) {
    const SpineId spine = spines[(dst.value + tried) % spines.size()];
    if (spine != other_than && !outages_.links.has(spine, dst)) return spine;
  }
  return std::nullopt;
}

std::optional<SpineId> Paths::spine_that_reaches(TorId dst, std::optional<SpineId> other_than) const {
  for (const SpineKind kind : kAlwaysOn) {
    if (const std::optional<SpineId> spine = reaching(kind, dst, other_than)) return spine;
  }
  return reaching(SpineKind::kDemandAware, dst, other_than);
}

bool Paths::attached(TorId tor) const {
  return !outages_.down(tor) &&
         std::ranges::any_of(kAlwaysOn, [&](SpineKind kind) { return reaching(kind, tor).has_value(); });
}

std::optional<SpineId> Paths::spread_spine(SpineKind kind) {
  if (whole_[kind].empty()) return std::nullopt;
  return whole_[kind][draw(whole_[kind].size())];
}

TorId Paths::any_tor_but(TorId tor) {
  const std::vector<TorId>& tors = installed_.ids();
  const std::uint32_t drawn = draw(static_cast<std::size_t>(installed_.others(tor)));
  return tors[tors[drawn] >= tor && installed_.has(tor) ? drawn + 1 : drawn];
}

TorId Paths::any_rotor_peer(TorId tor) {
  constexpr int kMostDraws = 64;
  TorId peer = any_tor_but(tor);
  for (int draws = 1; draws < kMostDraws && rotor_slots(tor, peer) == 0; ++draws) peer = any_tor_but(tor);
  return peer;
}

std::vector<std::int64_t> Paths::survey_rotors(TorId tor, bool with_barred) const {
  const std::size_t tors = site_.fabric.tors;
  std::vector<std::int64_t> slots_to(tors);
  for (const SpineId spine : working_[SpineKind::kRotor]) {
    for (std::size_t slot = 0; slot < site_.topology.rotor_slots(); ++slot) {
      const TorId dst = site_.topology.rotor_dst(spine, slot, tor);
      if (dst != kNoTor && (with_barred || works(spine, tor, dst)))
        ++slots_to[(dst.value + tors - tor.value) % tors];
    }
  }
  return slots_to;
}

std::vector<std::int64_t> Paths::slots_unlike(const std::vector<std::int64_t>& usual, TorId tor,
                                              std::span<const TorId> with_outages) const {
  if (!site_.topology.rotors_generated() || has_own_outage(tor)) return survey_rotors(tor, false);
  std::vector<std::int64_t> own;
  for (const TorId peer : with_outages) {
    const std::size_t offset = (peer.value + usual.size() - tor.value) % usual.size();
    const std::int64_t slots = rotor_slots(tor, peer);
    if (slots == usual[offset]) continue;
    if (own.empty()) own = usual;
    own[offset] = slots;
  }
  return own;
}

Duration Paths::relay_wait(TorId src, TorId dst) {
  return common_relay_wait_ ? *common_relay_wait_
                            : relay_waits_.get(src, dst, [&] { return wait_at_relay(site_, src, dst); });
}

Paths::StaticFan Paths::find_static_fan(TorId src, TorId dst) {
  StaticFan fan;
  std::bitset<kMaxStaticSpines> last_hops;
  for (const SpineId spine : site_.topology.static_spines()) {
    const StaticRoute route = router_.route_via(src, spine, dst);
    if (route.empty()) continue;
    ++fan.routes;
    fan.hops += std::ssize(route);
    last_hops.set(route.back().value);
  }
  fan.downlinks = static_cast<std::int64_t>(last_hops.count());
  return fan;
}

void Paths::sample_static_routes() {
  StaticFan all;
  for (std::int64_t sample = 0; sample < kSamples; ++sample) {
    const StaticFan fan = static_fan(first_, any_tor_but(first_));
    all.routes += fan.routes;
    all.downlinks += fan.downlinks;
    all.hops += fan.hops;
  }
  if (all.routes == 0) return;
  pair_share_percent_ = all.downlinks * 100 / all.routes;
  static_hops_ = all.hops * 1000 / all.routes;
}

bool Paths::on_some_rotor(TorId tor) const {
  return std::ranges::any_of(working_[SpineKind::kRotor],
                             [&](SpineId spine) { return !is_barred(spine, tor); });
}

bool Paths::has_own_outage(TorId tor) const {
  return std::ranges::any_of(working_[SpineKind::kRotor],
                             [&](SpineId spine) { return is_barred(spine, tor); });
}

// A host that has lost its link to a switch cannot report there. So all hosts take the first of the switches
// that reach the most ToRs, or there would be two models, each with a part of the load.
void Paths::choose_model_spine() {
  model_spine_.reset();
  std::size_t fewest = std::numeric_limits<std::size_t>::max();
  for (const SpineKind kind : kAlwaysOn) {
    for (const SpineId spine : working_[kind]) {
      std::size_t cut_off = 0;
      for (const BrokenLinks::Run& run : outages_.links.on(spine)) cut_off += run.end.value - run.first.value;
      if (cut_off >= fewest) continue;
      fewest = cut_off;
      model_spine_ = spine;
    }
  }
  if (!model_spine_ || fewest == 0) return;
  // A demand-aware switch is the last choice, since its agent would share a process with the model.
  const std::vector<SpineId>& others = working_[SpineKind::kDemandAware];
  const auto whole =
      std::ranges::find_if(others, [&](SpineId spine) { return outages_.links.on(spine).empty(); });
  if (whole != others.end()) model_spine_ = *whole;
}

void Paths::survey_uplinks() {
  const Fabric& fabric = site_.fabric;
  working_ = {};
  for (const SpineId spine : site_.switches()) {
    if (!outages_.down(spine)) working_[fabric.kind_of(spine)].push_back(spine);
  }
  choose_model_spine();
  detour_stride_ = golden_stride(working_[SpineKind::kRotor].size() * site_.topology.rotor_slots());
  whole_ = working_;
  for (std::vector<SpineId>& spines : whole_.items) {
    std::erase_if(spines, [&](SpineId spine) {
      return outages_.drains.has_any_port(spine) || !outages_.links.on(spine).empty();
    });
  }
  const Duration cycle = fabric.rotors.slot * static_cast<std::int64_t>(site_.topology.rotor_slots());
  // Bytes wait half a cycle for their slot, so the buffer limits the rate too.
  const Rate buffer_allows = fabric.buffer / (cycle / 2);
  TorId tor = first_;
  // Generated rotors give all ToRs the same. A port that is out takes a slot only from those that it serves.
  const std::vector<std::int64_t> usual_slots = survey_rotors(tor, true);
  const RotorReach usual = reach_of(usual_slots);
  std::vector<TorId> with_outages;
  if (whole_[SpineKind::kRotor] != working_[SpineKind::kRotor]) {
    std::ranges::copy_if(id_range<TorId>(0, fabric.tors), std::back_inserter(with_outages),
                         [&](TorId peer) { return has_own_outage(peer); });
  }
  for (Uplinks& uplinks : uplinks_) {
    const std::vector<std::int64_t> own_slots = slots_unlike(usual_slots, tor, with_outages);
    const bool unusual = !own_slots.empty();
    uplinks.reach = unusual ? reach_of(own_slots) : usual;
    uplinks.spread_reach =
        installed_.all() ? uplinks.reach : reach_among(installed_, tor, unusual ? own_slots : usual_slots);
    uplinks.spread_over = installed_.others(tor);
    uplinks.rotor = std::min(buffer_allows, fabric.rotor_link() * uplinks.reach.slots /
                                                static_cast<std::int64_t>(site_.topology.rotor_slots()));
    uplinks.statics = fabric.link * std::ranges::count_if(working_[SpineKind::kStatic], [&](SpineId spine) {
                        const TorId next = site_.topology.static_dst(spine, tor);
                        return next != kNoTor && works(spine, tor, next);
                      });
    uplinks.pair_relayed = through_relays(uplinks.rotor, uplinks.reach);
    uplinks.pair_statics = uplinks.statics * pair_share_percent_ / 100;
    uplinks.packet = packet_switch(tor) ? fabric.packet_speed(tor) : Rate();
    if (is_dead(tor)) uplinks = {};
    uplinks.dead = is_dead(tor);
    tor = tor.next();
  }
}

// Steps by the golden ratio, which covers any number of choices evenly.
std::uint32_t Paths::draw(std::size_t choices) {
  turn_ += 0x9e3779b9U;
  return static_cast<std::uint32_t>((std::uint64_t{turn_} * choices) >> 32);
}

}  // namespace heliostat
