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

void Footings::end_schedule(const Wiring& wiring, const std::vector<Change>& waiting) {
  if (running_ && !waiting.empty()) {
    if (ended_.size() < kMostFootings) ended_.emplace_back();
    ended_.back().changes = waiting;
    unite(ended_.back().circuits, running_->circuits());
  }
  running_.reset();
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
