#include "forecast/rig.h"

namespace heliostat {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class Announced : public testing::Test, protected ForecastRig {
 protected:
  Announced() : ForecastRig(Learning::kNone) {}

  [[nodiscard]] GuessScore score(std::string_view job) const { return forecaster.outlook(job).value().score; }
  [[nodiscard]] std::vector<int> beside(std::string_view job) const {
    const JobOutlook outlook = forecaster.outlook(job).value();
    std::vector<int> circuits;
    std::ranges::transform(outlook.awaited, std::back_inserter(circuits), &AwaitedPair::beside);
    return circuits;
  }

  // Six pairs each 200 ms for `rounds`, of which so many send.
  void play_rounds(std::string_view job, int rounds, int kept) {
    for (int round = 0; round < rounds; ++round) {
      const Duration start = now.time_since_epoch() + 60ms;
      for (int dst = 1; dst <= 6; ++dst) {
        announce(job, {notice(start, 80ms, dst)});
        if (dst <= kept) send(start, 80ms, dst);
      }
      run_to(start + 140ms);
    }
  }
};

TEST_F(Announced, CircuitsAreExpectedFromShortlyBeforeTheStartUntilTheTrafficComes) {
  announce("a", {notice(1s, 100ms, 1, 2.7)});
  send(1s, 100ms, 1, 3);
  EXPECT_THAT(expected_at(900ms), IsEmpty());
  EXPECT_EQ(forecaster.outlook("a").value().notices_ahead, 1);
  EXPECT_EQ(expected_at(960ms), Expected({{1, 3}}));
  EXPECT_EQ(forecaster.outlook("a").value().awaited.at(0).circuits, 3);
  EXPECT_THAT(expected_at(1005ms), IsEmpty());
  EXPECT_EQ(score("a").acted_right, 3);
}

TEST_F(Announced, ANoticeThatIsNotFulfilledLapsesAndCountsAsWrong) {
  announce("a", {notice(100ms, 100ms, 1, 2), notice(100ms, 100ms, 2, 2)});
  send(100ms, 100ms, 2, 1);
  EXPECT_THAT(expected_at(200ms), IsEmpty());
  EXPECT_EQ(score("a").right, 1);
  EXPECT_EQ(score("a").wrong, 3);
}

TEST_F(Announced, StreamsThatOverlapAddUpAndThoseThatFollowEachOtherDoNot) {
  announce("a", std::vector(10, notice(100ms, 100ms, 1, 0.2)));
  announce("a", {notice(80ms, 22ms, 2), notice(100ms, 100ms, 2), notice(100ms, 100ms, 3, 0.2)});
  announce("b", {notice(101ms, 100ms, 1)});
  EXPECT_EQ(expected_at(75ms), Expected({{1, 3}, {2, 1}}));
}

TEST_F(Announced, ALateNoticeCostsNeitherCircuitsNorTrust) {
  send(100ms, 100ms, 1);
  run_to(120ms);
  announce("a", {notice(100ms, 100ms, 1), notice(10ms, 50ms, 2)});
  run_to(1s);
  EXPECT_EQ(asked, 0);
  EXPECT_EQ(score("a").late, 2);
  EXPECT_EQ(score("a").confidence_percent, 100);
}

TEST_F(Announced, AJobIsRightAboutAPairThatWasSendingAlready) {
  send(0ms, 1s, 1);
  announce("a", {notice(200ms, 100ms, 1)});
  run_to(1s);
  EXPECT_EQ(score("a").right, 1);
}

TEST_F(Announced, ANoticeAddsToWhatThePairSendsUnannounced) {
  send(0ms, 1s, 1, 4);
  announce("a", {notice(200ms, 200ms, 1, 4)});
  send(230ms, 200ms, 1, 4);
  EXPECT_EQ(expected_at(180ms), Expected({{1, 8}}));
  EXPECT_EQ(forecaster.outlook("a").value().awaited.at(0).circuits, 4);
  EXPECT_EQ(forecaster.outlook("a").value().awaited.at(0).beside, 4);
  EXPECT_EQ(expected_at(225ms), Expected({{1, 8}})) << "the job is a little late";
  EXPECT_THAT(expected_at(235ms), IsEmpty());
  EXPECT_EQ(score("a").right, 4);
}

TEST_F(Announced, OtherTrafficCountsInFullWhereTheSixteenSpinesAreTooFew) {
  send(0ms, 1s, 1, 16);
  send(0ms, 1s, 2, 15);
  announce("a", {notice(200ms, 200ms, 1, 2), notice(200ms, 200ms, 2, 2)});
  EXPECT_EQ(expected_at(180ms), Expected({{1, 16}, {2, 16}}));
  EXPECT_THAT(beside("a"), testing::UnorderedElementsAre(16, 15));
}

TEST_F(Announced, AJobThatIsTooMuchForTheSpinesByItselfAwaitsThemAll) {
  announce("a", {notice(200ms, 200ms, 1, 20)});
  run_to(180ms);
  EXPECT_EQ(forecaster.outlook("a").value().awaited.at(0).circuits, 16);
  EXPECT_THAT(beside("a"), testing::ElementsAre(0));
}

TEST_F(Announced, AWithdrawalMakesRoomOnTheSpines) {
  announce("a", {notice(200ms, 200ms, 1, 16)});
  announce("b", {notice(200ms, 200ms, 1, 2)});
  run_to(180ms);
  EXPECT_THAT(beside("a"), testing::ElementsAre(2));
  EXPECT_THAT(beside("b"), testing::ElementsAre(16));
  withdraw("a");
  EXPECT_THAT(beside("b"), testing::ElementsAre(testing::Le(14)));
}

TEST_F(Announced, AnnouncedTrafficThatEndsFirstIsNotAddedTo) {
  announce("a", {notice(100ms, 100ms, 1, 4)});
  announce("b", {notice(200ms, 100ms, 1, 2)});
  send(100ms, 100ms, 1, 4);
  EXPECT_EQ(expected_at(180ms), Expected({{1, 2}}));
}

TEST_F(Announced, AJobIsNotBlamedForOtherTrafficThatEndsOrNeverComes) {
  send(0ms, 190ms, 1, 4);
  announce("liar", {notice(190ms, 100ms, 2, 4)});
  announce("a", {notice(200ms, 30ms, 1), notice(200ms, 30ms, 2)});
  send(200ms, 30ms, 1);
  send(215ms, 15ms, 2);
  run_to(1s);
  EXPECT_EQ(score("a").right, 2);
  EXPECT_EQ(score("a").wrong, 0);
}

TEST_F(Announced, AnotherJobsTrafficDoesNotEndANotice) {
  announce("a", {notice(100ms, 100ms, 1)});
  announce("b", {notice(135ms, 100ms, 1), notice(135ms, 100ms, 2)});
  run_to(98ms);
  announce("at short notice", {notice(110ms, 100ms, 2)});
  send(100ms, 100ms, 1);
  send(110ms, 100ms, 2);
  for (const int dst : {1, 2}) send(135ms, 100ms, dst);
  EXPECT_EQ(expected_at(134ms), Expected({{1, 2}, {2, 2}}));
  EXPECT_EQ(score("b").right, 0);
  EXPECT_THAT(expected_at(140ms), IsEmpty());
  EXPECT_EQ(score("b").right, 2);
}

TEST_F(Announced, AJobThatIsMostlyWrongIsIgnoredUntilItIsRightAgain) {
  play_rounds("a", 5, 2);
  const int before = asked;
  play_rounds("a", 20, 2);
  EXPECT_EQ(asked, before);
  EXPECT_FALSE(forecaster.outlook("a").value().trusted);
  play_rounds("b", 1, 6);
  EXPECT_EQ(asked, before + 6);
  play_rounds("a", 15, 6);
  EXPECT_GT(asked, before + 6);
}

TEST_F(Announced, WithdrawalLeavesOtherJobsAlone) {
  announce("a", {notice(100ms, 100ms, 1), notice(5s, 100ms, 1)});
  announce("b", {notice(100ms, 100ms, 2)});
  EXPECT_EQ(expected_at(70ms), Expected({{1, 1}, {2, 1}}));
  withdraw("a");
  EXPECT_EQ(expected_at(75ms), Expected({{2, 1}}));
  EXPECT_THAT(expected_at(4990ms), IsEmpty());
  EXPECT_EQ(score("a").wrong, 0);
  withdraw("unknown");
  EXPECT_FALSE(forecaster.outlook("unknown"));
}

TEST_F(Announced, AnyRateGivesAtMostACircuitASpine) {
  const Bytes most(std::numeric_limits<std::int64_t>::max());
  announce("a", {{Time(50ms), 5ms, most, TorId(0), TorId(1)},
                 {Time(50ms), 0s, most, TorId(0), TorId(2)},
                 {Time(50ms), kMaxNoticeSpan, most, TorId(0), TorId(3)}});
  EXPECT_EQ(expected_at(40ms), Expected({{1, 16}, {2, 16}, {3, 16}}));
}

TEST_F(Announced, HeldNoticesFollowACorrectionOfTheirClock) {
  announce("a", {notice(1h + 1s, 100ms, 1)});
  forecaster.set_notice_clock(1h);
  EXPECT_THAT(expected_at(900ms), IsEmpty());
  EXPECT_EQ(expected_at(960ms), Expected({{1, 1}}));
}

TEST_F(Announced, AFloodOfNoticesDoesNotHoldUpAnotherJobs) {
  announce("flood", std::vector(100'000, notice(10ms, 1s, 1, 0.001)));
  announce("a", {notice(20ms, 1s, 2)});
  EXPECT_GT(forecaster.advance(now, [](TorId) { return RowView(); }).work, 0);
  EXPECT_EQ(forecaster.outlook("a").value().notices_ahead, 0);
  EXPECT_GT(forecaster.outlook("flood").value().notices_ahead, 99'000);
}

TEST_F(Announced, AnExplanationNamesTheJobAndSaysIfItIsNotTrusted) {
  play_rounds("liar", 4, 0);
  const Duration start = now.time_since_epoch() + 40ms;
  announce("liar", {notice(start, 80ms, 1)});
  announce("new", {notice(start, 80ms, 2, 2)});
  run_to(start - 20ms);
  EXPECT_THAT(forecaster.explain(TorId(0), TorId(1)),
              HasSubstr("right about 0 of 24 circuits. Nothing is lit"));
  EXPECT_EQ(forecaster.explain(TorId(0), TorId(2)),
            " Job new expects it to need 2, and has been right about 0 of 0 circuits.");
  EXPECT_EQ(forecaster.explain(TorId(0), TorId(3)), "");
}

TEST_F(Announced, ANewJobReplacesAnIdleOneButNoneThatHoldsNotices) {
  for (std::size_t job = 0; job < kMaxJobs; ++job) announce(std::to_string(job), {notice(1h, 1s, 1)});
  withdraw("7");
  announce("new", {});
  EXPECT_FALSE(forecaster.outlook("7"));
  EXPECT_EQ(forecaster.totals().sources.size(), kMaxJobs);
}

TEST_F(Announced, AJobWithNoNoticesTakesThePlaceOfNoJobThatHasSome) {
  announce("soon", {notice(100ms, 100ms, 1)});
  for (std::size_t job = 1; job < kMaxJobs; ++job) announce(std::to_string(job), {notice(1h, 1s, 1)});
  announce("empty", {});
  run_to(90ms);
  announce("also empty", {});
  EXPECT_EQ(expected_at(95ms), Expected({{1, 1}}));
  for (std::size_t job = 1; job < kMaxJobs; ++job) ASSERT_TRUE(forecaster.outlook(std::to_string(job)));
}

TEST(NoticeBook, NewJobsCopyNoOtherJobsNotices) {
  forecasting::NoticeBook book;
  const forecasting::JobId first = book.find_or_add("first", {});
  book.add(Time(), first, std::array{Notice{.start = Time(1h)}});
  const Notice* held = &book.jobs()[first].held.front();
  for (std::size_t job = 1; job < kMaxJobs; ++job) {
    book.find_or_add(std::to_string(job), {});
    ASSERT_EQ(&book.jobs()[first].held.front(), held);
  }
}

TEST_F(Announced, ALongNoticeOfFewBytesGetsNoCircuit) {
  for (const Duration length : {Duration(1h), Duration(21h), kMaxNoticeSpan})
    announce("a", {{Time(50ms), length, Bytes(1000), TorId(0), TorId(1)}});
  EXPECT_THAT(expected_at(40ms), IsEmpty());
}

class AnnouncedInPieces : public Announced, public testing::WithParamInterface<Duration> {};

TEST_P(AnnouncedInPieces, ATrueTransferIsExpectedAndNeverWrong) {
  for (int dst = 1; dst <= 10; ++dst) {
    const Duration start = now.time_since_epoch() + 100ms;
    for (Duration piece = start; piece < start + 80ms; piece += GetParam())
      announce("a", {notice(piece, GetParam(), dst, 3)});
    send(start, 80ms, dst, 3);
    EXPECT_EQ(expected_at(start - 20ms), Expected({{dst, 3}}));
    run_to(start + 200ms);
  }
  EXPECT_EQ(score("a").wrong, 0);
}

INSTANTIATE_TEST_SUITE_P(Lengths, AnnouncedInPieces, testing::Values(400us, 2ms, 5ms, 20ms, 40ms));

TEST_F(Announced, TrueNoticesOfTransfersTooShortForACircuitCostNeitherCircuitsNorTrust) {
  for (Duration start = 100ms; start < 3s; start += 160ms) announce("a", {notice(start, 400us, 1, 20)});
  announce("a", {notice(3500ms, 100ms, 2, 2)});
  run_to(3400ms);
  EXPECT_EQ(asked, 0);
  EXPECT_EQ(expected_at(3480ms), Expected({{2, 2}}));
}

TEST_F(Announced, AWrongJobIsDistrustedUnderAnyNameAndARightOneEarnsTrustBack) {
  for (int step = 0; step < 5; ++step) play_rounds("wrong-" + std::to_string(step), 1, 0);
  const int before = asked;
  for (int step = 5; step < 20; ++step) play_rounds("wrong-" + std::to_string(step), 1, 0);
  EXPECT_EQ(asked, before);
  for (int step = 0; step < 20; ++step) play_rounds("right-" + std::to_string(step), 1, 6);
  EXPECT_GT(asked, before);
}

}  // namespace
}  // namespace heliostat
