#include "emulation/link_model/exact_rotors.h"

#include <algorithm>
#include <cmath>

namespace heliostat {
namespace {

constexpr float kTolerance = 0.004F;            // Of one slot a cycle.
constexpr std::size_t kMostSlotsFollowed = 32;  // On all of a ToR's rotors.

}  // namespace

ExactRotors::ExactRotors(const Fabric& fabric, const Topology& topology, RotorLinks links)
    : RotorSolver(fabric, links.size()),
      fabric_(fabric),
      topology_(topology),
      tors_(fabric.tors),
      statics_(static_uplinks(fabric)),
      rotors_(std::max(in_mbps(fabric.rotor_link() * std::ssize(topology.rotor_spines())), 1.0F)),
      links_(std::move(links)),
      capacity_(links_.size() + 1),
      room_(links_.size() + 1),
      lossy_(tors_),
      queued_for_(tors_),
      in_two_hops_(tors_),
      rise_from_(tors_),
      rise_to_(tors_) {
  for (auto* each : {&transit_, &arriving_, &elastic_, &phased_, &errors_, &loss_})
    each->resize(links_.size());
  set_outages({});
}

void ExactRotors::set_outages(const Outages& outages) {
  const float slot = in_mbps(fabric_.rotor_link()) / static_cast<float>(topology_.rotor_slots());
  std::ranges::fill(capacity_, 0.0F);
  for (const SpineId spine : topology_.rotor_spines()) {
    for (std::size_t turn = 0; turn < topology_.rotor_slots() && !outages.down(spine); ++turn) {
      for (const TorId src : lossy_.ids()) {
        const TorId dst = topology_.rotor_dst(spine, turn, src);
        if (dst != kNoTor && !outages.down(src) && !outages.down(dst) && !outages.bars(spine, src, dst))
          capacity_[links_.link(src, dst)] += slot;
      }
    }
  }
  const std::ptrdiff_t up = std::ssize(lossy_) - std::ranges::count(outages.tors, true);
  const std::ptrdiff_t joined = std::ssize(capacity_) - std::ranges::count(capacity_, 0.0F);
  linked_.resize(links_.size());
  for (std::size_t link = 0; link < linked_.size(); ++link) linked_[link] = capacity_[link] > 0 ? 1 : 0;
  drained_.clear();
  for (const Drain& part : outages.drains.parts) {
    if (part.spine) continue;
    drained_.push_back(*part.tor);
    for (const std::size_t uplink : links_.uplinks(*part.tor)) linked_[links_.link(uplink)] = 0;
  }
  all_linked_ = links_.all_pairs() && joined == up * (up - 1);
  const bool whole = all_linked_ && drained_.empty() && std::cmp_equal(up, tors_);
  by_slot_ = !whole && fabric_.rotors.spines * topology_.rotor_slots() <= kMostSlotsFollowed;
  outages_ = outages;
  installed_ = InstalledTors(fabric_, outages.drains);
  std::ranges::fill(in_two_hops_, -1.0F);
}

void ExactRotors::note_offer(TorId src, TorId dst, bool /*elastic*/, float from, float to) {
  if (to <= from) return;
  most_rise_ = std::max(most_rise_, rise_from_[src] += to - from);
  if (dst != kAllTors) most_rise_ = std::max(most_rise_, rise_to_[dst] += to - from);
}

std::size_t ExactRotors::solve(Demands& demands, Duration span, Detailed& detailed, Excesses& left) {
  work_ = 0;
  for (const TorId src : demands.ids()) {
    if (!demands[src].empty()) detailed.add(src);
  }
  std::fill(lossy_.begin(), lossy_.end(), false);
  std::ranges::fill(loss_, 0.0F);
  const float least_tolerance =
      kTolerance * in_mbps(fabric_.rotor_link()) / static_cast<float>(topology_.rotor_slots());
  FixedPoint search;
  // While every ToR has room to spare, so has each of its links, and a rough answer changes little.
  do {
    send_all(demands, left);
  } while (search.improve(transit_, arriving_, errors_,
                          std::max(least_tolerance, headroom_ / static_cast<float>(8 * tors_)), work_));
  if (find_losses(span)) {
    send_all(demands, left);
    headroom_ = 0;
  }
  if (search.settled()) transit_ = arriving_;
  sum_up();
  return work_;
}

void ExactRotors::sum_up() {
  const bool any_queued = std::ranges::count(queued_for_, true) > 0;
  for (const TorId tor : lossy_.ids()) {
    const RotorLinks::Range uplinks = links_.uplinks(tor);
    tor_transit_[tor] = sum_of(uplinks.size(), [&](std::size_t index) {
      const std::size_t link = links_.link(uplinks[index]);
      return std::min(transit_[link], capacity_[link]);
    });
    tor_queued_[tor] = sum_of(any_queued ? uplinks.size() : 0,
                              [&](std::size_t index) { return queues_.queued(links_.link(uplinks[index])); });
  }
  most_rise_ = 0;
  std::ranges::fill(rise_from_, 0.0F);
  std::ranges::fill(rise_to_, 0.0F);
}

void ExactRotors::send_all(Demands& demands, Excesses& left) {
  std::ranges::fill(arriving_, 0.0F);
  std::ranges::fill(elastic_, 0.0F);
  sprayed_.clear();
  relaying_.clear();
  headroom_ = std::numeric_limits<float>::max();
  work_ += capacity_.size() * 4;
  for (std::size_t uplink = 0; uplink < links_.size(); ++uplink)
    room_[uplink] = capacity_[links_.link(uplink)] - transit_[links_.link(uplink)];
  for (float& room : room_) room = room > 0 ? room : 0;
  for (const TorId src : demands.ids()) {
    send_direct(src, demands[src], left[src]);
    std::erase_if(left[src], [&](const Excess& queue) { return cut_off(src, queue.dst); });
    // No first hop can take what is left of a link to a drained ToR.
    for (const TorId peer : links_.all_pairs() ? drained_ : std::span<TorId>()) free_[peer.value] = 0;
    for_statics_.clear();
    pool_ = sum_of(free_.size(), [&](std::size_t uplink) { return free_[uplink]; });
    if (!all_linked_ && !left[src].empty()) {
      const RotorLinks::Range uplinks = links_.uplinks(src);
      own_links_ =
          sum_of(uplinks.size(), [&](std::size_t index) { return capacity_[links_.link(uplinks[index])]; });
    }
    for (Excess& queue : left[src]) queue.wanted -= for_statics_.emplace_back(taken_by_statics(src, queue));
    tor_spare_[src] = all_linked_ ? spray(src, left[src]) : spray_where_links_lead(src, left[src]);
    if (!outages_.down(src)) headroom_ = std::min(headroom_, tor_spare_[src]);
    for (std::size_t index = 0; index < for_statics_.size(); ++index)
      left[src][index].wanted += for_statics_[index];
  }
  find_phases();
  fit_flows_to_relays();
  for (std::vector<Excess>& queues : left)
    std::erase_if(queues, [](const Excess& queue) { return queue.wanted <= 0; });
}

void ExactRotors::send_direct(TorId src, std::span<PairRates> demands, std::vector<Excess>& left) {
  free_ = std::span(room_).subspan(*links_.uplinks(src).begin(), links_.uplinks(src).size());
  left.clear();
  for (PairRates& demand : demands) {
    demand.relayed = {};
    demand.statics = {.spare = statics_};
    if (demand.dst == kAllTors) send_spread(src, demand, left);
  }
  for (PairRates& demand : demands) {
    if (demand.dst == kAllTors) continue;
    float& room = room_[links_.uplink(src, demand.dst)];
    demand.direct = std::min(demand.wanted, room);
    room -= demand.direct;
    if (demand.direct < demand.wanted) left.emplace_back(&demand, demand.dst, demand.wanted - demand.direct);
    demand.has_path = capacity(src, demand.dst) > 0;
  }
}

// In a large fabric, what its links do not take stays one queue.
void ExactRotors::send_spread(TorId src, PairRates& demand, std::vector<Excess>& left) {
  const float each = demand.wanted / static_cast<float>(installed_.others(src));
  const auto room = [&](std::size_t dst) { return dst == src.value ? each : free_[dst]; };
  if (all_linked_ && installed_.all() && least_of(tors_, room) >= each) {
    for (float& free : free_) free -= each;
    free_[src.value] = 0;
    demand.direct = demand.wanted;
    demand.has_path = true;
    return;
  }
  demand.direct = 0;
  demand.has_path = false;
  for (const std::size_t uplink : links_.uplinks(src)) {
    if (links_.peer(uplink) == src || !installed_.has(links_.peer(uplink))) continue;
    const float direct = std::min(each, room_[uplink]);
    room_[uplink] -= direct;
    demand.direct += direct;
    demand.has_path |= capacity_[links_.link(uplink)] > 0;
    if (direct < each && links_.all_pairs()) left.emplace_back(&demand, links_.peer(uplink), each - direct);
  }
  if (links_.all_pairs()) return;
  left.emplace_back(&demand, kAllTors, demand.wanted - demand.direct);
  if (in_two_hops_[src] < 0) in_two_hops_[src] = share_in_two_hops(src);
}

// A queue with an excess has filled the link to its own destination, so all links that have room are relays.
float ExactRotors::spray(TorId src, std::span<Excess> queues) {
  const float pool = pool_;
  const float level = water_level(queues, &Excess::wanted, pool);
  const auto sent_by = [&](std::size_t index) { return std::min(queues[index].wanted, level); };
  const float all = by_slot_ ? sum_of(queues.size(), sent_by) : 0;
  const std::vector<float> shares = all > 0 ? shares_over_time(src, all) : std::vector<float>();
  float spare = pool;
  for (Excess& queue : queues) {
    if (pool == 0) break;
    const float sent = std::min(queue.wanted, level);
    by_slot_&& all > 0 ? add_transit(queue, shares, sent) : add_transit(queue, free_, sent / pool);
    if (!by_slot_ && queue.demand->elastic && sent > 0 && queue.dst != kAllTors)
      sprayed_.push_back({src, &queue, sent / pool});
    if (!by_slot_ && sent > 0) {
      const bool keeps_up = std::isinf(level) && !queue.demand->elastic && queue.demand->dst == queue.dst;
      relaying_.push_back({src, queue.dst, queue.demand->elastic, sent, keeps_up ? queue.demand->direct : 0});
    }
    queue.demand->relayed.sent += sent;
    queue.wanted -= sent;
    spare -= sent;
  }
  spare = std::max(spare, 0.0F);
  for (const Excess& queue : queues) queue.demand->relayed.spare = spare;
  work_ += queues.size() * tors_ / 2;
  return spare;
}

// Of a fabric in which every pair has a link.
void ExactRotors::add_transit(const Excess& queue, std::span<const float> rates, float part) {
  const auto add_to = [rates, part](std::span<float> links) {
    for (std::size_t relay = 0; relay < rates.size(); ++relay) links[relay] += rates[relay] * part;
  };
  add_to(into(arriving_, queue.dst));
  if (queue.demand->elastic) {
    add_to(into(elastic_, queue.dst));
  } else if (lossy_[queue.dst]) {
    const std::span<const float> loss = into(loss_, queue.dst);
    queue.demand->relayed.lost +=
        sum_of(tors_, [&](std::size_t relay) { return rates[relay] * loss[relay]; }) * part;
  }
}

// Bytes that overflow their slots as spread traffic, or have no slot of their own to wait for, take a static
// uplink if no relay is free as they come.
float ExactRotors::taken_by_statics(TorId src, const Excess& queue) const {
  const PairRates& demand = *queue.demand;
  if (queue.dst == kAllTors) return queue.wanted * (1 - in_two_hops_[src]);
  if (statics_ == 0) return 0;
  float part = demand.spread * std::max(1 - (pool_ / rotors_), 0.0F);
  if (takes_statics_at_once(src, queue)) part = by_slot_ ? 0 : 1 - time_with_relay(src, queue.dst);
  return queue.wanted * std::max(demand.static_turns, part * demand.static_room);
}

bool ExactRotors::find_losses(Duration span) {
  queues_.forget_loads();
  bool any = false;
  for (const TorId dst : lossy_.ids()) {
    const std::size_t first = *links_.into(dst).begin();
    const auto room = [&](std::size_t relay) {
      const float most = capacity_[first + relay];
      return most > 0 ? most - arriving_[first + relay] : std::numeric_limits<float>::max();
    };
    const float least_room = least_of(links_.into(dst).size(), room);
    headroom_ = std::min(headroom_, least_room * static_cast<float>(tors_ - 2));
    if (least_room >= 0 && !queued_for_[dst] && !at_risk_[dst]) continue;
    queued_for_[dst] = false;
    const bool with_phases = at_risk_[dst] && phases_surely_lose(dst);
    for (const std::size_t link : links_.into(dst)) {
      const float all = arriving_[link] - elastic_[link];
      const float mean = all - phased_[link];
      const float streams = with_phases ? all : mean;
      const float lost = queues_.set_load(link, streams, capacity_[link], span);
      // Demands are charged by their mean rates.
      loss_[link] = lost > 0 ? lost / std::max(mean, lost) : 0;
      if (lost > 0) lossy_[dst] = any = true;
      if (streams > capacity_[link] || queues_.holds_any(link)) queued_for_[dst] = true;
    }
  }
  return any;
}

}  // namespace heliostat
