#include "data_plane/link_bounds.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <set>

namespace heliostat {

LinkBounds::LinkBounds(const Fabric& fabric, const Out& out)
    : tors_(static_cast<int>(fabric.tors)), rotors_(tors_, std::vector<double>(tors_)), statics_(rotors_) {
  const Topology topology(fabric);
  const std::set<std::pair<int, int>> ports(out.ports.begin(), out.ports.end());
  const auto add = [&](Matrix& links, SpineId spine, int src, TorId dst, double rate) {
    const auto works = [&](int tor) { return !out.dead[tor] && !ports.contains({spine.value, tor}); };
    if (dst != kNoTor && !out.spines[spine.value] && works(src) && works(dst.value))
      links[src][dst.value] += rate;
  };
  const double slot =
      static_cast<double>(fabric.rotor_link().value) / static_cast<double>(topology.rotor_slots());
  for (int src = 0; src < tors_; ++src) {
    relays_.push_back(!out.dead[src] && !out.drained[src]);
    for (const SpineId spine : topology.static_spines())
      add(statics_, spine, src, topology.static_dst(spine, TorId(src)),
          static_cast<double>(fabric.link.value));
    for (const SpineId spine : topology.rotor_spines()) {
      for (std::size_t turn = 0; turn < topology.rotor_slots(); ++turn)
        add(rotors_, spine, src, topology.rotor_dst(spine, turn, TorId(src)), slot);
    }
  }
  find_static_routes();
}

void LinkBounds::find_static_routes() {
  std::vector<std::vector<int>> before(tors_);
  for (int src = 0; src < tors_; ++src) {
    for (int dst = 0; dst < tors_; ++dst) {
      if (statics_[src][dst] > 0) before[dst].push_back(src);
    }
  }
  hops_ = next_ = std::vector(tors_, std::vector<int>(tors_));
  for (int dst = 0; dst < tors_; ++dst) {
    std::vector<int> found{dst};
    for (std::size_t index = 0; index < found.size(); ++index) {
      for (const int src : before[found[index]]) {
        if (src == dst || hops_[dst][src] > 0) continue;
        hops_[dst][src] = hops_[dst][found[index]] + 1;
        next_[dst][src] = found[index];
        if (relays_[src]) found.push_back(src);
      }
    }
  }
}

double LinkBounds::by_relay(int src, int relay, int dst) const {
  return relays_[relay] ? std::min(rotors_[src][relay], rotors_[relay][dst]) : 0;
}

double LinkBounds::by_relays(int src, int dst) const {
  double all = 0;
  for (int relay = 0; relay < tors_; ++relay) all += by_relay(src, relay, dst);
  return all;
}

bool LinkBounds::has_path(int src, int dst) const {
  return rotors_[src][dst] > 0 || hops_[dst][src] > 0 || by_relays(src, dst) > 0;
}

double LinkBounds::most_on_rotors(const Pairs& pairs) const {
  std::vector used(tors_, std::vector<char>(tors_));
  for (const auto& [src, dst] : pairs) {
    used[src][dst] = 1;
    for (int relay = 0; relay < tors_; ++relay) {
      if (by_relay(src, relay, dst) > 0) used[src][relay] = used[relay][dst] = 1;
    }
  }
  double all = 0;
  for (int src = 0; src < tors_; ++src)
    all += std::inner_product(used[src].begin(), used[src].end(), rotors_[src].begin(), 0.0);
  return all;
}

// At best, the pairs with the shortest routes get all that their sources can send.
double LinkBounds::most_on_statics(const Pairs& pairs) const {
  std::vector<double> uplinks;
  for (const std::vector<double>& links : statics_)
    uplinks.push_back(std::reduce(links.begin(), links.end()));
  double room = std::reduce(uplinks.begin(), uplinks.end());
  Pairs by_hops;
  for (const auto& [src, dst] : pairs) {
    if (hops_[dst][src] > 0) by_hops.emplace_back(hops_[dst][src], src);
  }
  std::ranges::sort(by_hops);
  double all = 0;
  for (const auto& [hops, src] : by_hops) {
    const double rate = std::min(std::exchange(uplinks[src], 0), room / hops);
    all += rate;
    room -= rate * hops;
  }
  return all;
}

// The links of the pairs' ends count if they lead to a relay, or straight to another end.
double LinkBounds::most_at_ends(const Pairs& pairs, bool receivers) const {
  std::vector<std::vector<bool>> peers(tors_);
  for (const auto& [src, dst] : pairs) {
    std::vector<bool>& own = peers[receivers ? dst : src];
    if (own.empty()) own = relays_;
    own[receivers ? src : dst] = true;
  }
  double all = 0;
  for (int end = 0; end < tors_; ++end) {
    for (int peer = 0; peer < std::ssize(peers[end]); ++peer) {
      const auto [src, dst] = receivers ? std::pair(peer, end) : std::pair(end, peer);
      if (peers[end][peer]) all += rotors_[src][dst] + statics_[src][dst];
    }
  }
  return all;
}

double LinkBounds::most(const Pairs& pairs) const {
  double direct = 0;
  double relayed = 0;
  for (const auto& [src, dst] : pairs) {
    direct += rotors_[src][dst];
    relayed += by_relays(src, dst);
  }
  const double on_rotors = direct + std::min(relayed, (most_on_rotors(pairs) - direct) / 2);
  return std::min(
      {on_rotors + most_on_statics(pairs), most_at_ends(pairs, false), most_at_ends(pairs, true)});
}

// Each pair spreads over its rotor paths by their widths. If it has none, it takes one shortest static route.
double LinkBounds::surely_each(const Pairs& pairs) const {
  Matrix on_rotors(tors_, std::vector<double>(tors_));
  Matrix on_statics = on_rotors;
  for (const auto& [src, dst] : pairs) {
    const double all = rotors_[src][dst] + by_relays(src, dst);
    for (int tor = src; all == 0 && tor != dst; tor = next_[dst][tor]) ++on_statics[tor][next_[dst][tor]];
    if (all == 0) continue;
    on_rotors[src][dst] += rotors_[src][dst] / all;
    for (int relay = 0; relay < tors_; ++relay) {
      on_rotors[src][relay] += by_relay(src, relay, dst) / all;
      on_rotors[relay][dst] += by_relay(src, relay, dst) / all;
    }
  }
  double each = std::numeric_limits<double>::max();
  for (int src = 0; src < tors_; ++src) {
    for (int dst = 0; dst < tors_; ++dst) {
      if (on_rotors[src][dst] > 0) each = std::min(each, rotors_[src][dst] / on_rotors[src][dst]);
      if (on_statics[src][dst] > 0) each = std::min(each, statics_[src][dst] / on_statics[src][dst]);
    }
  }
  return each;
}

}  // namespace heliostat
