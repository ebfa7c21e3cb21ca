#include "experiment/trace/generate/hot_spots.h"

namespace heliostat {
namespace {

constexpr Micros kShortestLife = 100ms;
constexpr Micros kLongestLife = 500ms;
constexpr Micros kRampStep = 4ms;
constexpr int kPlacementTries = 200;

int draw_circuits(Random& random) {
  const double point = random.fraction();
  return point < 0.70 ? 1 : point < 0.88 ? 2 : point < 0.96 ? 3 : 4;
}

}  // namespace

HotSpots::HotSpots(const Workload& workload, const Settings& settings)
    : profile_(settings.profile),
      most_circuits_(static_cast<int>(std::ceil(settings.most_circuits * workload.load))),
      sending_(workload.tors),
      receiving_(workload.tors) {
  const double circuits = settings.mean_circuits * workload.load * static_cast<double>(workload.tors);
  groups_ = {Group{false, std::llround(circuits * (1 - settings.together))},
             Group{true, std::llround(circuits * settings.together)}};
}

void HotSpots::fill(Scene& scene, Micros from, Micros until) {
  const auto fill_vacancies = [&](Micros now) {
    for (Group& group : groups_) {
      while (group.vacant_circuits > 0 && place(scene, group, now)) continue;
    }
  };
  if (spots_.empty()) fill_vacancies(from);
  while (!spots_.empty() && spots_.top().next < until) {
    const Micros now = spots_.top().next;
    const std::size_t spots_before = hot_.size();
    while (!spots_.empty() && spots_.top().next == now) {
      const Spot spot = spots_.top();
      spots_.pop();
      advance(scene, spot);
    }
    if (hot_.size() < spots_before) fill_vacancies(now);
  }
}

// False if no pair has room, as in a tiny fabric. The vacancy then waits for another spot to end.
bool HotSpots::place(Scene& scene, Group& group, Micros now) {
  Spot spot{.next = now, .begin = now, .together = group.together};
  spot.circuits =
      static_cast<int>(std::min<std::int64_t>(draw_circuits(scene.random), group.vacant_circuits));
  std::optional<Endpoints> pair = find_room(scene, spot.circuits);
  if (!pair && spot.circuits > 1) {
    spot.circuits = 1;
    pair = find_room(scene, spot.circuits);
  }
  if (!pair) return false;
  spot.pair = *pair;
  if (group.together) {
    if (next_shift_ <= now) next_shift_ = now + scene.between(kShortestLife, kLongestLife);
    spot.end = next_shift_;
  } else {
    // The first spots are caught part-way through their lives, so that endings begin at once.
    spot.end = now + scene.between(now == 0us ? 1us : kShortestLife, kLongestLife);
  }
  spot.links = spot.circuits - scene.between(0.02, 0.35);
  if (profile_ == Profile::kRamp) spot.ramp = scene.between(10ms, 50ms);
  occupy(spot, +1);
  hot_.insert(spot.pair);
  spots_.push(spot);
  return true;
}

std::optional<Endpoints> HotSpots::find_room(Scene& scene, int circuits) const {
  for (int tries = 0; tries < kPlacementTries; ++tries) {
    const Endpoints pair = scene.pairs.draw(scene.random);
    const int busier = std::max(sending_[pair.src], receiving_[pair.dst]);
    if (busier + circuits <= most_circuits_ && !hot_.contains(pair)) return pair;
  }
  return std::nullopt;
}

// Adds the spot's next row, or retires it.
void HotSpots::advance(Scene& scene, Spot spot) {
  const Micros now = spot.next;
  if (now == spot.end) {
    occupy(spot, -1);
    hot_.erase(spot.pair);
    return;
  }
  double level = 1;
  spot.next = spot.end;
  if (profile_ == Profile::kNoisy) {
    spot.noise = 0.5 * spot.noise + scene.between(-0.25, 0.25);  // Correlated; 17% standard deviation.
    level += spot.noise;
    spot.next = std::min(spot.end, now + scene.between(2ms, 12ms));
  } else if (profile_ == Profile::kRamp) {
    const bool on_plateau = now >= spot.begin + spot.ramp && now < spot.end - spot.ramp;
    spot.next = on_plateau ? spot.end - spot.ramp : std::min(spot.end, now + kRampStep);
    const Micros middle = (now + spot.next) / 2;
    level = std::min(1.0, in_ms(std::min(middle - spot.begin, spot.end - middle)) / in_ms(spot.ramp));
  }
  scene.add_stream(now, spot.next, spot.pair, spot.links * level);
  spots_.push(spot);
}

void HotSpots::occupy(const Spot& spot, int sign) {
  sending_[spot.pair.src] += sign * spot.circuits;
  receiving_[spot.pair.dst] += sign * spot.circuits;
  groups_[spot.together ? 1 : 0].vacant_circuits -= std::int64_t{sign} * spot.circuits;
}

}  // namespace heliostat
