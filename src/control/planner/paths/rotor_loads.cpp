#include "control/planner/paths/rotor_loads.h"

#include <algorithm>

namespace heliostat::planning {
namespace {

constexpr std::size_t kMostOwnSenders = 32;
constexpr std::size_t kMostOtherPairs = 32;
constexpr std::size_t kMostPairsTimesTors = 65'536;
constexpr std::int64_t kMostRotorRounds = 6;
// For the error of the rates that ToRs report.
constexpr std::int64_t kRateMarginPercent = 1;
constexpr std::int64_t kTracesInSlot = 1000;

}  // namespace

RotorLoads::RotorLoads(const PairPaths& paths, TorPair pair, std::vector<StaticLoads::Offer> offers,
                       Rate spread, Assumptions assumed)
    : paths_(paths),
      pair_(pair),
      assumed_(assumed),
      spread_(spread * paths.turns() / static_cast<std::int64_t>(paths.tors() - 1)),
      light_(paths.tors()),
      followed_(paths.tors(), nullptr),
      used_(paths.tors(), false) {
  choose(std::move(offers));
  const std::int64_t rounds = std::clamp<std::int64_t>(
      kMostRotorRounds * static_cast<std::int64_t>(kTorsJudgedInFull) / std::ssize(light_), 1,
      kMostRotorRounds);
  std::vector<Cycle> cycles;
  for (std::int64_t round = 0; round < rounds; ++round) {
    std::size_t sender = 0;
    for (auto from = queues_.begin(); from != queues_.end(); ++sender) {
      const auto to = std::find_if(from, queues_.end(),
                                   [&](const Queue& each) { return each.pair.src != from->pair.src; });
      if (round == 0) cycles.push_back(cycle_of(from->pair.src));
      follow({std::exchange(from, to), to}, cycles[sender]);
      if (rounds == 1) cycles.back() = {};  // A large fabric's would take much memory together.
    }
    if (!end_round(round)) break;
  }
}

std::int64_t RotorLoads::worst_skew(std::size_t tors) { return tors <= kTorsJudgedInFull ? 8 : 4; }

void RotorLoads::choose(std::vector<StaticLoads::Offer> offers) {
  std::vector<StaticLoads::Offer> followed;
  const auto take_heaviest = [&](std::span<StaticLoads::Offer> some, std::size_t most) {
    most = std::min(most, some.size());
    std::ranges::partial_sort(
        some, some.begin() + static_cast<std::ptrdiff_t>(most), std::greater(),
        [&](const auto& offer) { return std::tuple{offer.pair == pair_, offer.rate, offer.pair}; });
    std::ranges::copy(some.first(most), std::back_inserter(followed));
    for (const auto& [pair, rate] : some.subspan(most)) light_[pair.dst] += rate * paths_.turns();
  };
  const auto others =
      std::ranges::partition(offers, [&](const auto& offer) { return offer.pair.dst == pair_.dst; });
  const std::size_t more = assumed_.follows_more ? kMostPairsTimesTors / paths_.tors() : 0;
  take_heaviest({offers.begin(), others.begin()}, kMostOwnSenders);
  take_heaviest(others,
                std::min(kMostOtherPairs, kMostOtherPairs * kTorsJudgedInFull / paths_.tors()) + more);
  for (const auto& [pair, rate] : followed) {
    const auto [found, is_new] = receivers_.try_emplace(pair.dst);
    Receiver& receiver = found->second;
    queues_.push_back({.pair = pair, .rate = rate * (100 + kRateMarginPercent) / 100, .receiver = &receiver});
    ++receiver.senders;
    if (!is_new) continue;
    followed_[pair.dst] = &receiver;
    receiver.onward = IdVector<TorId, std::int64_t>(paths_.tors());
    receiver.transit = receiver.arriving = IdVector<TorId, Rate>(paths_.tors());
    for (const TorId relay : light_.ids())
      receiver.slots += receiver.onward[relay] = paths_.onward_slots(relay, pair.dst);
    slots_followed_ += std::ssize(light_);
  }
  std::ranges::sort(queues_, {}, &Queue::pair);
}

Rate RotorLoads::room_in_slot(TorId src, TorId peer) const {
  Rate taken;
  if (const Receiver* receiver = followed_[peer]) {
    taken = (load(*receiver, src) + spread_) / std::max<std::int64_t>(receiver->onward[src], 1);
  } else {
    taken = light_[peer] / std::ssize(light_);
    if (spread_ > Rate()) taken += spread_ / std::max<std::int64_t>(paths_.slots(src, peer), 1);
  }
  return std::max(paths_.rotor_link() - taken, Rate());
}

// By relay, the queues of spread traffic for which the sender has no slot, and that the relay leads on.
IdVector<TorId, std::int64_t> RotorLoads::unlinked_rivals(TorId src) {
  IdVector<TorId, std::int64_t> rivals(paths_.tors());
  for (const TorId dst : light_.ids()) {
    if (dst == src || paths_.slots(src, dst) > 0) continue;
    for (const TorId each : light_.ids()) rivals[each] += paths_.onward_slots(each, dst) > 0 ? 1 : 0;
    slots_followed_ += std::ssize(light_);
  }
  return rivals;
}

RotorLoads::Cycle RotorLoads::cycle_of(TorId src) {
  Cycle cycle;
  cycle.slots.reserve(paths_.tors());
  std::vector<TorId> peers;
  for (std::int64_t turn = 0; turn < paths_.turns(); ++turn) {
    paths_.rotor_peers(src, static_cast<std::size_t>(turn), peers);
    for (const TorId peer : peers) cycle.slots.push_back({.peer = peer, .free = room_in_slot(src, peer)});
    cycle.turn_ends.push_back(cycle.slots.size());
  }
  if (cycle.slots.empty() || !counts_rivals()) return cycle;
  const IdVector<TorId, std::int64_t> rivals = unlinked_rivals(src);
  for (Slot& slot : cycle.slots) slot.rivals = rivals[slot.peer];
  return cycle;
}

// Where it matters when each relay comes, this plays two cycles from empty queues, and counts the second.
// Elsewhere it shares a whole cycle's slots at once.
void RotorLoads::follow(std::span<Queue> of_sender, const Cycle& cycle) {
  const TorId src = of_sender.front().pair.src;
  const std::int64_t turns = paths_.turns();
  for (Queue& queue : of_sender) {
    const std::int64_t own = std::max<std::int64_t>(paths_.slots(src, queue.pair.dst), 1);
    queue.direct = std::min(queue.rate * turns / own, room_in_slot(src, queue.pair.dst));
    queue.backlog = Rate();
  }
  filled_.clear();
  for (const auto& [dst, receiver] : receivers_) {
    if (counts_rivals() && receiver.onward[src] > 0 && room_in_slot(src, dst) == Rate())
      filled_.push_back(&receiver);
  }
  const bool by_turn = paths_.has_few_relays();
  for (std::int64_t turn = by_turn ? 0 : turns; turn < 2 * turns; ++turn) {
    const auto place = static_cast<std::size_t>(turn < turns ? turn : turn - turns);
    const std::size_t first = place == 0 ? 0 : cycle.turn_ends[place - 1];
    const std::span slots = std::span(cycle.slots).subspan(first, cycle.turn_ends[place] - first);
    const std::size_t added = turn_.size();
    turn_.insert(turn_.end(), slots.begin(), slots.end());
    for (Slot& slot : std::span(turn_).subspan(added)) {
      const TorId peer = slot.peer;
      // Spread traffic whose own slots are full competes for relays too.
      for (const Receiver* receiver : filled_) slot.rivals += receiver->onward[peer] > 0 ? 1 : 0;
      if (followed_[peer] == nullptr) continue;
      slot.free = room_in_slot(src, peer);
      for (Queue& queue : of_sender) {
        if (queue.pair.dst != peer) continue;
        slot.free -= queue.direct;
        queue.backlog -= queue.direct;
      }
    }
    for (Queue& queue : of_sender) queue.backlog += queue.rate;
    slots_followed_ += std::ssize(slots) * std::ssize(of_sender);
    if (!by_turn && turn + 1 < 2 * turns) continue;
    share(of_sender, turn >= turns);
    turn_.clear();
    if (!assumed_.rest_leaves) continue;
    for (Queue& queue : of_sender) queue.backlog = std::min(queue.backlog, Rate());
  }
}

// Each slot serves in turn the queues that it can. One that needs less takes from its slots in proportion,
// and leaves the rest to the others.
void RotorLoads::share(std::span<Queue> of_sender, bool counts) {
  const auto uses = [](const Queue& queue, const Slot& slot) {
    return queue.backlog > Rate() && queue.receiver->onward[slot.peer] > 0;
  };
  for (bool again = true; std::exchange(again, false);) {
    for (Slot& slot : turn_) {
      const std::int64_t users =
          std::ranges::count_if(of_sender, [&](const Queue& each) { return uses(each, slot); });
      again = again || slot.rivals > 0;
      const std::int64_t sharers = users + std::exchange(slot.rivals, 0);
      slot.share = sharers > 1 ? slot.free / sharers : slot.free;
    }
    for (Queue& queue : of_sender) {
      Rate offered;
      for (const Slot& slot : turn_) offered += uses(queue, slot) ? slot.share : Rate();
      if (offered == Rate()) continue;
      const Rate sent = std::min(queue.backlog, offered);
      for (Slot& slot : turn_) {
        if (!uses(queue, slot)) continue;
        const Rate part = slot.share * sent.value / offered.value;
        slot.free -= part;
        if (!counts || part == Rate()) continue;
        queue.receiver->arriving[slot.peer] += part;
        if (queue.pair == pair_) used_[slot.peer] = true;
      }
      queue.backlog -= sent;
      again = again || (sent < offered && of_sender.size() > 1);
    }
  }
}

// Later rounds go half of the way, or two senders that relay for each other could take turns for ever. Spread
// traffic that finds its own link full or missing becomes transit too. Returns whether the loads still move.
bool RotorLoads::end_round(std::int64_t round) {
  bool moved = false;
  for (auto& [dst, receiver] : receivers_) {
    const std::int64_t slots = std::max<std::int64_t>(receiver.slots, 1);
    if (round == 0) receiver.even = light_[dst] / slots;
    Rate displaced;
    for (const TorId relay : light_.ids()) {
      const Rate arrived = std::exchange(receiver.arriving[relay], Rate());
      moved = moved ||
              std::abs((arrived - receiver.transit[relay]).value) > paths_.rotor_link().value / kTracesInSlot;
      receiver.transit[relay] = round < 2 ? arrived : (receiver.transit[relay] + arrived) / 2;
      const Rate room = paths_.rotor_link() * receiver.onward[relay] - load(receiver, relay);
      if (relay != dst) displaced += spread_ - std::clamp(room, Rate(), spread_);
    }
    receiver.even = (light_[dst] + displaced) / slots;
  }
  return moved;
}

Rate RotorLoads::load(const Receiver& receiver, TorId relay) const {
  return receiver.transit[relay] + receiver.even * receiver.onward[relay];
}

// A lone sender may fill its slots to the brim, as that leaves nothing to tip the relay.
bool RotorLoads::overfull(const Receiver& receiver, TorId relay) const {
  const std::int64_t percent = receiver.senders > 1 || receiver.even > Rate() ? assumed_.full_percent : 100;
  return load(receiver, relay) > paths_.rotor_link() * receiver.onward[relay] * percent / 100;
}

bool RotorLoads::any_overfull() const {
  return std::ranges::any_of(receivers_ | std::views::values, [&](const Receiver& receiver) {
    return std::ranges::any_of(light_.ids(), [&](TorId relay) { return overfull(receiver, relay); });
  });
}

bool RotorLoads::overfull_for_pair() const {
  return std::ranges::any_of(
      light_.ids(), [&](TorId relay) { return used_[relay] && overfull(receivers_.at(pair_.dst), relay); });
}

void RotorLoads::list_overfull(std::vector<TorPair>& pairs) const {
  for (const auto& [dst, receiver] : receivers_) {
    if (std::ranges::none_of(light_.ids(), [&](TorId relay) { return overfull(receiver, relay); })) continue;
    for (const Queue& queue : queues_) {
      if (queue.pair.dst == dst) pairs.push_back(queue.pair);
    }
  }
}

bool RotorLoads::is_worse_than(const RotorLoads& before) const {
  const Rate trace = paths_.rotor_link() / kTracesInSlot;
  for (const auto& [dst, receiver] : receivers_) {
    const auto earlier = before.receivers_.find(dst);
    if (earlier == before.receivers_.end()) continue;
    for (const TorId relay : light_.ids()) {
      if (overfull(receiver, relay) && load(receiver, relay) > load(earlier->second, relay) + trace)
        return true;
    }
  }
  return false;
}

}  // namespace heliostat::planning
