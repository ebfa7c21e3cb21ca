#include "experiment/trace/generate/layers.h"

#include <queue>

#include "experiment/trace/generate/portable_power.h"

namespace heliostat {
namespace {

// A Pareto draw whose tail falls as x^(-1/exponent), capped at `highest`.
double heavy_tailed(Random& random, double lowest, double highest, double exponent) {
  return std::min(highest, lowest / portable_power(1 - random.fraction(), exponent));
}

class Background final : public Layer {
 public:
  Background(double links, Micros start, double wobble) : links_(links), next_(start), wobble_(wobble) {}

  void fill(Scene& scene, Micros /*from*/, Micros until) override {
    const Micros row_length = wobble_ > 0 ? 100ms : 60s;
    for (; next_ < until; next_ += row_length) {
      for (const TorId src : id_range<TorId>(0, scene.workload.tors)) {
        const double level = scene.workload.load * scene.between(1 - wobble_, 1 + wobble_);
        scene.add_stream(next_, next_ + row_length, {src, kAllTors}, links_ * level);
      }
    }
  }

 private:
  double links_;
  Micros next_;
  double wobble_;
};

class SmallPairs final : public Layer {
 public:
  explicit SmallPairs(std::size_t tors) {
    for (const TorId src : id_range<TorId>(0, tors)) {
      for (int stream = 0; stream < 8; ++stream) due_.emplace(0us, src);
    }
  }

  void fill(Scene& scene, Micros /*from*/, Micros until) override {
    while (due_.top().first < until) {
      const auto [start, src] = due_.top();
      due_.pop();
      const Micros end = start + scene.between(20ms, 400ms);
      const TorId dst = scene.other_than(src);
      const double links = heavy_tailed(scene.random, 0.005, 0.1, 1 / 1.2);
      scene.add_stream(start, end, {src, dst}, links * scene.workload.load);
      due_.emplace(end, src);
    }
  }

 private:
  using Due = std::pair<Micros, TorId>;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> due_;
};

// Independent events at random times.
class Arrivals final : public Layer {
 public:
  using Event = void (*)(Scene&, Micros start, Micros latest);
  Arrivals(double per_tor_second, Event event) : per_tor_second_(per_tor_second), event_(event) {}

  void fill(Scene& scene, Micros from, Micros until) override {
    const double tor_seconds = static_cast<double>(scene.workload.tors) * in_ms(until - from) / 1000;
    const double expected = per_tor_second_ * scene.workload.load * tor_seconds;
    for (auto left = static_cast<std::int64_t>(expected + scene.random.fraction()); left > 0; --left) {
      event_(scene, scene.between(from, until - 1us), until - 1us);
    }
  }

 private:
  double per_tor_second_;
  Event event_;
};

void add_burst(Scene& scene, Micros start, Micros /*latest*/) {
  const Micros end = start + scene.between(500us, 8ms);
  const Endpoints pair = scene.pairs.draw(scene.random);
  scene.add_stream(start, end, pair, scene.between(0.6, 2.0));
}

void add_flow(Scene& scene, Micros start, Micros /*latest*/) {
  const Endpoints pair = scene.pairs.draw(scene.random);
  // The square of a Pareto draw is one with half the tail index. That puts most bytes in the few flows that
  // outlast the dark time.
  const double root = heavy_tailed(scene.random, 1, 200, 0.9);
  scene.add_flow(start, pair, Bytes(std::llround(1e5 * root * root)));
}

void add_incast(Scene& scene, Micros start, Micros latest) {
  const std::size_t others = scene.workload.tors - 1;
  const TorId dst = scene.pairs.draw(scene.random).dst;
  const std::size_t senders = std::min<std::size_t>(others, scene.random.between(16, 64));
  const Bytes bytes(scene.random.between(1'000'000, 16'000'000));
  const std::size_t first = scene.random.below(others);
  for (std::size_t sender = 0; sender < senders; ++sender) {
    const std::size_t distance = 1 + (first + sender * others / senders) % others;
    const TorId src((dst.value + distance) % scene.workload.tors);
    scene.add_flow(std::min(latest, start + scene.between(0us, 100us)), {src, dst}, bytes);
  }
}

}  // namespace

std::unique_ptr<Layer> make_background(double links, Micros start, double wobble) {
  return std::make_unique<Background>(links, start, wobble);
}
std::unique_ptr<Layer> make_small_pairs(const Workload& workload) {
  return std::make_unique<SmallPairs>(workload.tors);
}
std::unique_ptr<Layer> make_bursts(double per_tor_second) {
  return std::make_unique<Arrivals>(per_tor_second, add_burst);
}
std::unique_ptr<Layer> make_flows(double per_tor_second) {
  return std::make_unique<Arrivals>(per_tor_second, add_flow);
}
std::unique_ptr<Layer> make_incasts(double per_tor_second) {
  return std::make_unique<Arrivals>(per_tor_second, add_incast);
}

}  // namespace heliostat
