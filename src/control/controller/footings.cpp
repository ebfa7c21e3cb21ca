#include "control/controller/footings.h"

namespace heliostat {
namespace {

// Beyond so many, the last schedules share one, and so wait for each other's circuits.
constexpr std::size_t kMostFootings = 8;

template <class T>
void unite(std::vector<T>& items, const std::vector<T>& more) {
  std::vector<T> all;
  std::ranges::set_union(items, more, std::back_inserter(all));
  items = std::move(all);
}

}  // namespace

void Footings::add(const Fabric& fabric, const Change& change) {
  if (!running_) running_.emplace(fabric);
  running_->apply(change);
}

bool Footings::has(const std::vector<bool>& ports, SpineId spine, TorId tor) const {
  return tor != kNoTor && !ports.empty() && ports[(spine.value * tors_) + tor.value];
}

void Footings::name(const Fabric& fabric, const Wiring& wiring, std::span<const Change> step) {
  ++steps_named_;
  tors_ = fabric.tors;
  senders_.resize(fabric.spine_count() * tors_);
  receivers_.resize(senders_.size());
  for (const auto& [spine, src, dst] : step) {
    if (spine.value >= fabric.spine_count()) continue;
    senders_[(spine.value * tors_) + src.value] = true;
    if (dst != kNoTor) receivers_[(spine.value * tors_) + dst.value] = true;
  }
  const auto is_named = [&](const Change& change) { return has(senders_, change.spine, change.src); };
  for (Footing& footing : ended_) {
    // The circuit that an overridden change would have displaced at its receiver must still go.
    for (Change& change : footing.changes) {
      if (!is_named(change) || change.dst == kNoTor) continue;
      const TorId holder = wiring[change.spine].src_of(change.dst);
      if (holder != kNoTor) change = {change.spine, holder, kNoTor};
    }
    std::erase_if(footing.changes, is_named);
  }
}

bool Footings::is_own(const Wiring& wiring, const Change& change) const {
  return has(senders_, change.spine, change.src) ||
         has(receivers_, change.spine, wiring[change.spine].dst_of(change.src));
}

void Footings::end_schedule(const Wiring& wiring, const std::vector<Change>& waiting) {
  const auto own = [&](const Change& change) { return is_own(wiring, change); };
  if (running_ && std::ranges::any_of(waiting, own)) {
    if (ended_.size() < kMostFootings) ended_.emplace_back();
    std::ranges::copy_if(waiting, std::back_inserter(ended_.back().changes), own);
    unite(ended_.back().circuits, running_->circuits());
  }
  running_.reset();
  steps_named_ = 0;
  senders_.clear();
  receivers_.clear();
  const auto port_of = [](const Change& change) { return std::pair(change.spine, change.src); };
  for (Footing& footing : ended_) {
    std::erase_if(footing.changes, [&](const Change& change) {
      return !std::ranges::binary_search(waiting, port_of(change), {}, port_of);
    });
    std::erase_if(footing.circuits, [&](const Circuit& circuit) { return !wiring.has(circuit); });
  }
  std::erase_if(ended_,
                [](const Footing& footing) { return footing.changes.empty() || footing.circuits.empty(); });
}

}  // namespace heliostat
