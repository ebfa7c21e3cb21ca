// Pairs that deserve one to four circuits for 100 to 500 ms. Whatever ends is replaced at once, elsewhere.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <queue>

#include "experiment/trace/generate/layer.h"

namespace heliostat {

class HotSpots final : public Layer {
 public:
  enum class Profile : std::uint8_t { kSteady, kNoisy, kRamp };
  struct Settings {
    double mean_circuits = 6;  // Due to a ToR, each way, at a load of 1.
    int most_circuits = 12;    // The same for the most popular ToRs.
    double together = 0;       // The share of circuits whose spots all end at the same instants.
    Profile profile = Profile::kSteady;
  };

  HotSpots(const Workload& workload, const Settings& settings);
  void fill(Scene& scene, Micros from, Micros until) override;

 private:
  // Spots that end on their own, or those that end together.
  struct Group {
    bool together = false;
    std::int64_t vacant_circuits = 0;
  };

  struct Spot {
    Micros next{};  // When its next row starts. The spot is over when this reaches `end`.
    Endpoints pair;
    Micros begin{};
    Micros end{};
    Micros ramp{};
    int circuits = 0;
    bool together = false;
    double links = 0;
    double noise = 0;  // Relative to `links`.

    friend bool operator>(const Spot& a, const Spot& b) {
      return std::tie(a.next, a.pair) > std::tie(b.next, b.pair);
    }
  };

  bool place(Scene& scene, Group& group, Micros now);
  std::optional<Endpoints> find_room(Scene& scene, int circuits) const;
  void advance(Scene& scene, Spot spot);
  void occupy(const Spot& spot, int sign);

  Profile profile_;
  int most_circuits_;
  std::array<Group, 2> groups_;
  Micros next_shift_{};
  IdVector<TorId, int> sending_;
  IdVector<TorId, int> receiving_;
  boost::unordered_flat_set<Endpoints> hot_;
  std::priority_queue<Spot, std::vector<Spot>, std::greater<>> spots_;
};

}  // namespace heliostat
