// The link model follows most changes by running sums alone. These hold that against full solutions.
#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "data_plane/rig.h"
#include "emulation/data_plane/uplink_use.h"
#include "emulation/link_model/link_model.h"
#include "emulation/link_model/mean_rotors.h"

namespace heliostat {
namespace {

constexpr std::size_t kSummedTors = 144;
constexpr Time kSumsBegin = Time() + 1h;
constexpr Duration kBetweenRounds = 100ms;  // Long enough for backlogs to fill or drain.

// A model, and the latest that it has told of each ToR.
struct FollowedModel {
  FollowedModel(const Site& site, std::unique_ptr<RotorSolver> own)
      : solver(*own), model(site, std::move(own)), told(site.fabric.tors) {}

  void play(std::vector<LoadChange> changes, Time from) {
    for (LoadChange& change : changes) change.at = from;
    model.add(HostId(0), std::move(changes));
    while (!model.run_until(from + kBetweenRounds)) continue;
    for (const TorRates& rates : model.take_news(HostId(0)).rates) told[rates.tor] = rates;
  }

  const RotorSolver& solver;
  LinkModel model;
  IdVector<TorId, TorRates> told;
};

// Streams of which a few change in each round. Some ToRs send far more than others, and some are sent more.
class WanderingStreams {
 public:
  explicit WanderingStreams(std::uint64_t seed) : random_(seed) {}

  std::vector<LoadChange> change(int count, Rate usual) {
    std::vector<LoadChange> changes;
    for (; count > 0; --count) {
      const std::size_t src = random_.below(kSummedTors);
      const std::size_t seat = random_.below(4);
      // A ToR's last stream is for all ToRs, or for one of a few popular ones.
      TorId dst((src + 1 + seat) % kSummedTors);
      if (seat == 3) dst = src < 8 || src % 3 == 0 ? kAllTors : TorId(src % 8);
      const double weight = (src % 16 == 5 ? 6 : 1) * (seat == 3 ? 0.7 : 1) * 2 * random_.fraction();
      const Rate rate(static_cast<std::int64_t>(static_cast<double>(usual.value) * weight));
      changes.push_back(rates_[{TorId(src), dst}] = {TorId(src), dst, {}, rate});
    }
    return changes;
  }
  [[nodiscard]] std::vector<LoadChange> all() const {
    const auto values = rates_ | std::views::values;
    return {values.begin(), values.end()};
  }
  [[nodiscard]] Rate from(TorId src) const {
    Rate sum;
    for (auto pair = rates_.lower_bound({src, TorId(0)}); pair != rates_.end() && pair->first.first == src;
         ++pair)
      sum += pair->second.rate;
    return sum;
  }

 private:
  Random random_;
  std::map<std::pair<TorId, TorId>, LoadChange> rates_;
};

Site site_of_one_host(const Fabric& fabric) {
  return {fabric, Layout{.tors = fabric.tors, .hosts = 1, .collectors = 1}};
}

Fabric packets_and_circuits(bool relays) {
  Fabric fabric = fabric_of(kSummedTors, 0, 0);
  fabric.link = gbps(100);
  fabric.demand_aware.spines = 2;
  fabric.data_plane.relay_over_circuits = relays;
  fabric.buffer = mib(1);
  fabric.packet = {gbps(800), kOnce * 3};
  return fabric;
}

// Each ToR has two idle circuits, to ToRs that it sends nothing.
std::vector<LoadChange> idle_circuits() {
  std::vector<LoadChange> changes;
  for (std::size_t src = 0; src < kSummedTors; ++src) {
    for (const std::size_t shift : {std::size_t{30}, kSummedTors - 29}) {
      changes.push_back({.src = TorId(src),
                         .dst = TorId((src + shift) % kSummedTors),
                         .circuits = 1,
                         .same_rate = true,
                         .spare = LoadChange::kPartsOfLink});
    }
  }
  return changes;
}

double over_others_circuits(const TorRates& rates) {
  double sum = 0;
  for (const PairShare& share : rates.shares) sum += in_mbps(share.over_circuits);
  return sum;
}

// What a sender that has been told so gets out of what it is offered.
double sent_of(const Fabric& fabric, const TorRates& rates, Rate offered) {
  Paths::Uplinks uplinks;
  uplinks.packet = fabric.packet.speed;
  const Rate room = uplink_budget(fabric, uplinks, rates, 1s).packet / 1s;
  return std::min<double>(in_mbps(offered), in_mbps(room) + over_others_circuits(rates));
}

// Circuits that are too few for all who ask are dealt in turns, so only the sum is compared where they relay.
TEST(RunningSums, LetEachTorSendWhatTheFullSolutionOfAPacketNetworkDoes) {
  int beyond_even_share = 0;
  int held_by_link = 0;
  int held_by_core = 0;
  int relayed = 0;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const Site site = site_of_one_host(packets_and_circuits(seed % 2 == 0));
    const Fabric& fabric = site.fabric;
    FollowedModel summed(site, make_rotor_solver(fabric, site.topology));
    FollowedModel full(site, std::make_unique<MeanRotors>(fabric, site.topology));
    WanderingStreams streams(seed);
    for (int round = 0; round < 60; ++round) {
      // The load rises past what the core carries, and falls again.
      const std::vector<LoadChange> changes =
          round == 0 ? idle_circuits() : streams.change(80, gbps(10 + (4 * std::min(round, 60 - round))));
      for (FollowedModel* each : {&summed, &full}) each->play(changes, kSumsBegin + (round * kBetweenRounds));
      SCOPED_TRACE(fmt::format("seed {}, round {}", seed, round));
      double all_sent = 0;
      double all_expected = 0;
      for (const TorId tor : summed.told.ids()) {
        const double offered = in_mbps(streams.from(tor));
        const double expected = sent_of(fabric, full.told[tor], streams.from(tor));
        const double sent = sent_of(fabric, summed.told[tor], streams.from(tor));
        if (!fabric.relays_over_circuits()) {
          ASSERT_NEAR(sent, expected, expected * 0.003) << "ToR " << tor.value;
        }
        all_sent += sent;
        all_expected += expected;
        beyond_even_share += expected == offered && offered > in_mbps(fabric.core_share()) ? 1 : 0;
        (expected < in_mbps(fabric.packet.speed) ? held_by_core : held_by_link) += expected < offered ? 1 : 0;
        relayed += over_others_circuits(summed.told[tor]) > 0 ? 1 : 0;
      }
      ASSERT_NEAR(all_sent, all_expected, all_expected * 0.003);
    }
  }
  EXPECT_GT(std::min({beyond_even_share, held_by_link, held_by_core, relayed}), 20);
}

TEST(RunningSums, RelieveAFullReceiverOverCircuitsAndStopWhenItHasRoom) {
  const Site site = site_of_one_host(packets_and_circuits(true));
  FollowedModel summed(site, make_rotor_solver(site.fabric, site.topology));
  summed.play(idle_circuits(), kSumsBegin);
  // Two circuits lead from ToR 9 to ToR 10. No sender has more than its even share of the core.
  std::vector<LoadChange> changes;
  for (const int src : {9, 20, 21, 22}) changes.push_back({TorId(src), TorId(10), {}, gbps(190)});
  summed.play(changes, kSumsBegin + kBetweenRounds);
  EXPECT_EQ(over_others_circuits(summed.told[TorId(9)]), 0);
  summed.play({{TorId(23), TorId(10), {}, gbps(100)}}, kSumsBegin + (2 * kBetweenRounds));
  EXPECT_NEAR(over_others_circuits(summed.told[TorId(9)]), 65'000, 5'000);
  summed.play({{TorId(23), TorId(10), {}, Rate()}}, kSumsBegin + (3 * kBetweenRounds));
  EXPECT_EQ(over_others_circuits(summed.told[TorId(9)]), 0);
}

// Stretches grow with the work, so this counts work and not time.
TEST(RunningSums, NeedNoSolutionWhileAPacketNetworkHasRoom) {
  const Site site = site_of_one_host(packets_and_circuits(true));
  FollowedModel summed(site, make_rotor_solver(site.fabric, site.topology));
  summed.play({{TorId(100), TorId(50), {}, gbps(500)}}, kSumsBegin);
  const Duration work = summed.model.work_so_far();
  WanderingStreams streams(1);
  for (int round = 1; round < 200; ++round)
    summed.play(streams.change(10, gbps(10)), kSumsBegin + (round * kBetweenRounds));
  EXPECT_EQ(summed.model.work_so_far(), work);
}

TEST(RunningSums, KeepRotorTransitWithinASixteenthOfALinkOfAFullSolution) {
  Fabric fabric = fabric_of(kSummedTors, 4, 32);
  fabric.link = gbps(100);
  const Site site = site_of_one_host(fabric);
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    FollowedModel summed(site, make_rotor_solver(site.fabric, site.topology));
    WanderingStreams streams(seed);
    int unsolved = 0;
    Time now = kSumsBegin;
    for (int round = 0; round < 300; ++round, now += kBetweenRounds) {
      std::vector<LoadChange> changes = streams.change(6, gbps(30 + (round / 4)));
      std::erase_if(changes, [](const LoadChange& change) { return change.dst == kAllTors; });
      const Duration work = summed.model.work_so_far();
      summed.play(changes, now);
      unsolved += summed.model.work_so_far() == work ? 1 : 0;
      changes = streams.all();
      std::erase_if(changes, [](const LoadChange& change) { return change.dst == kAllTors; });
      FollowedModel fresh(site, make_rotor_solver(site.fabric, site.topology));
      fresh.play(changes, now);
      for (const TorId tor : summed.told.ids()) {
        ASSERT_NEAR(summed.solver.transit()[tor], fresh.solver.transit()[tor], in_mbps(fabric.link) / 16)
            << "seed " << seed << ", round " << round << ", ToR " << tor.value;
      }
    }
    EXPECT_GT(unsolved, 50);
    std::vector<LoadChange> ends = streams.all();
    for (LoadChange& change : ends) change.rate = Rate();
    summed.play(ends, now);
    for (const TorRates& rates : summed.told) EXPECT_EQ(rates.rotor_transit.value, 0);
  }
}

}  // namespace
}  // namespace heliostat
