#include "control/controller/state/footings.h"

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

bool names_port(const std::vector<Change>& sorted, const Change& change) {
  const auto port_of = [](const Change& each) { return std::pair(each.spine, each.src); };
  return std::ranges::binary_search(sorted, port_of(change), {}, port_of);
}

}  // namespace

void Footings::add(const Fabric& fabric, const Change& change) {
  if (!running_) running_.emplace(fabric);
  running_->apply(change);
}

bool Footings::has(const std::vector<bool>& ports, SpineId spine, TorId tor) const {
  return tor != kNoTor && !ports.empty() && ports[(spine.value * tors_) + tor.value];
}

void Footings::name(const Fabric& fabric, std::span<const Change> step) {
  ++steps_named_;
  tors_ = fabric.tors;
  senders_.resize(fabric.spine_count() * tors_);
  receivers_.resize(senders_.size());
  for (const auto& [spine, src, dst] : step) {
    if (spine.value >= fabric.spine_count()) continue;
    senders_[(spine.value * tors_) + src.value] = true;
    if (dst != kNoTor) receivers_[(spine.value * tors_) + dst.value] = true;
  }
}

void Footings::take_over(const Wiring& wiring, std::span<const Change> step) {
  if (ended_.empty()) return;
  std::vector<Change> named(step.begin(), step.end());
  std::ranges::sort(named);
  const auto is_named = [&](const Change& change) { return names_port(named, change); };
  for (Footing& footing : ended_) {
    // The circuit that an overridden change would have displaced at its receiver must still go.
    for (Change& change : footing.changes) {
      if (!is_named(change) || change.dst == kNoTor) continue;
      const TorId holder = wiring[change.spine].src_of(change.dst);
      if (holder != kNoTor) change = {change.spine, holder, kNoTor};
    }
    std::erase_if(footing.changes, is_named);
  }
  std::erase_if(ended_, [](const Footing& footing) { return footing.changes.empty(); });
}

void Footings::add_apart(std::span<const Change> changes, const std::vector<Circuit>& circuits) {
  if (changes.empty() || circuits.empty()) return;
  if (ended_.size() < kMostFootings) ended_.emplace_back();
  std::ranges::copy(changes, std::back_inserter(ended_.back().changes));
  unite(ended_.back().circuits, circuits);
}

bool Footings::is_own(const Wiring& wiring, const Change& change) const {
  return has(senders_, change.spine, change.src) ||
         has(receivers_, change.spine, wiring[change.spine].dst_of(change.src));
}

void Footings::end_schedule(const Wiring& wiring, const std::vector<Change>& waiting) {
  std::vector<Change> own = waiting;
  std::erase_if(own, [&](const Change& change) { return !is_own(wiring, change); });
  if (running_ && !own.empty()) add_apart(own, running_->circuits());
  running_.reset();
  steps_named_ = 0;
  senders_.clear();
  receivers_.clear();
  for (Footing& footing : ended_) {
    std::erase_if(footing.changes, [&](const Change& change) { return !names_port(waiting, change); });
    std::erase_if(footing.circuits, [&](const Circuit& circuit) { return !wiring.has(circuit); });
  }
  std::erase_if(ended_,
                [](const Footing& footing) { return footing.changes.empty() || footing.circuits.empty(); });
}

}  // namespace heliostat
