// However known traffic is exported, an import gives its bytes, or stops and says what settles the matter.
#include "trace/known_traffic.h"

#include "trace/import_fixture.h"

namespace heliostat {
namespace {

class KnownTrafficTest : public ImportTest {
 protected:
  // Plays a user who knows the exporters, and gives an option only when an import names it.
  Result<ImportReport> import_as_told(KnownTraffic& traffic) {
    while (true) {
      const Result<ImportReport> report = try_import(ImportFormat::kNfdump, traffic.text());
      if (report || !answer(report.error().message, traffic)) return report;
    }
  }

  // False if the message asks for nothing new.
  bool answer(std::string_view message, KnownTraffic& traffic) {
    if (message.contains("--counters") && !options_.counters) {
      options_.counters =
          traffic.style == RecordStyle::kTotals || traffic.style == RecordStyle::kSuccessiveAndTotal
              ? Counters::kTotals
              : Counters::kIncrements;
    } else if (message.contains("--falls") && !options_.falls) {
      options_.falls = traffic.fault == CounterFault::kWraps ? Falls::kWrap : Falls::kRestart;
    } else if (message.contains(traffic.seen_twice() ? "--repeats skip" : "--repeats keep") &&
               !options_.repeats) {
      options_.repeats = traffic.seen_twice() ? Repeats::kSkip : Repeats::kKeep;
    } else if (message.contains("%ra") && !traffic.named) {
      traffic.named = true;
      ++exported_again_;
    } else {
      return false;
    }
    return true;
  }

  // Every other user gives --counters unasked.
  void expect_true_bytes(int seed, bool on_the_edge = false) {
    KnownTraffic traffic(seed, on_the_edge);
    options_ = {.map = map_};
    if (seed % 2 == 0) answer("--counters", traffic);
    const Result<ImportReport> report = import_as_told(traffic);
    ASSERT_TRUE(report) << "seed " << seed << ": " << report.error().message;
    EXPECT_EQ(report->kept.bytes.value, traffic.bytes()) << "seed " << seed;
  }

  std::filesystem::path map_ = folder_.write("map.csv", "prefix,tor\n10.0.1.0/24,1\n10.0.2.0/24,2\n");
  int exported_again_ = 0;
};

TEST_F(KnownTrafficTest, GivesTheTrueBytesOrNamesWhatSettlesThem) {
  constexpr int kSeeds = 1500;
  for (int seed = 1; seed <= kSeeds; ++seed) expect_true_bytes(seed);
  EXPECT_LT(exported_again_, kSeeds / 6);
}

TEST_F(KnownTrafficTest, TellsApartUnnamedExportersWhoseStartsAreRoundedToDifferentSeconds) {
  for (const int seed : {6171, 22591}) expect_true_bytes(seed);
}

TEST_F(KnownTrafficTest, GivesTheTrueBytesOfConnectionsThatStartAsASecondEnds) {
  for (int seed = 1; seed <= 500; ++seed) expect_true_bytes(seed, true);
  for (const int seed : {1337, 2415, 3418, 3511, 3557}) expect_true_bytes(seed, true);
}

TEST_F(KnownTrafficTest, TellsApartUnnamedExportersThatEachAddAFinalTotal) {
  for (const int seed : {8383, 15547, 17000, 18908, 35971}) expect_true_bytes(seed);
}

TEST_F(KnownTrafficTest, TellsApartUnnamedViewsOfAFlowWithinOneSecond) {
  for (const int seed : {59304, 64950, 70809, 87986, 98249}) expect_true_bytes(seed);
  for (const int seed : {7737, 15674, 24451}) expect_true_bytes(seed, true);
}

TEST_F(KnownTrafficTest, StopsWhereInferredExportersDisagree) {
  for (const int seed : {43241, 63380, 89436, 95567}) expect_true_bytes(seed);
  for (const int seed : {13131, 27138, 33358, 38231}) expect_true_bytes(seed, true);
}

TEST_F(KnownTrafficTest, StopsWhereARecordMayBelongToAnotherInferredExporter) {
  expect_true_bytes(79103);
  expect_true_bytes(15135, true);
}

TEST_F(KnownTrafficTest, StopsWhereTheCountersOfUnnamedExportersRestartApart) {
  for (const int seed : {18703, 33223, 36954}) expect_true_bytes(seed);
}

TEST_F(KnownTrafficTest, TheFullerOfTwoUnnamedInstantsCounts) { expect_true_bytes(38608); }

TEST_F(KnownTrafficTest, StopsWhereUnnamedExportersTakeTurnsToUpdateOneStart) {
  expect_true_bytes(554332, true);
}

TEST_F(KnownTrafficTest, StopsWhereEveryUnnamedViewEndsInNearCopies) { expect_true_bytes(573220, true); }

TEST_F(KnownTrafficTest, AsksWhetherALastRecordIsPartOfATotal) { expect_true_bytes(1071713, true); }

TEST_F(KnownTrafficTest, AsksWhetherRoundedCopiesLengthenAStream) {
  for (const int seed : {1055478, 2034302, 2156988}) expect_true_bytes(seed, true);
}

TEST_F(KnownTrafficTest, StopsWhereUnnamedViewsAreMixedEvenly) {
  for (const int seed : {2019016, 2105718}) expect_true_bytes(seed);
  for (const int seed : {2040207, 2158898, 2250446, 3057390}) expect_true_bytes(seed, true);
}

// Two of its records look like one that was rounded both ways, and only the user can say that they are not.
TEST_F(KnownTrafficTest, EqualRecordsMayFollowOneAnotherAmongExactCopies) {
  KnownTraffic traffic(549631, true);
  traffic.named = true;
  options_ = {.map = map_};
  EXPECT_THAT(refusal(try_import(ImportFormat::kNfdump, traffic.text())),
              testing::HasSubstr("--repeats keep"));
  options_.repeats = Repeats::kKeep;
  import_rows(ImportFormat::kNfdump, traffic.text());
  EXPECT_EQ(report_.kept.bytes.value, traffic.bytes());
}

TEST_F(KnownTrafficTest, TheFullestViewIsACloseEstimate) {
  int estimates = 0;
  for (int seed = 1; seed <= 500; ++seed) {
    KnownTraffic traffic(seed);
    if (!traffic.views_blend()) continue;
    options_ = {.map = map_, .fullest_view = true};
    const Result<ImportReport> report = import_as_told(traffic);
    ASSERT_TRUE(report) << "seed " << seed;
    EXPECT_LE(std::abs(report->kept.bytes.value - traffic.bytes()), traffic.bytes() / 50) << "seed " << seed;
    estimates += traffic.named ? 0 : 1;
  }
  EXPECT_GT(estimates, 50);
}

TEST_F(KnownTrafficTest, UnnamedExportersThatCutAFlowAtTheirOwnInstantsCountOnceOrStop) {
  constexpr int kSeeds = 1000;
  int read = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    Random random(seed);
    const std::int64_t length_ms = random.between(50, 12'000);
    const std::int64_t first_ms = random.between(0, 999);
    const std::int64_t grain_ms = random.chance(0.3) ? 1000 : 1;
    std::string text = "ts,td,pr,sa,sp,da,dp,ibyt\n";
    for (std::int64_t exporters = random.between(1, 3); exporters > 0; --exporters) {
      const std::int64_t clock_ms = 4 * random.between(0, 2);
      const std::int64_t period_ms = std::array{0, 1000, 5000}[random.below(3)];
      for (std::int64_t at = 0, ms = 0; at < length_ms; at += ms) {
        ms = std::min(length_ms - at, period_ms > 0 ? period_ms : random.between(200, 10'000));
        const std::int64_t start = (first_ms + clock_ms + at) / grain_ms * grain_ms;
        text += fmt::format("{}.{:03},{}.{:03},6,10.0.1.1,5,10.0.2.1,443,{}\n", 1'700'000'000 + start / 1000,
                            start % 1000, ms / 1000, ms % 1000, ms * 1000);
      }
    }
    options_ = {.map = map_};
    if (const Result<ImportReport> report = try_import(ImportFormat::kNfdump, text)) {
      EXPECT_EQ(report->kept.bytes.value, length_ms * 1000) << "seed " << seed << "\n" << text;
      ++read;
    }
  }
  EXPECT_GT(read, kSeeds * 4 / 5);
}

TEST_F(KnownTrafficTest, ACounterMayRestartInTheSecondOfItsLastUpdate) {
  for (const int seed : {40580, 1018653}) expect_true_bytes(seed);
  expect_true_bytes(1088117, true);
}

TEST_F(KnownTrafficTest, AStartMayFallOnAWholeSecondWithoutRounding) {
  for (const int seed : {93754, 103934}) expect_true_bytes(seed);
}

TEST_F(KnownTrafficTest, ACopyWhoseStartIsRoundedToTheNextSecondCountsOnce) {
  const auto twice = [](double seconds) {
    return fmt::format(
        "ts,td,pr,sa,sp,da,dp,ibyt,ra\n"
        "1700000000,{0},6,10.0.1.1,5,10.0.2.1,443,1000,192.0.2.1\n"
        "1700000001,{0},6,10.0.1.1,5,10.0.2.1,443,1000,192.0.2.1\n",
        seconds);
  };
  for (const double seconds : {0.01, 1.0, 1.9, 2.0, 4.0}) {
    const bool may_follow = seconds < 2;
    options_ = {.map = map_};
    EXPECT_EQ(refusal(try_import(ImportFormat::kNfdump, twice(seconds))).contains("--repeats"), may_follow)
        << seconds;
    for (const Repeats repeats : {Repeats::kSkip, Repeats::kKeep}) {
      options_.repeats = repeats;
      import_rows(ImportFormat::kNfdump, twice(seconds));
      EXPECT_EQ(report_.kept.bytes, Bytes(may_follow && repeats == Repeats::kKeep ? 2000 : 1000)) << seconds;
    }
  }
}

TEST_F(KnownTrafficTest, UnnamedExportersMayCutABriefFlowWithinOneSecond) {
  std::string text = "ts,td,pr,sa,sp,da,dp,ibyt\n";
  for (const int ms : {171, 618, 284, 505})
    text += fmt::format("1700000000,0.{0},6,10.0.1.1,5,10.0.2.1,443,{0}000\n", ms);
  options_ = {.map = map_};
  EXPECT_THAT(refusal(try_import(ImportFormat::kNfdump, text)), testing::HasSubstr("names no exporter"));
  options_.repeats = Repeats::kKeep;
  import_rows(ImportFormat::kNfdump, text);
  EXPECT_EQ(report_.kept.bytes, Bytes(1'578'000));
}

TEST_F(KnownTrafficTest, ABriefRecordMayBeTheNextTwoAsAnotherExporterSawThem) {
  std::string text = "ts,td,pr,sa,sp,da,dp,ibyt\n";
  for (int start = 1'700'000'000; const int ms : {1430, 1000, 430})
    text += fmt::format("{},{},6,10.0.1.1,5,10.0.2.1,443,{}000\n", start++, ms / 1000.0, ms);
  options_ = {.map = map_};
  EXPECT_THAT(refusal(try_import(ImportFormat::kNfdump, text)), testing::HasSubstr("names no exporter"));
}

TEST_F(KnownTrafficTest, EqualSecondsOfAStreamAreNoCopies) {
  const auto expect_all_bytes = [&](double seconds, const std::vector<int>& counts, int copies) {
    std::string text = "ts,td,pr,sa,sp,da,dp,ibyt,ra\n";
    Bytes sent;
    for (int start = 1'700'000'000; const int count : counts) {
      for (int copy = 0; copy < copies; ++copy)
        text += fmt::format("{},{},6,10.0.1.1,5,10.0.2.1,443,{},192.0.2.1\n", start, seconds, count);
      sent += Bytes(count);
      ++start;
    }
    import_rows(ImportFormat::kNfdump, text);
    EXPECT_EQ(report_.kept.bytes, sent) << counts.size() << " records, " << copies << " of each";
  };
  for (const auto repeats : {std::optional<Repeats>(), std::optional(Repeats::kSkip)}) {
    options_ = {.map = map_, .repeats = repeats};
    for (const int copies : {1, 2}) {
      expect_all_bytes(1.01, std::vector(200, 1500), copies);
      expect_all_bytes(1.0, {1000, 2000, 2000, 3000}, copies);
    }
  }
}

TEST_F(KnownTrafficTest, ASampledCounterWrapsBeforeItsRateIsApplied) {
  options_ = {.map = map_, .counters = Counters::kTotals};
  const std::string text = goflow2_line({.duration = 60s, .bytes = 4'000'000'000, .sampling_rate = 10}) +
                           goflow2_line({.duration = 120s, .bytes = 1'000'000'000, .sampling_rate = 10});
  EXPECT_THAT(refusal(try_import(ImportFormat::kGoflow2, text)),
              testing::HasSubstr("in:2: this record's total"));
  for (const auto& [falls, sent] :
       {std::pair(Falls::kWrap, 52'949'672'960), {Falls::kRestart, 50'000'000'000}}) {
    options_.falls = falls;
    import_rows(ImportFormat::kGoflow2, text);
    EXPECT_EQ(report_.kept.bytes, Bytes(sent));
  }
}

TEST_F(KnownTrafficTest, TwoEqualUpdatesAreNoCopies) {
  options_ = {.map = map_, .counters = Counters::kIncrements};
  for (const char* exporter : {"192.0.2.1", "0.0.0.0"}) {
    import_rows(ImportFormat::kGoflow2, goflow2_line({.duration = 1s, .exporter = exporter}) +
                                            goflow2_line({.duration = 2s, .exporter = exporter}));
    EXPECT_EQ(report_.kept.bytes, Bytes(2000));
  }
}

TEST_F(KnownTrafficTest, TotalsNeedPorts) {
  options_ = {.map = map_, .counters = Counters::kTotals};
  EXPECT_THAT(
      refusal(try_import(ImportFormat::kNfdump, "ts,td,sa,da,ibyt\n1700000000,1,10.0.1.1,10.0.2.1,7\n")),
      testing::HasSubstr("in:2: --counters totals needs ports"));
}

}  // namespace
}  // namespace heliostat
