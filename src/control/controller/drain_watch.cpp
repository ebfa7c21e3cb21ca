#include "control/controller/drain_watch.h"

#include <algorithm>

namespace heliostat {
namespace {

std::size_t circuits_on(const Matching& matching, std::optional<TorId> tor) {
  if (tor) return (matching.dst_of(*tor) != kNoTor ? 1 : 0) + (matching.src_of(*tor) != kNoTor ? 1 : 0);
  return std::ranges::count_if(matching.tors(), [&](TorId src) { return matching.dst_of(src) != kNoTor; });
}

}  // namespace

void DrainWatch::advance(Time now) {
  const CommittedFacts& facts = state_.facts();
  if (std::exchange(orders_count_, facts.orders_count) == facts.orders_count &&
      (now < look_at_ || views_.empty()))
    return;
  look_at_ = now + site_.fabric.control.report_period;
  std::erase_if(emptied_, [&](const auto& entry) { return !facts.drains.has(entry.first); });
  const Laggards laggards = find_laggards();
  views_.clear();
  for (const Drain& part : facts.drains.parts) {
    std::string waits = wait_for_circuits(now, part);
    if (waits.empty()) waits = wait_for_hosts(views_.size(), laggards);
    views_.push_back({part, std::move(waits)});
  }
}

std::string DrainWatch::wait_for_circuits(Time now, const Drain& part) {
  if (!emptied_.contains(part)) {
    std::map<SpineId, Epoch> epochs;
    std::size_t circuits = 0;
    for (const SpineId spine : state_.wiring().spines()) {
      if (part.spine && part.spine != spine) continue;
      circuits += circuits_on(state_.wiring()[spine], part.tor);
      epochs[spine] = state_.spine(spine).last.epoch;
    }
    if (circuits > 0) return fmt::format("circuits whose traffic has no other way yet: {}", circuits);
    if (!epochs.empty() && rollout_.winding_down()) return "earlier moves have yet to commit";
    emptied_[part] = std::move(epochs);
  }
  std::map<SpineId, Epoch>& epochs = emptied_[part];
  std::erase_if(epochs, [&](const auto& entry) {
    return switches_.holds(entry.first, entry.second) || switches_.down(now, entry.first);
  });
  return epochs.empty() ? "" : fmt::format("switch:{} has yet to remove its circuits", epochs.begin()->first);
}

DrainWatch::Laggards DrainWatch::find_laggards() const {
  const CommittedFacts& facts = state_.facts();
  const auto drained = [&](TorId tor) { return facts.drains.has({.tor = tor}); };
  Laggards laggards;
  for (const HostId host : site_.layout.all_hosts()) {
    const auto [orders, listed] = demand_.progress_of(host);
    const std::uint64_t in_use = orders == facts.orders_id ? listed : kEveryDrain;
    if (in_use == 0) continue;
    if (demand_.stale(host)) {
      if (!std::ranges::all_of(site_.layout.tors_of(host), drained)) laggards.silent = host;
      continue;
    }
    for (std::size_t bit = 0; bit < laggards.busy.size(); ++bit) {
      if ((in_use & drain_bit(bit)) != 0) laggards.busy[bit] = host;
    }
  }
  return laggards;
}

// A host that does not report may still forward. Only on a demand-aware spine does the switch's word settle
// it.
std::string DrainWatch::wait_for_hosts(std::size_t index, const Laggards& laggards) const {
  if (const std::optional<HostId> host = laggards.busy[index % laggards.busy.size()])
    return fmt::format("{} has yet to see its traffic stop", node_of(*host).name());
  const std::optional<SpineId> spine = state_.facts().drains.parts[index].spine;
  if (!laggards.silent || (spine && state_.steers(*spine))) return "";
  return fmt::format("{} does not report, and may still send through it", node_of(*laggards.silent).name());
}

}  // namespace heliostat
