#include "control/controller/reservations/job_links.h"

#include <algorithm>

namespace heliostat {
namespace {

// Gives each link once, with its number of circuits. A duplex link serves both of its directions.
void for_each_link(const Fabric& fabric, std::span<const ReservedPair> pairs, const auto& take) {
  for (const auto& [src, dst, rate] : pairs) {
    if (!fabric.demand_aware.duplex) {
      take(JobLink(src, dst), circuits_for(fabric, ReservedPair{src, dst, rate}));
      continue;
    }
    const auto back = std::ranges::lower_bound(pairs, ReservedPair{dst, src});
    const bool has_back = back != pairs.end() && back->src == dst && back->dst == src;
    if (has_back && dst < src) continue;
    take(JobLink(std::min(src, dst), std::max(src, dst)),
         circuits_for(fabric, ReservedPair{src, dst, has_back ? std::max(rate, back->rate) : rate}));
  }
}

}  // namespace

std::vector<Circuit> first_halves(const Fabric& fabric, std::span<const Circuit> circuits) {
  std::vector<Circuit> links(circuits.begin(), circuits.end());
  if (fabric.demand_aware.duplex)
    std::erase_if(links, [](const Circuit& half) { return half.dst < half.src; });
  return links;
}

std::vector<Circuit> both_halves(const Fabric& fabric, std::vector<Circuit> links) {
  for (std::size_t left = fabric.demand_aware.duplex ? links.size() : 0; left > 0; --left) {
    const auto [spine, src, dst] = links[left - 1];
    links.push_back({spine, dst, src});
  }
  std::ranges::sort(links);
  return links;
}

std::vector<Circuit> links_only_in(const Fabric& fabric, std::span<const Circuit> one,
                                   std::span<const Circuit> other) {
  std::vector<Circuit> circuits;
  std::ranges::set_difference(one, other, std::back_inserter(circuits));
  return first_halves(fabric, circuits);
}

std::uint64_t circuits_for(const Fabric& fabric, std::span<const ReservedPair> pairs) {
  std::uint64_t links = 0;
  for_each_link(fabric, pairs, [&](JobLink, std::int64_t count) { links += count; });
  return fabric.demand_aware.duplex ? 2 * links : links;
}

std::vector<JobLink> links_for(const Fabric& fabric, std::span<const ReservedPair> pairs) {
  std::vector<JobLink> links;
  for_each_link(fabric, pairs, [&](JobLink link, std::int64_t count) {
    links.insert(links.end(), std::min<std::size_t>(count, fabric.demand_aware.spines), link);
  });
  std::ranges::sort(links);
  return links;
}

}  // namespace heliostat
