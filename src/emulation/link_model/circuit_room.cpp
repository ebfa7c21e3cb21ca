#include "emulation/link_model/circuit_room.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "emulation/link_model/sharing.h"

namespace heliostat {
namespace {

constexpr float kUnlimitedRoom = 1e30F;
constexpr int kMostShareOuts = 5;
constexpr std::size_t kMostWays = 1 << 18;  // In one call, unless that leaves an ask fewer than the least.
constexpr std::size_t kLeastWaysOfAsk = 4;
constexpr float kWaysForLink = 4;  // For each link's worth of rate.
constexpr float kMostSamples = 64;
constexpr std::size_t kWorkForWay = 24;

}  // namespace

CircuitRoom::CircuitRoom(const Fabric& fabric)
    : tors_(fabric.tors),
      link_(in_mbps(fabric.link)),
      least_(link_ / 128),
      may_relay_(tors_, true),
      from_(tors_),
      into_(tors_),
      first_hop_(tors_) {}

void CircuitRoom::clear() {
  room_.assign(rotors_out(TorId(tors_)), 0);
  room_.front() = kUnlimitedRoom;
  links_.clear();
  ways_.clear();
  std::ranges::fill(from_, Side());
  std::ranges::fill(into_, Side());
  any_turn_ = 0;
}

void CircuitRoom::add(TorId src, TorId dst, float spare) {
  if (spare < least_) return;
  if (from_[src].count++ == 0) from_[src].first = static_cast<std::uint32_t>(links_.size());
  ++into_[dst].count;
  links_.push_back({dst, static_cast<std::uint32_t>(room_.size())});
  room_.push_back(spare);
}

bool CircuitRoom::index() {
  work_ += 4 * (tors_ + links_.size());
  if (links_.empty()) return false;
  auto end = static_cast<std::uint32_t>(links_.size());
  for (Side& side : into_) side.first = end += side.count;
  links_.resize(end);
  for (const TorId src : from_.ids()) {
    for (const Link& link : std::span(links_).subspan(from_[src].first, from_[src].count))
      links_[--into_[link.peer].first] = {src, link.place};
  }
  asked_.assign(room_.size(), 0);
  std::ranges::fill(first_hop_, std::pair(kNoTor, 0U));
  return true;
}

void CircuitRoom::set_rotor_room(TorId tor, float out, float in) {
  room_[rotors_out(tor)] = std::max(out, 0.0F);
  room_[rotors_in(tor)] = std::max(in, 0.0F);
}

float CircuitRoom::reach(TorId src) const {
  std::uint32_t ways = 0;
  for (const Link& link : std::span(links_).subspan(from_[src].first, from_[src].count))
    ways += may_relay_[link.peer] ? from_[link.peer].count : 0;
  // A product, since exp() may differ between machines.
  float missed = 1 - (1 / static_cast<float>(installed_.others(src)));
  float by_all = 1;
  for (; ways > 0; ways /= 2, missed *= missed) by_all *= ways % 2 == 1 ? missed : 1;
  return 1 - by_all;
}

void CircuitRoom::place(Kind kind, std::span<Ask> asks) {
  const std::size_t before = ways_.size();
  const std::size_t each = std::max(kMostWays / std::max<std::size_t>(asks.size(), 1), kLeastWaysOfAsk);
  bids_.clear();
  TorId marked = kNoTor;
  for (Ask& ask : asks) {
    const float wanted = ask.allowance != nullptr ? std::min(ask.wanted, *ask.allowance) : ask.wanted;
    if (wanted <= 0) continue;
    const auto enough = static_cast<std::size_t>(std::ceil(wanted / link_ * kWaysForLink));
    if (kind == Kind::kWithRotors) {
      list_with_rotors(ask, std::min(each, enough + 1));
    } else if (ask.dst == kAllTors) {
      list_two_circuits_to_all(ask);
    } else {
      if (std::exchange(marked, ask.src) != ask.src) {
        for (const Link& link : std::span(links_).subspan(from_[marked].first, from_[marked].count))
          first_hop_[link.peer] = {marked, link.place};
      }
      list_two_circuits(ask, std::min(each, kLeastWaysOfAsk * (enough + 1)));
    }
  }
  for (int round = 0; round < kMostShareOuts && share_out(std::span(ways_).subspan(before));) ++round;
  const auto unused = std::ranges::remove(ways_ | std::views::drop(before), 0.0F, &Way::rate);
  ways_.erase(unused.begin(), unused.end());
}

const CircuitRoom::Link* CircuitRoom::next_link(Side& side, auto&& suits) {
  for (std::uint32_t tried = 0; tried < side.count; ++tried, ++work_) {
    const Link& link = links_[side.first + side.turn];
    if (++side.turn == side.count) side.turn = 0;
    if (room_[link.place] >= least_ && suits(link.peer)) return &link;
  }
  return nullptr;
}

void CircuitRoom::list_two_circuits(Ask& ask, std::size_t most) {
  const auto joined = [&](TorId relay) {
    return first_hop_[relay].first == ask.src && may_relay_[relay] &&
           room_[first_hop_[relay].second] >= least_;
  };
  const Link* const start = next_link(into_[ask.dst], joined);
  for (const Link* last = start; last != nullptr && most-- > 0;) {
    list(ask, {ask.dst, last->peer, last->peer, ask.dst}, {first_hop_[last->peer].second, last->place});
    if (last = next_link(into_[ask.dst], joined); last == start) break;
  }
}

// Spread traffic takes all of a relay's circuits. A few stand for them, and its sources get those in turn.
void CircuitRoom::list_two_circuits_to_all(Ask& ask) {
  for (const Link& first : std::span(links_).subspan(from_[ask.src].first, from_[ask.src].count)) {
    if (!may_relay_[first.peer] || room_[first.place] < least_) continue;
    const auto enough = 2 + static_cast<std::uint32_t>(room_[first.place] / link_);
    for (std::uint32_t count = std::min(enough, from_[first.peer].count); count > 0; --count) {
      const Link* last = next_link(from_[first.peer], [&](TorId dst) { return dst != ask.src; });
      if (last == nullptr) break;
      list(ask, {kAllTors, first.peer, first.peer, last->peer}, {first.place, last->place});
    }
  }
}

// A pair's own circuit has room while its spread traffic is short, but has no relay at its other end.
bool CircuitRoom::may_relay(const Ask& ask, TorId tor) const {
  return may_relay_[tor] && tor != ask.src && tor != ask.dst;
}

bool CircuitRoom::has_room(const Ask& ask, const Side& side) const {
  return std::ranges::any_of(std::span(links_).subspan(side.first, side.count), [&](const Link& link) {
    return room_[link.place] >= least_ && may_relay(ask, link.peer);
  });
}

// An end takes a circuit, if it has one, only where its own rotors have little room. If both have enough, the
// pair is short of relays between them, and another ToR's are as good as any.
void CircuitRoom::list_with_rotors(Ask& ask, std::size_t most) {
  const float ample = std::min(ask.wanted, link_);
  const bool last_hop =
      ask.dst != kAllTors &&
      (ask.for_receiver || (room_[rotors_in(ask.dst)] < ample && has_room(ask, into_[ask.dst])));
  const bool first_hop =
      !last_hop || (!ask.for_receiver && room_[rotors_out(ask.src)] < ample && has_room(ask, from_[ask.src]));
  const auto relays = [&](TorId relay, std::uint32_t rotors) {
    return may_relay(ask, relay) && room_[rotors] >= least_;
  };
  const Link from_source{ask.src};
  const Link to_receiver{ask.dst};
  const std::size_t circuits = (first_hop ? from_[ask.src].count : 0) + (last_hop ? into_[ask.dst].count : 0);
  for (most = std::min(most, circuits); most > 0; --most) {
    const Link* first = &from_source;
    const Link* last = &to_receiver;
    if (first_hop) first = next_link(from_[ask.src], [&](TorId tor) { return relays(tor, rotors_out(tor)); });
    if (first == nullptr) return;
    if (last_hop) {
      last = next_link(into_[ask.dst],
                       [&](TorId tor) { return tor != first->peer && relays(tor, rotors_in(tor)); });
    }
    if (last == nullptr) return;
    const std::uint32_t out = ask.for_receiver ? 0 : rotors_out(first->peer);
    if (ask.dst != kAllTors) {
      list(ask, {ask.dst, first->peer, last->peer, ask.dst},
           {first->place, last->place, out, rotors_in(last->peer)});
    } else {
      const TorId any = installed_.other(ask.src, any_turn_++ * 7919);
      list(ask, {kAllTors, first->peer, any, any}, {first->place, 0, out});
    }
  }
}

void CircuitRoom::list(Ask& ask, CircuitRoute route, std::array<std::uint32_t, 4> uses) {
  ways_.push_back({ask.src, route, ask.queue, uses});
  bids_.push_back({&ask});
}

// Each ask bids for its ways in proportion to their room. Where the bids are too much for an allowance or a
// link, all of them are cut alike, so that no source gains by its number.
bool CircuitRoom::share_out(std::span<Way> ways) {
  work_ += ways.size() * kWorkForWay;
  boost::unordered_flat_map<float*, float> claims;
  for (std::size_t first = 0, end = 0; first < ways.size(); first = end) {
    const Ask& ask = *bids_[first].ask;
    float room = 0;
    for (; end < ways.size() && bids_[end].ask == &ask; ++end) {
      const auto& uses = ways[end].uses;
      room += bids_[end].rate =
          std::min({room_[uses[0]], room_[uses[1]], room_[uses[2]], room_[uses[3]]}) / ask.cost;
    }
    const float wanted = std::min(ask.wanted, room);
    for (std::size_t index = first; room > 0 && index < end; ++index) bids_[index].rate *= wanted / room;
    if (ask.allowance != nullptr) claims[ask.allowance] += wanted;
  }
  const auto fitting = [](float room, float asked) { return asked > room ? room / asked : 1; };
  float all = 0;
  for (std::size_t index = 0; index < ways.size(); ++index) {
    auto& [ask, rate] = bids_[index];
    if (ask->allowance != nullptr) rate *= fitting(*ask->allowance, claims[ask->allowance]);
    all += rate;
    for (const std::uint32_t place : ways[index].uses) asked_[place] += rate * ask->cost;
  }
  bool any_cut = false;
  for (std::size_t index = 0; index < ways.size(); ++index) {
    float part = 1;
    for (const std::uint32_t place : ways[index].uses)
      part = std::min(part, fitting(room_[place], asked_[place]));
    any_cut |= part < 1 && bids_[index].rate > 0;
    bids_[index].rate *= part;
  }
  const auto lower = [](float& amount, float by) { amount = amount * (1 - 1e-5F) > by ? amount - by : 0; };
  for (std::size_t index = 0; index < ways.size(); ++index) {
    const auto [ask, rate] = bids_[index];
    ways[index].rate += rate;
    ask->got += rate;
    lower(ask->wanted, rate);
    if (ask->allowance != nullptr) lower(*ask->allowance, rate);
    for (const std::uint32_t place : ways[index].uses) {
      lower(room_[place], rate * ask->cost);
      asked_[place] = 0;
    }
  }
  return any_cut && all > 0;
}

void CircuitRoom::sample(std::span<const Way> ways, std::vector<CircuitRoute>& routes) {
  const auto owe = [&](const Way& way, float rate) {
    asked_[way.uses[0]] += rate;
    asked_[way.uses[1]] += rate;
    asked_.front() = 0;
  };
  const auto owed = [&](const Way& way) { return asked_[way.uses[0]] + asked_[way.uses[1]]; };
  float all = 0;
  for (const Way& way : ways) {
    owe(way, way.rate);
    all += way.rate;
  }
  const float count = std::clamp(std::ceil(all / link_ * kWaysForLink), 1.0F, kMostSamples);
  for (int taken = 0; taken < static_cast<int>(count); ++taken, work_ += ways.size()) {
    const Way& way = *std::ranges::max_element(ways, {}, owed);
    owe(way, -all / count);
    routes.push_back(way.route);
  }
}

}  // namespace heliostat
