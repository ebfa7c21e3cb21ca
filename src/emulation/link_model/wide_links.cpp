#include "emulation/link_model/wide_links.h"

#include <algorithm>

#include "base/search.h"

namespace heliostat {
namespace {

// Relays whose loads differ by less than one such part of the mean are taken together.
constexpr float kLoadSteps = 32;
constexpr std::size_t kLoadBins = 80;
constexpr std::size_t kWorkForEdge = 24;
constexpr std::size_t kMostBursting = 8;  // The bursts of lighter sources are too small to matter.

}  // namespace

WideLinks::WideLinks(const Topology& topology, bool uneven)
    : topology_(topology), tors_(topology.tors()), sources_(uneven ? tors_ : 0) {
  set_outages({});
}

void WideLinks::set_outages(const Outages& outages) {
  if (sources_.empty()) return;
  const auto slots = [&](std::size_t from, std::size_t to) {
    return std::ranges::count_if(topology_.rotor_links(TorId(from % tors_), TorId(to % tors_)),
                                 [&](const Topology::RotorLink& link) { return !outages.down(link.spine); });
  };
  const auto find_wide = [&](auto&& slots_at) {
    const auto offsets = std::views::iota(std::size_t{1}, tors_);
    const auto fewest = std::ranges::min(offsets | std::views::transform(slots_at));
    std::vector<Run> runs;
    for (const std::size_t offset : offsets) {
      if (slots_at(offset) <= std::max<std::ptrdiff_t>(fewest, 1)) continue;
      if (runs.empty() || runs.back().first + runs.back().count < offset) runs.push_back({offset});
      ++runs.back().count;
    }
    return runs;
  };
  wide_from_.clear();
  wide_to_.clear();
  for (std::size_t tor = 0; tor <= row(TorId(tors_ - 1)); ++tor) {
    wide_from_.push_back(find_wide([&](std::size_t offset) { return slots(tor, tor + offset); }));
    wide_to_.push_back(find_wide([&](std::size_t offset) { return slots(tor + offset, tor); }));
  }
}

void WideLinks::set_offer(TorId src, TorId dst, float rate) {
  if (sources_.empty()) return;
  std::vector<Source>& sources = sources_[dst];
  auto source = first_from(sources, src, &Source::src);
  if (source == sources.end() || source->src != src) source = sources.insert(source, {src});
  source->offered = rate;
  if (rate == 0) sources.erase(source);
}

void WideLinks::limit(TorId src, TorId dst, float rate) {
  if (sources_.empty()) return;
  const auto source = first_from(sources_[dst], src, &Source::src);
  if (source != sources_[dst].end() && source->src == src) *source = {src, source->offered, rate, solution_};
}

std::size_t WideLinks::find_loads(TorId dst, float all, const LinkClasses& classes,
                                  LinkClasses::Inflow& inflow) {
  for (auto& links : inflow.links) links.assign(1, {1, all});
  if (sources_.empty() || !classes.uneven() || sources_[dst].empty() || all <= 0) return 0;
  list_edges(dst, classes);
  float even = all;
  for (const Spraying& source : spraying_) even -= source.sent;
  even = std::max(even, 0.0F);
  guess_direct_rates(even, all);
  // What a source sends straight depends on the others' transit through it, so the first sweep finds that.
  sweep(even, classes, [](float /*relays*/, bool /*wide*/, float /*load*/) {});
  std::array<std::array<LinkClasses::Links, kLoadBins>, 2> bins{};
  std::array<float, 2> counts{};
  const auto [bursts, pauses] = find_ripples(dst, classes);
  const std::array kinds{bursts.kinds(), pauses.kinds()};
  sweep(even, classes, [&](float relays, bool wide, float steady) {
    counts[wide] += relays;
    for (const LinkClasses::Links burst : kinds[0]) {
      for (const LinkClasses::Links pause : kinds[1]) {
        const float load = steady + burst.load - pause.load;
        const float step = std::clamp(load / all * kLoadSteps, 0.0F, kLoadBins - 1.0F);
        LinkClasses::Links& bin = bins[wide][static_cast<std::size_t>(step)];
        bin.share += relays * burst.share * pause.share;
        bin.load += relays * burst.share * pause.share * load;
      }
    }
  });
  for (const bool wide : {false, true}) {
    inflow.links[wide].clear();
    for (const LinkClasses::Links& bin : bins[wide]) {
      if (bin.share > 0) inflow.links[wide].push_back({bin.share / counts[wide], bin.load / bin.share});
    }
  }
  return (edges_.size() * kWorkForEdge) + kLoadBins;
}

// As if all links had the same transit. Each byte of it displaces at most one direct byte, so there is one
// answer. Thin pairs mostly fit their own links, and must not be taken to crowd each other off those.
void WideLinks::guess_direct_rates(float even, float all) {
  constexpr int kHalvings = 10;
  float low = 0;
  float high = all;
  for (int step = 0; step < kHalvings; ++step) {
    const float load = (low + high) / 2;
    float relayed = even;
    for (Spraying& source : spraying_) {
      source.direct = direct_beside(source, load);
      relayed += source.sent - source.direct;
    }
    (relayed > load ? low : high) = load;
  }
}

void WideLinks::Ripple::add(float share, float change) {
  share = std::clamp(share, 0.0F, 1.0F);
  mean += share * (1 - share) * change;
  squares += share * (1 - share) * change * change;
}

std::array<LinkClasses::Links, 2> WideLinks::Ripple::kinds() const {
  if (mean * mean <= 0) return {{{1, 0}, {0, 0}}};
  const float share = std::min(mean * mean / (squares + (mean * mean)), 0.5F);
  const float change = std::sqrt(squares / (share * (1 - share)));
  return {{{1 - share, -change * share}, {share, change * (1 - share)}}};
}

// A source keeps back what its own link will carry. So it pauses just after that link's slot, and the relays
// of the next slots get less. When another source's transit comes, that will take the link, and the source
// hands as much to the relays of that slot at once. Slots repeat, so these are the same relays in every
// cycle.
std::pair<WideLinks::Ripple, WideLinks::Ripple> WideLinks::find_ripples(TorId dst,
                                                                        const LinkClasses& classes) {
  const auto rotors = static_cast<float>(topology_.rotor_spines().size());
  const std::size_t slots = topology_.rotor_slots();
  const float in_a_slot = 1 / static_cast<float>(slots);  // The share of the relays, and of the time.
  heavy_.resize(std::min(spraying_.size(), kMostBursting));
  std::ranges::partial_sort_copy(spraying_, heavy_, std::greater(), &Spraying::sent, &Spraying::sent);
  Ripple bursts;
  Ripple pauses;
  for (const Spraying& source : heavy_) {
    if (source.sent <= source.direct) continue;
    const Topology::RotorLinks own = topology_.rotor_links(source.src, dst);
    const float kept = source.own_link / static_cast<float>(tors_ - 1);
    const auto pausing = [&](Topology::RotorLink transit) {
      return std::ranges::any_of(own, [&](Topology::RotorLink link) {
        const auto slots_since = static_cast<float>((transit.slot + slots - link.slot) % slots);
        return slots_since * in_a_slot * source.sent < kept / static_cast<float>(own.size());
      });
    };
    float left = std::min(kept, source.sent) - source.direct;
    float held_back = source.direct - (source.sent * static_cast<float>(own.size()) * in_a_slot / rotors);
    for (const Spraying& other : heavy_) {
      for (const Topology::RotorLink transit : topology_.rotor_links(other.src, source.src)) {
        const float handed = std::min(other.sent * in_a_slot / rotors, left);
        const float burst = std::min(handed / in_a_slot, classes.rotors() - source.sent);
        if (burst <= 0 || pausing(transit)) continue;
        bursts.add(handed / burst, burst);
        held_back += handed;
        left -= handed;
      }
    }
    pauses.add(held_back / source.sent, source.sent);
  }
  return {bursts, pauses};
}

bool WideLinks::add_edges(std::size_t origin, Run run, Edge edge) {
  const auto add = [&](std::size_t first, std::size_t end) {
    edges_.push_back({first, edge.kind, 1, edge.source});
    edges_.push_back({end, edge.kind, -1, edge.source});
  };
  const std::size_t first = (origin + run.first) % tors_;
  const std::size_t end = first + run.count;
  add(first, std::min(end, tors_));
  if (end > tors_) add(0, end - tors_);
  return first == 0 || end > tors_;
}

void WideLinks::list_edges(TorId dst, const LinkClasses& classes) {
  const auto [narrow, wide] = classes.first_hop_weights();
  const auto others = static_cast<float>(tors_ - 1);
  edges_.clear();
  spraying_.clear();
  for (const Run run : wide_to_[row(dst)]) add_edges(0, run, {.kind = Edge::Kind::kWideOnward});
  for (const Source& source : sources_[dst]) {
    const std::size_t origin = (source.src.value + tors_ - dst.value) % tors_;
    add_edges(origin, {0, 1}, {.kind = Edge::Kind::kSourceItself, .source = spraying_.size()});
    bool own_is_wide = false;
    float weights = narrow * others;
    for (const Run run : wide_from_[row(source.src)]) {
      own_is_wide |=
          add_edges(origin, run, {.kind = Edge::Kind::kWideFromSource, .source = spraying_.size()});
      weights += (wide - narrow) * static_cast<float>(run.count);
    }
    const float own = own_is_wide ? wide : narrow;
    const float sent = source.limited_in == solution_ ? source.limit : source.offered;
    spraying_.push_back(
        {source.src, sent, classes.capacity(own_is_wide), others / std::max(weights - own, kRounding)});
  }
  std::ranges::sort(
      edges_, {}, [](const Edge& edge) { return std::tuple(edge.place, edge.kind, edge.source, edge.sign); });
}

void WideLinks::sweep(float even, const LinkClasses& classes, auto&& visit) {
  const auto [narrow, wide] = classes.first_hop_weights();
  const auto relayed = [](const Spraying& source) { return (source.sent - source.direct) * source.scale; };
  before_ = spraying_;
  float load = even;
  for (const Spraying& source : before_) load += relayed(source) * narrow;
  float wide_onward = 0;
  std::size_t place = 1;
  Spraying* here = nullptr;
  const auto move_to = [&](std::size_t next) {
    if (next <= place) return;
    visit(static_cast<float>(next - std::exchange(place, next)), wide_onward > 0, load);
    if (here == nullptr) return;
    here->direct = direct_beside(*here, load);
    here = nullptr;
  };
  for (const Edge& edge : edges_) {
    move_to(edge.place);
    switch (edge.kind) {
      case Edge::Kind::kWideFromSource:
        load += edge.sign * relayed(before_[edge.source]) * (wide - narrow);
        break;
      case Edge::Kind::kSourceItself:
        load -= edge.sign * relayed(before_[edge.source]) * narrow;
        if (edge.sign > 0) here = &spraying_[edge.source];
        break;
      case Edge::Kind::kWideOnward:
        wide_onward += edge.sign;
    }
  }
  move_to(tors_);
}

}  // namespace heliostat
