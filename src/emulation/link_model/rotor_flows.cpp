// Flows yield to a relay whose link onward is full, and take the relays that have room. That matters where
// slots do not divide evenly: a source may have two links to a relay that has only one to the receiver.
#include <algorithm>
#include <utility>

#include "emulation/link_model/exact_rotors.h"

namespace heliostat {

// For a fabric in which every pair has a link. What is refused goes back to its queue.
void ExactRotors::fit_flows_to_relays() {
  std::ranges::fill(flows_queued_, 0.0F);
  if (sprayed_.empty() || !find_room_for_flows()) return;
  cut_flows_to_room();
  constexpr int kOffers = 3;
  for (int offer = 0; offer < kOffers; ++offer) offer_flows_again();
  for (const Sprayed& flows : sprayed_) {
    RelayedRates& relayed = flows.queue->demand->relayed;
    if (flows.refused <= relayed.sent * kRounding) continue;
    relayed.sent -= flows.refused;
    relayed.spare = 0;
    flows.queue->wanted += flows.refused;
  }
  headroom_ = 0;
  work_ += (sprayed_.size() + tors_) * tors_ * (1 + kOffers);
}

// A receiver shares out its downlinks by itself. So if they are too few in all, each counts for as much more.
// The static ones count for a little less than they carry, as equal flows seldom fill all their routes.
bool ExactRotors::find_room_for_flows() {
  const float on_statics = 0.9F * statics_;
  for_flows_ = elastic_;
  flow_receivers_.clear();
  bool any = false;
  for (const TorId dst : lossy_.ids()) {
    const std::size_t first = *links_.into(dst).begin();
    const auto room = [&](std::size_t relay) {
      return std::max(capacity_[first + relay] - (arriving_[first + relay] - elastic_[first + relay]), 0.0F);
    };
    const float flows = sum_of(tors_, [&](std::size_t relay) { return elastic_[first + relay]; });
    if (flows == 0) continue;
    flow_receivers_.push_back(dst);
    const float all_room = flows > 0 ? sum_of(tors_, room) : 0;
    for (std::size_t relay = 0; relay < tors_; ++relay) {
      const std::size_t link = first + relay;
      for_flows_[link] =
          all_room > 0 ? room(relay) * std::max((flows - on_statics) / all_room, 1.0F) : elastic_[link];
      any |= elastic_[link] > for_flows_[link] * (1 + kRounding);
    }
  }
  work_ += links_.size();
  return any;
}

void ExactRotors::cut_flows_to_room() {
  unused_.resize(links_.size());
  for (TorId last = kNoTor; const Sprayed& flows : sprayed_) {
    const TorId src = flows.src;
    if (std::exchange(last, src) == src) continue;
    const float pool = sum_of(tors_, [&](std::size_t relay) { return room_[(src.value * tors_) + relay]; });
    for (const std::size_t uplink : links_.uplinks(src))
      unused_[uplink] = pool > 0 ? room_[uplink] * tor_spare_[src] / pool : 0;
  }
  for (Sprayed& flows : sprayed_) {
    for (std::size_t relay = 0; relay < tors_; ++relay) {
      const std::size_t link = links_.link(TorId(relay), flows.queue->dst);
      if (elastic_[link] <= for_flows_[link]) continue;
      const std::size_t uplink = links_.uplink(flows.src, TorId(relay));
      const float refused = room_[uplink] * flows.part * (1 - (for_flows_[link] / elastic_[link]));
      flows.refused += refused;
      unused_[uplink] += refused;
    }
  }
  for (const TorId dst : flow_receivers_) {
    for (const std::size_t link : links_.into(dst)) {
      const float refused = std::max(elastic_[link] - for_flows_[link], 0.0F);
      elastic_[link] -= refused;
      arriving_[link] -= refused;
      if (refused <= capacity_[link] * kRounding) continue;
      flows_queued_[dst] +=
          std::min(capacity_[link], in_mbps(fabric_.rotor_link())) * in_us(fabric_.rotors.slot);
    }
  }
}

// Each queue asks for what it has been refused, by way of all relays that have room on both links.
void ExactRotors::offer_flows_again() {
  const auto for_each_way = [&](auto&& visit) {
    for (Sprayed& flows : sprayed_) {
      const std::size_t uplinks = *links_.uplinks(flows.src).begin();
      const std::size_t links = *links_.into(flows.queue->dst).begin();
      const auto room = [&](std::size_t relay) {
        return std::clamp(for_flows_[links + relay] - elastic_[links + relay], 0.0F,
                          std::max(unused_[uplinks + relay], 0.0F));
      };
      const float all = flows.refused > 0 ? sum_of(tors_, room) : 0;
      if (all <= 0) continue;
      const float part = std::min(flows.refused / all, 1.0F);
      for (std::size_t relay = 0; relay < tors_; ++relay)
        visit(flows, uplinks + relay, links + relay, room(relay) * part);
    }
  };
  for_each_way([&](Sprayed& flows, std::size_t uplink, std::size_t link, float rate) {
    flows.refused -= rate;
    unused_[uplink] -= rate;
    elastic_[link] += rate;
    arriving_[link] += rate;
  });
}

}  // namespace heliostat
