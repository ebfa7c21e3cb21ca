#include "experiment/trace/generate/patterns.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostPatternPairs = std::size_t{1} << 23;
constexpr Micros kSteadyRow = 60s;
constexpr Micros kFlapPeriod = 24ms;
constexpr Duration kCollectiveSpan = 80ms;  // A pair's flow is what its rate comes to in this time.

using Pairs = std::vector<Endpoints>;

// Sets of pairs that send in turn, for ever. With `flows`, the first set sends once.
class Turns final : public Layer {
 public:
  Turns(std::vector<Pairs> sets, Micros turn, double links, bool flows)
      : sets_(std::move(sets)), turn_(turn), links_(links), flows_(flows) {}

  void fill(Scene& scene, Micros /*from*/, Micros until) override {
    const Rate rate(std::llround(links_ * static_cast<double>(scene.workload.link.value)));
    for (; next_ < until; next_ = flows_ ? Micros::max() : next_ + turn_) {
      for (const Endpoints pair : sets_[next_ / turn_ % sets_.size()]) {
        if (flows_) {
          scene.add_flow(next_, pair, rate * kCollectiveSpan);
        } else {
          scene.add_stream(next_, next_ + turn_, pair, links_);
        }
      }
    }
  }

 private:
  std::vector<Pairs> sets_;
  Micros turn_;
  double links_;
  bool flows_;
  Micros next_{};
};

// The last group may be smaller.
Pairs in_groups(const std::vector<std::size_t>& order, std::size_t size) {
  Pairs pairs;
  for (std::size_t from = 0; from < order.size(); ++from) {
    const std::size_t first = from / size * size;
    for (std::size_t to = first; to < std::min(order.size(), first + size); ++to) {
      if (to != from) pairs.push_back({TorId(order[from]), TorId(order[to])});
    }
  }
  return pairs;
}

// Each ToR sends to `peers` others in each set, and hears from as many. No pair comes twice.
std::vector<Pairs> with_peers(const std::vector<std::size_t>& order, std::size_t peers, std::size_t set_count,
                              Random& random) {
  const std::vector<std::size_t> distances = shuffled_numbers(1, order.size(), random);
  std::vector<Pairs> sets(set_count);
  for (std::size_t i = 0; i < std::min(distances.size(), peers * set_count); ++i) {
    for (std::size_t from = 0; from < order.size(); ++from)
      sets[i % set_count].push_back({TorId(order[from]), TorId(order[(from + distances[i]) % order.size()])});
  }
  return sets;
}

Pairs around_one(const std::vector<std::size_t>& order, std::size_t peers, bool inward) {
  Pairs pairs;
  const TorId hub(order.front());
  for (const std::size_t peer : order | std::views::drop(1) | std::views::take(peers))
    pairs.push_back(inward ? Endpoints{TorId(peer), hub} : Endpoints{hub, TorId(peer)});
  return pairs;
}

}  // namespace

std::optional<Pattern> pattern_of(Shape shape) {
  switch (shape) {
    case Shape::kAllToAll:
      return Pattern{64, 0.6};
    case Shape::kCollective:
      return Pattern{64, 1};
    case Shape::kWarm:
      return Pattern{16, 0.45, 28};
    case Shape::kFlap:
      return Pattern{6, 1, 26};
    case Shape::kFanIn:
      return Pattern{400, 0.025};
    case Shape::kFanOut:
      return Pattern{200, 0.15};
    default:
      return std::nullopt;
  }
}

Result<std::unique_ptr<Layer>> make_pattern(Scene& scene) {
  const Workload& workload = scene.workload;
  const Shape shape = workload.shape;
  const Pattern usual = *pattern_of(shape);
  const std::size_t width = std::min(workload.tors, workload.width.value_or(usual.width));
  const bool fan = shape == Shape::kFanIn || shape == Shape::kFanOut;
  const bool groups = shape == Shape::kAllToAll || shape == Shape::kCollective;
  if (groups && width < 2) return bad_input("a group needs a width of 2 or more");
  if (!fan && width * workload.tors > kMostPatternPairs)
    return bad_input("the width times the number of ToRs may be {} at most", kMostPatternPairs);

  const std::vector<std::size_t> order = shuffled_numbers(0, workload.tors, scene.random);
  const bool flaps = shape == Shape::kFlap;
  std::vector<Pairs> sets = fan      ? std::vector<Pairs>{around_one(order, width, shape == Shape::kFanIn)}
                            : groups ? std::vector<Pairs>{in_groups(order, width)}
                                     : with_peers(order, width, flaps ? 2 : 1, scene.random);
  const Micros turn = flaps ? Micros(whole_us(workload.period.value_or(kFlapPeriod))) / 2 : kSteadyRow;
  return std::make_unique<Turns>(std::move(sets), turn,
                                 workload.pair_links.value_or(usual.pair_links) * workload.load,
                                 shape == Shape::kCollective);
}

}  // namespace heliostat
