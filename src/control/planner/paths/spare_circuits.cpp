#include "control/planner/paths/spare_circuits.h"

namespace heliostat::planning {

void SpareCircuits::add(TorPair pair, Rate room) {
  if (room <= Rate()) return;
  links_.push_back({pair, room});
  for (const Side side : {sender(pair.src), receiver(pair.dst)}) {
    ++sides_[side].count;
    sides_[side].left += room;
  }
}

void SpareCircuits::index() {
  std::uint32_t end = 0;
  for (Links& side : sides_) side.first = end += side.count;
  by_side_.resize(end);
  for (Link& link : links_) {
    for (const Side side : {sender(link.pair.src), receiver(link.pair.dst)})
      by_side_[--sides_[side].first] = &link;
  }
  work_ += std::ssize(links_);
}

std::span<SpareCircuits::Link* const> SpareCircuits::links_at(Side side) {
  constexpr std::int64_t kLinksPerWork = 4;
  work_ += 1 + (sides_[side].count / kLinksPerWork);
  return std::span(by_side_).subspan(sides_[side].first, sides_[side].count);
}

Rate SpareCircuits::taken_from(TorPair pair) const {
  for (const Link& link :
       std::ranges::equal_range(links_, pair.src, {}, [](const Link& each) { return each.pair.src; })) {
    if (link.pair.dst == pair.dst) return link.first_room - room_of(link);
  }
  return {};
}

Rate SpareCircuits::take_two_hops(TorPair pair, Rate most) {
  most = std::min({most, left_at(sender(pair.src)), left_at(receiver(pair.dst))});
  if (most <= Rate()) return {};
  for (Link* link : links_at(sender(pair.src))) first_hops_[link->pair.dst] = link;
  for (Link* last : links_at(receiver(pair.dst))) {
    Link* const link = first_hops_[last->pair.src];
    if (link != nullptr && link->pair.src == pair.src) ways_.push_back({link, last});
  }
  return share_among_ways(most);
}

Rate SpareCircuits::take_two_hops_to_all(TorId src, Rate most) {
  if (most <= Rate()) return {};
  for (Link* link : links_at(sender(src)))
    ways_.push_back({.link = link, .beyond = &sides_[sender(link->pair.dst)].left});
  return share_among_ways(std::min(most, left_at(sender(src))));
}

// Circuits that are wired at random reach fewer than well chosen ones, and ToRs count on no more.
std::int64_t SpareCircuits::reach_percent(TorId src) {
  constexpr std::int64_t kWhole = 1 << 30;
  const std::int64_t others = std::ssize(first_hops_) - 1;
  const std::int64_t missed_by_one = kWhole - (kWhole / others);
  std::vector<bool> reached(first_hops_.size());
  std::int64_t tors = 0;
  std::int64_t missed_at_random = kWhole;
  for (const Link* link : links_at(sender(src))) {
    for (const Link* last : links_at(sender(link->pair.dst))) {
      if (last->pair.dst == src) continue;
      missed_at_random = missed_at_random * missed_by_one / kWhole;
      tors += reached[last->pair.dst.value] ? 0 : 1;
      reached[last->pair.dst.value] = true;
    }
  }
  return std::min(100 * tors / others, 100 * (kWhole - missed_at_random) / kWhole);
}

Rate SpareCircuits::take_one_hop(Side side, Rate most, IdVector<TorId, Rate>& beyond) {
  if (most <= Rate()) return {};
  for (Link* link : links_at(side))
    ways_.push_back({.link = link, .beyond = &beyond[sends(side) ? link->pair.dst : link->pair.src]});
  return share_among_ways(std::min(most, left_at(side)));
}

// In proportion to their room, as ToRs do.
Rate SpareCircuits::share_among_ways(Rate most) {
  Rate room;
  for (Way& way : ways_) {
    way.room = std::clamp(way.second != nullptr ? room_of(*way.second) : *way.beyond, Rate(),
                          std::max(room_of(*way.link), Rate()));
    room += way.room;
  }
  const Rate taken = std::clamp(most, Rate(), room);
  for (const Way& way : std::span(ways_).first(taken > Rate() ? ways_.size() : 0)) {
    const Rate part(mul_div(way.room.value, taken.value, room.value));
    if (way.beyond != nullptr) *way.beyond -= part;
    for (Link* link : {way.link, way.second}) {
      if (link == nullptr) continue;
      link->room -= part;
      for (const Side side : {sender(link->pair.src), receiver(link->pair.dst)}) sides_[side].left -= part;
    }
  }
  work_ += std::ssize(ways_);
  ways_.clear();
  return taken;
}

}  // namespace heliostat::planning
