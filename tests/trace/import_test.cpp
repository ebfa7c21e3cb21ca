// The simulators' formats, and reshaping.
#include "trace/import_fixture.h"

namespace heliostat {
namespace {

using enum ImportFormat;
using testing::ElementsAre;
using testing::HasSubstr;

const std::string kWrittenHeader = "start_us,src,dst,bytes,duration_us\n";

TEST_F(ImportTest, CoflowSplitsEachReducersBytesExactly) {
  EXPECT_THAT(import_rows(kCoflow, "9 2\n1 5 3 0 1 2 1 2:1.0\n2 2 1 4 2 5:0.5 6:2.0\n"),
              ElementsAre("2000,4,5,524288,0,2", "2000,4,6,2097152,0,2", "5000,0,2,349526,0,1",
                          "5000,1,2,349525,0,1"));
  EXPECT_EQ(report_.skipped[SkipCause::kSameTor].bytes, Bytes(349525));
  EXPECT_EQ(report_.written.tors, 9);
}

TEST_F(ImportTest, HtsimMapsHostsToTorsAndNeedsNoFinalNewline) {
  options_.hosts_per_tor = 6;
  EXPECT_THAT(import_rows(kHtsim, "62 66 560 182729\r\n6 11 9 0\r\n5 6 400 1999"),
              ElementsAre("1,0,1,400,0,5,0,6", "182,10,11,560,0,2,0,6"));
  EXPECT_EQ(skipped(SkipCause::kSameTor), 1);
}

TEST_F(ImportTest, ReshapingATraceKeepsItsServers) {
  options_.reshaping.scale = 2;
  EXPECT_THAT(import_rows(ImportFormat::kTrace,
                          "start_us,src,dst,bytes,duration_us,servers_per_tor,dst_server,src_server\n"
                          "1,0,1,10,5,,,\n2,0,1,30,,4,3,2\n"),
              ElementsAre("1,0,1,20,5,,,", "2,0,1,60,0,2,3,4"));
}

TEST_F(ImportTest, ATriggeredConnectionWaitsForTheOneThatFiresIt) {
  EXPECT_THAT(
      import_rows(kConnections,
                  "Nodes 4\nConnections 3\nTriggers 1\n0->1 id 1 start 7000000 size 20 send_done_trigger 1\n"
                  "3->2 start 0 size 10\n1->2 id 3 trigger 1 size 30\ntrigger id 1 oneshot\n"),
      ElementsAre("0,3,2,10,0,,,0,,,", "7,0,1,20,0,1,,0,,,", "0,1,2,30,0,2,1,0,,,"));
  EXPECT_EQ(report_.kept.bytes, Bytes(60));
}

TEST_F(ImportTest, ABarrierWaitsForAllAndAMultishotForOneAfterAnother) {
  EXPECT_THAT(
      import_rows(kConnections,
                  "trigger id 9 barrier count 2\n0->1 start 0 size 1 recv_done_trigger 9\n"
                  "1->0 start 0 size 2 send_done_trigger 9\n1->2 trigger 9 size 3\n"),
      ElementsAre("0,0,1,1,0,1,,0,,,", "0,1,0,2,0,2,,0,,,", "0,1,2,3,0,3,4,0,,,", "0,0,0,0,0,4,1 2,0,,,"));
  EXPECT_THAT(
      import_rows(kConnections,
                  "0->2 trigger 1 size 2 send_done_trigger 1\n0->3 trigger 1 size 3 send_done_trigger 1\n"
                  "0->1 start 0 size 1 send_done_trigger 1\ntrigger id 1 multishot\n"),
      ElementsAre("0,0,2,2,0,1,3,0,,,", "0,0,3,3,0,2,1,0,,,", "0,0,1,1,0,3,,0,,,"));
}

TEST_F(ImportTest, ATriggerThatCannotFireIsRefusedByLine) {
  const auto refusal_of = [&](std::string_view text) { return refusal(try_import(kConnections, text)); };
  EXPECT_THAT(refusal_of("0->1 trigger 1 size 5\n"), HasSubstr("in:1: trigger 1 is not declared"));
  EXPECT_THAT(
      refusal_of(
          "trigger id 1 barrier count 2\n1->0 start 0 size 5 send_done_trigger 1\n0->1 trigger 1 size 5\n"),
      HasSubstr("in:3: trigger 1 must be fired 2 times"));
  EXPECT_THAT(refusal_of("trigger id 1 oneshot\n0->1 trigger 1 size 5 send_done_trigger 1\n"),
              HasSubstr("in:2: the triggers form a cycle"));
  EXPECT_THAT(refusal_of("trigger id 1 sometimes\n"), HasSubstr("in:1: expected: trigger id N"));
}

TEST_F(ImportTest, AnEndlessConnectionNeedsALength) {
  constexpr std::string_view kText = "0->1 start 0.000000 size 0\n2->1 start 5000000 size 40\n";
  options_.skip_malformed = true;
  EXPECT_THAT(refusal(try_import(kConnections, kText)), HasSubstr("in:1: a flow of size 0 never ends"));
  options_.matrix.endless_bytes = Bytes(900);
  EXPECT_THAT(import_rows(kConnections, kText), ElementsAre("0,0,1,900,0", "5,2,1,40,0"));
  EXPECT_THAT(refusal(try_import(kHtsim, "1 2 3 4\n")),
              HasSubstr("--endless-bytes is for --format connections"));
}

TEST_F(ImportTest, ReadsTheAttributesOfHtsimsForks) {
  EXPECT_THAT(
      import_rows(
          kConnections,
          "0->1 id 1 msg start 0 size 1\n0->1 id 1 msg 2 start 0 size 2\n0->1 addon start 0 size 3 addon\n"),
      ElementsAre("0,0,1,1,0", "0,0,1,2,0", "0,0,1,3,0"));
}

TEST_F(ImportTest, AnIdOrPriorityMayBeAnyWordAndAStartOfZeroNeedsNoUnit) {
  EXPECT_THAT(import_rows(kConnections, "0->1 id a1 start 0.0e+01 size 1 prio -1\n"),
              ElementsAre("0,0,1,1,0"));
}

TEST_F(ImportTest, AnUnknownAttributeIsIgnoredOnlyByName) {
  constexpr std::string_view kText = "0->1 msg class gold start 0 lossy size 5\n";
  options_.skip_malformed = true;
  for (const char* name : {"class", "lossy"}) {
    EXPECT_THAT(refusal(try_import(kConnections, kText)),
                testing::AllOf(HasSubstr(name), HasSubstr("--ignore-attribute")));
    options_.matrix.ignored_attributes.emplace_back(name);
  }
  EXPECT_THAT(import_rows(kConnections, kText), ElementsAre("0,0,1,5,0"));
}

TEST_F(ImportTest, StartsThatAllLieWithinAMicrosecondNeedAUnit) {
  constexpr std::string_view kText = "0->1 start 0 size 1\n0->1 start 15 size 2\n";
  EXPECT_THAT(refusal(try_import(kConnections, kText)), HasSubstr("in:2: in picoseconds"));
  options_.matrix.start_unit = StartUnit::kMicroseconds;
  EXPECT_THAT(import_rows(kConnections, kText), ElementsAre("0,0,1,1,0", "15,0,1,2,0"));
  options_.matrix.start_unit = StartUnit::kPicoseconds;
  EXPECT_THAT(import_rows(kConnections, kText), ElementsAre("0,0,1,1,0", "0,0,1,2,0"));
}

TEST_F(ImportTest, SaysThatAMatrixsFailedLinksAreLeftOut) {
  import_rows(kConnections,
              "Failures 1\n0->1 start 0 size 1\nfailure switch_type AGG switch_id 0 link_id 1\n");
  EXPECT_THAT(report_.warnings, ElementsAre(HasSubstr("failed links were left out (1 of them)")));
}

TEST_F(ImportTest, NamesLineAndCauseAndWritesNothing) {
  for (const auto& [format, text, cause] :
       std::initializer_list<std::tuple<ImportFormat, const char*, const char*>>{
           {kCoflow, "4 2\n1 0 1 0 1 1:1.0\n", "in:2: the header promises 2 coflows, but the file has 1"},
           {kCoflow, "4 1\n1 0 2 0 1 1:1.0\n", "in:2: number of reducers"},
           {kCoflow, "4 1\n1 0 1 4 1 1:1.0\n", "in:2: host: \"4\" is not between 0 and 3"},
           {kHtsim, "1 2 3 4\n1 2 3\n", "in:2: expected four numbers"},
           {kHtsim, "1 40000 3 4\n", "in:1: host 40000 would be on ToR 40000"},
           {kHtsim, "1 1 3 4\n", "no traffic is left to import; records: 1 read, 1 same_tor"},
           {kConnections, "Connections 2\n0->1 start 0 size 1\n", "in:2: the header promises 2 connections"},
           {kConnections, "0->1 start 0\n", "in:1: expected: src->dst"},
           {kConnections, "0->1 start 0 size 1 size 2\n", "in:1: \"size\" is given twice"},
           {kNfdump, "", "--format nfdump needs --map"},
       }) {
    EXPECT_THAT(refusal(try_import(format, text)), HasSubstr(cause));
    EXPECT_FALSE(exists(folder_.path("out.csv")));
  }
}

TEST_F(ImportTest, SkipsMalformedRecordsOnlyWhenAsked) {
  options_.skip_malformed = true;
  EXPECT_THAT(import_rows(kHtsim, "oops\n1 2 3 4000\n1 2\n"), ElementsAre("4,1,2,3,0"));
  EXPECT_EQ(skipped(SkipCause::kMalformed), 2);
  EXPECT_THAT(report_.warnings, ElementsAre(HasSubstr("in:1: expected four numbers")));
}

TEST_F(ImportTest, RefusesToReplaceItsInput) {
  options_.input = folder_.write("t.csv", kWrittenHeader + "0,0,1,5,0\n");
  EXPECT_THAT(refusal(import_trace(options_, folder_.path("./t.csv"))), HasSubstr("would replace an input"));
}

TEST_F(ImportTest, ACutTakesItsShareOfRowsThatStraddleIt) {
  options_.reshaping = {.from = 100us, .to = 200us};
  EXPECT_THAT(
      import_rows(kTrace, kWrittenHeader +
                              "0,0,1,4000,400\n50,0,1,9,50\n100,1,0,7,0\n150,1,*,100,100\n200,1,0,8,0\n"),
      ElementsAre("0,0,1,1000,100", "0,1,0,7,0", "50,1,*,50,50"));
  EXPECT_EQ(skipped(SkipCause::kOutsideCut), 2);
}

TEST_F(ImportTest, SpeedKeepsBytesAndNeverTurnsAStreamIntoAFlow) {
  options_.reshaping.speed = 10;
  EXPECT_THAT(import_rows(kTrace, kWrittenHeader + "100,0,1,50,1000\n200,0,1,60,3\n300,0,1,70,0\n"),
              ElementsAre("10,0,1,50,100", "20,0,1,60,1", "30,0,1,70,0"));
}

TEST_F(ImportTest, ScalingCarriesItsRoundingForward) {
  options_.reshaping.scale = 0.25;
  std::string text = kWrittenHeader;
  for (int row = 0; row < 1000; ++row) text += "0,0,1,5,0\n";
  import_rows(kTrace, text);
  EXPECT_EQ(report_.written.bytes, Bytes(1250));
}

TEST_F(ImportTest, TilesLieSideBySide) {
  options_.reshaping.tiles = 2;
  EXPECT_THAT(import_rows(kTrace, kWrittenHeader + "0,0,2,5,1\n1,1,*,7,1\n"),
              ElementsAre("0,0,2,5,1", "0,3,5,5,1", "1,1,0,3,1", "1,4,3,3,1", "1,1,2,4,1", "1,4,5,4,1"));
  EXPECT_THAT(refusal(try_import(kTrace, kWrittenHeader + "0,0,*,5,1\n")), HasSubstr("no other ToR"));
  options_.reshaping.tiles = 11'000;
  EXPECT_THAT(refusal(try_import(kTrace, kWrittenHeader + "0,0,2,5,1\n")), HasSubstr("would pass the limit"));
}

}  // namespace
}  // namespace heliostat
