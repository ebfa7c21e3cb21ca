#pragma once

#include <boost/container/small_vector.hpp>
#include <map>

#include "base/ids.h"
#include "base/prefetch.h"
#include "base/units.h"
#include "base/work_list.h"

namespace heliostat {

template <class T>
[[gnu::always_inline]] inline void prefetch_port(const IdVector<TorId, T>& ports, TorId src) {
  __builtin_prefetch(&ports[src], 1);
}
// How many ports ahead a pass over a batch asks for their state, which is rarely in the cache.
inline constexpr std::size_t kPortsAhead = 12;

// As `list.drain(visit)`, with `load` called on each port a little earlier.
void drain_ahead(WorkList<TorId>& list, auto&& load, auto&& visit) {
  std::size_t loaded = 0;
  std::size_t visited = 0;
  list.drain([&](TorId src) {
    const std::size_t end = std::min(++visited + kPortsAhead, list.size());
    for (; loaded < end; ++loaded) load(list.ids()[loaded]);
    visit(src);
  });
}

// Timers for ports. Those set for the same time, as a whole batch's are, share one entry. None is ever
// cancelled: the owner tells from a port's state whether its timer still runs.
class PortTimers {
 public:
  void add(Time at, TorId src) {
    const bool is_last = !batches_.empty() && batches_.rbegin()->first == at;
    (is_last ? batches_.rbegin()->second : batches_[at]).ports.push_back(src);
  }
  void clear() { batches_.clear(); }

  // Removes those due by `now`, and calls `fire(at, src)` for each, by time and then as they were added.
  // `load(src)` comes a little earlier.
  void take_due(Time now, auto&& load, auto&& fire) {
    while (!batches_.empty() && batches_.begin()->first <= now) {
      const auto batch = batches_.extract(batches_.begin());
      for_each_ahead<kPortsAhead>(batch.mapped().left(), load, [&](TorId src) { fire(batch.key(), src); });
    }
  }

  // When the first is due for which `runs(at, src)` holds. Forgets those before it.
  Time next(auto&& runs) {
    for (; !batches_.empty(); batches_.erase(batches_.begin())) {
      auto& [at, batch] = *batches_.begin();
      for (; batch.first < batch.ports.size(); ++batch.first) {
        if (runs(at, batch.ports[batch.first])) return at;
      }
    }
    return kNever;
  }

 private:
  struct Batch {
    boost::container::small_vector<TorId, 32> ports;
    std::size_t first = 0;

    [[nodiscard]] std::span<const TorId> left() const { return {ports.data() + first, ports.size() - first}; }
  };

  std::map<Time, Batch> batches_;
};

}  // namespace heliostat
