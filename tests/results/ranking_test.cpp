#include "experiment/results/present/ranking.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace heliostat {
namespace {

// Ranks runs named a, b and so on, each an ordinary one with the changes given.
Ranking rank_changed(const std::vector<std::string>& changes, TrafficModel model = TrafficModel::kPackets) {
  const Json ordinary = Json::parse(R"({
    "setup": {"trace_bytes": 1e12, "buffer_bytes": 1e8, "spines": {"rotor": 32}},
    "bytes": {"dropped": {"buffer_overflow": 0}, "refused": 0},
    "flows": {"unfinished": 0, "p50_ms": 100, "p99_ms": 200, "max_ms": 300},
    "score": {"needs_timed": 500, "never_met": 0, "p99_ms": 12.9, "missed_share": 0.05},
    "mean_queueing_us": 100, "peak_buffer_bytes": 2e7})");
  std::vector<Json> summaries(changes.size(), ordinary);
  std::vector<Entrant> entrants;
  for (std::size_t i = 0; i < changes.size(); ++i) {
    summaries[i].update(Json::parse("{" + changes[i] + "}"), true);
    entrants.push_back({std::string(1, static_cast<char>('a' + i)), &summaries[i]});
  }
  return rank(entrants, model);
}

TEST(Ranking, DropsOutweighEverythingElse) {
  EXPECT_EQ(
      rank_changed({R"("bytes": {"dropped": {"no_route": 2000000000}}, "flows": {"p50_ms": 1})", ""}).reason,
      "b is best: it drops nothing, against 2 GB for a.");
}

TEST(Ranking, RefusedBytesAreLostToo) {
  EXPECT_EQ(rank_changed({R"("bytes": {"refused": 2000000000})", ""}).reason,
            "b is best: it drops nothing, against 2 GB (refused bytes included) for a.");
}

TEST(Ranking, CompletionOutweighsQueueing) {
  EXPECT_EQ(rank_changed({R"("flows": {"p50_ms": 109, "p99_ms": 218}, "mean_queueing_us": 2)", ""}).reason,
            "b is best: its flows finish in 100 ms at p50 and 200 ms at p99, "
            "against 109 ms at p50 and 218 ms at p99 for a.");
}

TEST(Ranking, ALargeLossAtOnePercentileOutweighsASmallGainAtTheOther) {
  EXPECT_EQ(rank_changed({R"("flows": {"p50_ms": 150, "p99_ms": 190})", ""}).leaders.front(), 1);
  EXPECT_EQ(rank_changed({R"("flows": {"p50_ms": 95, "p99_ms": 300})", ""}).leaders.front(), 1);
}

TEST(Ranking, BufferToSpareOutweighsRetargetTime) {
  EXPECT_EQ(rank_changed({R"("peak_buffer_bytes": 4e7, "score": {"p99_ms": 11})", ""}).reason,
            "b is best: its fullest buffer reaches 20 MB of 100 MB, against 40 MB of 100 MB for a.");
}

TEST(Ranking, SlightDifferencesAreATieThatPutsTheRoomiestFirst) {
  const Ranking ranking =
      rank_changed({R"("score": {"p99_ms": 12.88}, "mean_queueing_us": 98, "peak_buffer_bytes": 2.5e7)", ""});
  EXPECT_EQ(ranking.reason,
            "a and b tie on this traffic; `heliostat capacity` shows which can carry more of it.");
  EXPECT_EQ(ranking.leaders, (std::vector<std::size_t>{1, 0}));
}

TEST(Ranking, ATieSaysWhyTheRestAreBehind) {
  EXPECT_EQ(rank_changed({"", R"("score": {"p99_ms": null, "never_met": 40})", ""}).reason,
            "a and c tie on this traffic; `heliostat capacity` shows which can carry more of it. "
            "The rest are behind. For a, "
            "its needs never met are 0 of 500, against 40 of 500 for b.");
}

TEST(Ranking, ARunWithEveryCircuitReadyBeatsOneThatLitNone) {
  const std::string ready = R"("score": {"needs_timed": 0, "p99_ms": null, "missed_share": 0,
                                        "all_needs": {"count": 500, "p99_ms": 0}})";
  const std::string none = R"("score": {"never_met": 500, "p99_ms": null, "missed_share": 1})";
  EXPECT_EQ(rank_changed({none, ready}).reason,
            "b is best: its missed share is 0.00%, against 100.00% for a.");
}

TEST(Ranking, AFigureThatCountsTimeZeroIsNamedSo) {
  const auto with_start = [](double missed) {
    return fmt::format(R"("score": {{"with_start": {{"count": 600, "never_met": 0, "missed_share": {}}}}})",
                       missed);
  };
  EXPECT_EQ(rank_changed({with_start(0.2), with_start(0.04)}).reason,
            "b is best: its missed share with start is 4.00%, against 20.00% for a.");
}

TEST(Ranking, FewerUnmetNeedsWinWhereNoP99IsFinite) {
  EXPECT_EQ(rank_changed({R"("score": {"p99_ms": null, "never_met": 80}, "peak_buffer_bytes": 1.9e7)",
                          R"("score": {"p99_ms": null, "never_met": 40})"})
                .leaders,
            std::vector<std::size_t>{1});
}

TEST(Ranking, MissedShareDecidesAmongFabricsUnlessASmallGainCostsRotors) {
  const auto leaders = [](int rotors, double missed) {
    const Json other = {{"setup", {{"spines", {{"rotor", rotors}, {"demand_aware", 2}}}}},
                        {"score", {{"missed_share", missed}}}};
    const std::string text = other.dump();
    return rank_changed({"", text.substr(1, text.size() - 2)}).leaders;
  };
  using Indices = std::vector<std::size_t>;
  EXPECT_EQ(leaders(32, 0.08), Indices{0});
  EXPECT_EQ(leaders(40, 0.08), (Indices{0, 1}));
  EXPECT_EQ(leaders(40, 0.77), Indices{0});
}

TEST(Ranking, RetargetTimeDecidesOnlyAmongTheSameSpines) {
  const std::string fewer_rotors = R"("setup": {"spines": {"rotor": 24}}, "score": {"p99_ms": 11})";
  EXPECT_EQ(rank_changed({"", fewer_rotors, R"("score": {"p99_ms": 20})"}).leaders,
            (std::vector<std::size_t>{0, 1}));
}

TEST(Ranking, AMeasureThatOneLacksDecidesNothing) {
  const std::string lacking = R"("score": {"needs_timed": 0, "p99_ms": null}, "mean_queueing_us": null)";
  EXPECT_EQ(rank_changed({lacking, ""}).leaders.size(), 2);
}

TEST(Ranking, AMeasureThatOneLacksStillDecidesAmongTheOthers) {
  const std::string lacking = R"("score": {"needs_timed": 0, "p99_ms": null, "missed_share": null})";
  EXPECT_EQ(rank_changed({R"("score": {"missed_share": 0.5})", "", lacking}).leaders,
            (std::vector<std::size_t>{1, 2}));
}

TEST(Ranking, TheReasonIsTheOneThatPutOutTheRunnerUp) {
  EXPECT_EQ(rank_changed({R"("flows": {"unfinished": 3})", R"("mean_queueing_us": 900)",
                          R"("mean_queueing_us": 400)", ""})
                .reason,
            "d is best: its mean queueing delay is 100 us, against 400 us for c.");
}

TEST(Ranking, AGapWithinTheRateModelsErrorIsATieThatPutsItsFavouriteFirst) {
  const Ranking ranking = rank_changed(
      {R"("flows": {"p50_ms": 109, "p99_ms": 218}, "peak_buffer_bytes": 1.9e7)", ""}, TrafficModel::kRates);
  EXPECT_EQ(ranking.leaders, (std::vector<std::size_t>{1, 0}));
  EXPECT_TRUE(
      ranking.reason.ends_with("For b, its flows finish in 100 ms at p50 and 200 ms at p99, against 109 "
                               "ms at p50 and 218 ms at p99 for a, but that is within the error of "
                               "the rate model."));
}

std::string dropping(double share, const std::string& more = "") {
  return fmt::format(R"("bytes": {{"dropped": {{"buffer_overflow": {}}}}}{})", std::llround(share * 1e12),
                     more);
}

TEST(Ranking, AGapInDoubtIsNotOverruledByASlighterMeasure) {
  const std::string slow = R"(, "flows": {"p50_ms": 500, "p99_ms": 900})";
  EXPECT_EQ(rank_changed({dropping(0.01, slow), dropping(0.02)}, TrafficModel::kRates).leaders.size(), 2);
  EXPECT_EQ(rank_changed({dropping(0.01), dropping(0.02, slow)}, TrafficModel::kRates).leaders.size(), 1);
}

TEST(Ranking, AGapBeyondTheErrorDecidesUnlessABufferIsSmall) {
  const std::string small = R"(, "setup": {"small_buffer": true})";
  EXPECT_EQ(rank_changed({dropping(0.01), dropping(0.05)}, TrafficModel::kRates).leaders.size(), 1);
  EXPECT_EQ(rank_changed({dropping(0), dropping(0.002, small)}, TrafficModel::kRates).leaders.size(), 1);
  EXPECT_EQ(rank_changed({dropping(0.01), dropping(0.05, small)}, TrafficModel::kRates).leaders.size(), 2);
}

TEST(Ranking, BetweenDifferentSpinesEqualFiguresMayHideAGap) {
  const std::string other =
      R"(, "setup": {"spines": {"rotor": 48}}, "flows": {"p50_ms": 500, "p99_ms": 900})";
  EXPECT_EQ(rank_changed({dropping(0.01), dropping(0.01, other)}, TrafficModel::kRates).leaders.size(), 2);
  EXPECT_EQ(rank_changed({dropping(0), dropping(0, other)}, TrafficModel::kRates).leaders.size(), 1);
}

TEST(Ranking, BetweenDifferentSpinesDropsMustDifferByMore) {
  const std::string other = R"(, "setup": {"spines": {"rotor": 48}})";
  EXPECT_EQ(rank_changed({dropping(0), dropping(0.002, other)}, TrafficModel::kRates).leaders.size(), 2);
  EXPECT_EQ(rank_changed({dropping(0), dropping(0.01, other)}, TrafficModel::kRates).leaders.size(), 1);
}

TEST(Ranking, OnlyPacketsRankDifferentSpinesWithASmallBuffer) {
  const std::string other = dropping(0.66, R"(, "setup": {"small_buffer": true, "spines": {"rotor": 48}})");
  EXPECT_EQ(rank_changed({dropping(0.27), other}, TrafficModel::kRates).leaders.size(), 2);
  EXPECT_EQ(rank_changed({dropping(0.27), other}).leaders.size(), 1);
}

}  // namespace
}  // namespace heliostat
