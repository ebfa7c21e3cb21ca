#pragma once

#include <algorithm>
#include <numeric>
#include <span>
#include <vector>

#include "fabric/topology.h"

namespace heliostat {

// The ToRs that one ToR's rotors lead to, in order.
inline std::vector<TorId> rotor_peers(const Topology& topology, TorId src) {
  std::vector<TorId> peers;
  for (const SpineId spine : topology.rotor_spines()) {
    for (std::size_t slot = 0; slot < topology.rotor_slots(); ++slot)
      peers.push_back(topology.rotor_dst(spine, slot, src));
  }
  std::erase(peers, kNoTor);
  std::ranges::sort(peers);
  peers.erase(std::ranges::unique(peers).begin(), peers.end());
  return peers;
}

// Numbers a fabric's rotor links twice: as links, where those into a ToR lie together, and as uplinks, where
// those out of one do. In a small fabric every pair has a link, even a ToR with itself, if of no capacity.
class RotorLinks {
 public:
  using Range = std::ranges::iota_view<std::size_t, std::size_t>;
  static constexpr std::size_t kMostTorsWithAllPairs = 256;

  explicit RotorLinks(const Topology& topology)
      : tors_(topology.tors()), first_uplink_(1), first_link_(tors_ + 1) {
    for (const TorId src : id_range<TorId>(0, tors_)) {
      if (all_pairs()) {
        std::ranges::copy(id_range<TorId>(0, tors_), std::back_inserter(peers_));
      } else {
        std::ranges::copy(rotor_peers(topology, src), std::back_inserter(peers_));
      }
      first_uplink_.push_back(peers_.size());
    }
    for (const TorId peer : peers_) ++first_link_[peer.value + 1];
    std::partial_sum(first_link_.begin(), first_link_.end(), first_link_.begin());
    std::vector<std::size_t> next = first_link_;
    for (const TorId peer : peers_) links_.push_back(static_cast<std::uint32_t>(next[peer.value]++));
  }

  [[nodiscard]] bool all_pairs() const { return tors_ <= kMostTorsWithAllPairs; }
  [[nodiscard]] std::size_t size() const { return peers_.size(); }
  [[nodiscard]] Range into(TorId to) const { return Range(first_link_[to.value], first_link_[to.value + 1]); }
  [[nodiscard]] Range uplinks(TorId from) const {
    return Range(first_uplink_[from.value], first_uplink_[from.value + 1]);
  }
  [[nodiscard]] TorId peer(std::size_t uplink) const { return peers_[uplink]; }
  [[nodiscard]] std::size_t link(std::size_t uplink) const { return links_[uplink]; }

  // Both return size() if there is none.
  [[nodiscard]] std::size_t uplink(TorId from, TorId to) const {
    if (all_pairs()) return (from.value * tors_) + to.value;
    const auto peers = std::span(peers_).subspan(first_uplink_[from.value], uplinks(from).size());
    const auto found = std::ranges::lower_bound(peers, to);
    return found != peers.end() && *found == to ? &*found - peers_.data() : size();
  }
  [[nodiscard]] std::size_t link(TorId from, TorId to) const {
    if (all_pairs()) return (to.value * tors_) + from.value;
    const std::size_t found = uplink(from, to);
    return found == size() ? found : links_[found];
  }

 private:
  std::size_t tors_;
  std::vector<std::size_t> first_uplink_;  // By ToR, and one more.
  std::vector<std::size_t> first_link_;
  std::vector<TorId> peers_;  // By uplink.
  std::vector<std::uint32_t> links_;
};

}  // namespace heliostat
