// A workload is a sum of layers, each of one kind of traffic.
#pragma once

#include <cmath>
#include <numeric>
#include <vector>

#include "base/random.h"
#include "experiment/trace/generate/generate.h"
#include "experiment/trace/generate/pair_picker.h"

namespace heliostat {

// Layers count time in whole microseconds, as a trace file does.
using Micros = std::chrono::microseconds;

inline std::vector<std::size_t> shuffled_numbers(std::size_t first, std::size_t end, Random& random) {
  std::vector<std::size_t> numbers(end - first);
  std::iota(numbers.begin(), numbers.end(), first);
  random.shuffle(numbers);
  return numbers;
}

// What the layers of one workload share.
struct Scene {
  const Workload& workload;
  Random random;
  PairPicker pairs;
  std::vector<TraceRow> rows;        // Of the window in hand, in any order.
  std::vector<TraceNotice> notices;  // Likewise.

  // Cuts the stream short at the end of the trace. `links` is its rate, in links.
  [[nodiscard]] TraceRow stream(Micros start, Micros end, Endpoints pair, double links) const {
    const Duration duration = std::min<Duration>(end, workload.length) - start;
    const Rate rate(std::llround(links * static_cast<double>(workload.link.value)));
    return {.start = start, .duration = duration, .bytes = rate * duration, .src = pair.src, .dst = pair.dst};
  }
  void add_stream(Micros start, Micros end, Endpoints pair, double links) {
    rows.push_back(stream(start, end, pair, links));
  }
  void add_flow(Micros start, Endpoints pair, Bytes bytes) {
    rows.push_back({.start = start, .bytes = bytes, .src = pair.src, .dst = pair.dst});
  }

  // Both ends are included.
  Micros between(Micros low, Micros high) { return Micros(random.between(low.count(), high.count())); }
  double between(double low, double high) { return low + (high - low) * random.fraction(); }
  TorId other_than(TorId tor) {
    return TorId((tor.value + 1 + random.below(workload.tors - 1)) % workload.tors);
  }
};

class Layer {
 public:
  virtual ~Layer() = default;
  // Adds the rows that start in [from, until). Each window begins where the last one ended.
  virtual void fill(Scene& scene, Micros from, Micros until) = 0;
};

}  // namespace heliostat
