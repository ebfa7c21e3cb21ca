// Importing from nfdump and goflow2.
#include "base/random.h"
#include "experiment/trace/import/prefix_map.h"
#include "trace/import_fixture.h"

namespace heliostat {
namespace {

using enum ImportFormat;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Flows = std::vector<SampleFlow>;

std::string file_of(std::string_view header, std::string (*line)(const SampleFlow&), const Flows& flows) {
  std::string text(header);
  for (const SampleFlow& flow : flows) text += line(flow);
  return text;
}
std::string old_nfdump(const Flows& flows) { return file_of(kOldNfdumpHeader, old_nfdump_line, flows); }
std::string new_nfdump(const Flows& flows) { return file_of(kNewNfdumpHeader, new_nfdump_line, flows); }
std::string goflow2(const Flows& flows) { return file_of("", goflow2_line, flows); }

constexpr const char* kSecondExporter = "192.0.2.2";

class FlowRecordsTest : public ImportTest {
 protected:
  FlowRecordsTest() { use_map("prefix,tor\n10.0.1.0/24,1\n10.0.2.0/24,2\n2001:db8:3::/48,3\n"); }
  void use_map(std::string_view text) { options_.map = folder_.write("map.csv", text); }

  void expect_in_every_layout(const Flows& flows, const auto& rows) {
    EXPECT_THAT(import_rows(kNfdump, old_nfdump(flows)), rows);
    EXPECT_THAT(import_rows(kNfdump, new_nfdump(flows)), rows);
    EXPECT_THAT(import_rows(kGoflow2, goflow2(flows)), rows);
  }
};

TEST_F(FlowRecordsTest, SpreadsEachRecordOverItsDurationFromTheFirst) {
  expect_in_every_layout(
      {{.start = 7s, .duration = 2500ms, .src = "2001:db8:3::9", .bytes = 70}, {.start = 5s}},
      ElementsAre("0,1,2,1000,500000", "2000000,3,2,70,2500000"));
}

TEST_F(FlowRecordsTest, NfdumpsSummaryTrailerIsNoRecordEvenInJoinedFiles) {
  const std::string trailer =
      "Summary\nflows,bytes,packets,avg_bps,avg_pps,avg_bpp\n1,1000,10,16000,20,100\n";
  const std::string joined = old_nfdump({{}}) + trailer + old_nfdump({}) + "No matching flows\n" + trailer +
                             old_nfdump({{.start = 9s}}) + trailer;
  EXPECT_EQ(import_rows(kNfdump, joined).size(), 2);
  EXPECT_EQ(report_.read.records, 2);
}

TEST_F(FlowRecordsTest, NfdumpColumnsMayBeChosenByTheUser) {
  EXPECT_THAT(
      import_rows(
          kNfdump,
          "bytes,dstAddr,srcAddr,lastSeen,firstSeen\n9,10.0.1.1,10.0.2.1,1700000001.250,1700000000.125\n"),
      ElementsAre("0,2,1,9,1125000"));
}

TEST_F(FlowRecordsTest, NfdumpsFastLayoutCountsMilliseconds) {
  EXPECT_THAT(import_rows(kNfdump,
                          "cnt,af,firstSeen,lastSeen,proto,srcAddr,srcPort,dstAddr,dstPort,packets,bytes\n"
                          "1,2,1700000000125,1700000001250,6,10.0.2.1,40,10.0.1.1,443,1,9\n"
                          "2,2,1700000000132,1700000000135,6,10.0.1.1,41,10.0.2.1,443,1,8\n"),
              ElementsAre("0,2,1,9,1125000", "7000,1,2,8,3000"));
}

TEST_F(FlowRecordsTest, ReplyBytesFlowTheOtherWay) {
  EXPECT_THAT(import_rows(kNfdump, old_nfdump({{.reply_bytes = 40}})),
              ElementsAre("0,1,2,1000,500000", "0,2,1,40,500000"));
}

TEST_F(FlowRecordsTest, SamplingRatesApplyExactlyOnce) {
  const Flows flows = {{.sampling_rate = 1024},
                       {.start = 1001ms, .exporter = kSecondExporter, .src_port = 2, .sampling_rate = 0}};
  EXPECT_THAT(import_rows(kGoflow2, goflow2(flows)),
              ElementsAre("0,1,2,1024000,500000", "1001000,1,2,1000,500000"));
  EXPECT_THAT(report_.warnings, ElementsAre(HasSubstr("sampling rate of 0")));

  options_.sampling_rate = 10;
  EXPECT_THAT(import_rows(kGoflow2, goflow2(flows)),
              ElementsAre("0,1,2,1024000,500000", "1001000,1,2,10000,500000"));
  EXPECT_THAT(report_.warnings, IsEmpty());
  EXPECT_THAT(refusal(try_import(kNfdump, old_nfdump(flows))), HasSubstr("scaled already"));
}

TEST_F(FlowRecordsTest, ReadsGoflow2sOlderKeysAndPrefersTheirMilliseconds) {
  EXPECT_THAT(
      import_rows(
          kGoflow2,
          R"({"TimeFlowStart":1700000000,"TimeFlowEnd":1700000002,"TimeFlowStartMs":1700000000900,)"
          R"("TimeFlowEndMs":1700000002100,"Bytes":5,"SamplingRate":2,"SrcAddr":"10.0.1.1","DstAddr":"10.0.2.1"})"),
      ElementsAre("0,1,2,10,1200000"));
}

TEST_F(FlowRecordsTest, AFlowSeenByTwoExportersCountsOnce) {
  expect_in_every_layout({{}, {.start = 3ms, .exporter = kSecondExporter}}, ElementsAre("0,1,2,1000,500000"));
  EXPECT_EQ(skipped(SkipCause::kDuplicate), 1);
}

TEST_F(FlowRecordsTest, ExportersMayCutALongFlowAtDifferentInstants) {
  expect_in_every_layout({{.start = 0s, .duration = 60s, .bytes = 600},
                          {.start = 60s, .duration = 60s, .bytes = 600},
                          {.start = 0s, .duration = 30s, .bytes = 300, .exporter = kSecondExporter},
                          {.start = 30s, .duration = 60s, .bytes = 600, .exporter = kSecondExporter},
                          {.start = 90s, .duration = 30s, .bytes = 290, .exporter = kSecondExporter}},
                         ElementsAre("0,1,2,600,60000000", "60000000,1,2,600,60000000"));
}

TEST_F(FlowRecordsTest, OtherConnectionsLaterRecordsAndChangesOfPathAreNoDuplicates) {
  expect_in_every_layout({{.duration = 10s},
                          {.duration = 10s, .exporter = kSecondExporter, .src_port = 2},
                          {.start = 10s, .duration = 10s},
                          {.start = 20s, .duration = 10s, .exporter = kSecondExporter}},
                         testing::SizeIs(4));
}

TEST_F(FlowRecordsTest, APathMayMoveAndMoveBack) {
  for (const Duration skew : {-1s, 0s, 1s}) {
    expect_in_every_layout({{.start = 0s, .duration = 60s},
                            {.start = 60s + skew, .duration = 60s, .exporter = kSecondExporter},
                            {.start = 120s, .duration = 60s}},
                           testing::SizeIs(3));
  }
}

TEST_F(FlowRecordsTest, ARecordThatBridgesAPauseIsStillADuplicate) {
  const auto bursts_of = [](Duration burst) -> Flows {
    return {{.start = 0s, .duration = burst},
            {.start = 60s - burst, .duration = burst},
            {.start = 1s, .duration = 60s, .bytes = 1990, .exporter = kSecondExporter}};
  };
  expect_in_every_layout(bursts_of(10s), ElementsAre("0,1,2,1000,10000000", "50000000,1,2,1000,10000000"));
  const auto rows = ElementsAre("0,1,2,1000,1000000", "59000000,1,2,1000,1000000");
  EXPECT_THAT(import_rows(kNfdump, old_nfdump(bursts_of(1s))), rows);
  EXPECT_THAT(import_rows(kGoflow2, goflow2(bursts_of(1s))), rows);
  // With no exporters, the long record may as well follow the first burst.
  EXPECT_THAT(refusal(try_import(kNfdump, new_nfdump(bursts_of(1s)))), HasSubstr("names no exporter"));
}

TEST_F(FlowRecordsTest, AnExporterInTheMapSettlesWhoseSamplesCount) {
  const Flows samples = {
      {.duration = 0s, .sampling_rate = 100},
      {.start = 1ms, .duration = 0s, .sampling_rate = 100},
      {.start = 2ms, .duration = 0s, .exporter = kSecondExporter, .sampling_rate = 100},
      {.start = 3ms, .duration = 0s, .exporter = kSecondExporter, .src_port = 2, .sampling_rate = 100}};
  EXPECT_EQ(import_rows(kGoflow2, goflow2(samples)).size(), 3);
  EXPECT_THAT(report_.warnings, Contains(HasSubstr("an exporter column")));

  use_map("prefix,tor,exporter\n10.0.1.0/24,1,192.0.2.1\n10.0.2.0/24,2,\n");
  EXPECT_THAT(import_rows(kGoflow2, goflow2(samples)),
              ElementsAre("0,1,2,100000,10000", "1000,1,2,100000,10000"));
  EXPECT_EQ(skipped(SkipCause::kOtherExporter), 2);
  EXPECT_THAT(refusal(try_import(kNfdump, new_nfdump(samples))),
              HasSubstr("in:2: the map names an exporter"));
}

TEST_F(FlowRecordsTest, CountsEverySkippedRecordByCause) {
  options_.skip_malformed = true;
  const Flows flows = {{},
                       {.src = "10.9.9.9"},
                       {.dst = "2001:db8:4::1"},
                       {.dst = "10.0.1.6"},
                       {.src = ""},
                       {.bytes = 0},
                       {.start = -kSampleEpoch, .duration = 0s}};
  for (const auto& [format, text] : {std::pair(kNfdump, new_nfdump(flows)), {kGoflow2, goflow2(flows)}}) {
    EXPECT_EQ(import_rows(format, text).size(), 1);
    using enum SkipCause;
    for (const SkipCause cause :
         {kUnmappedSource, kUnmappedDestination, kSameTor, kNoAddress, kNoBytes, kNoTime}) {
      EXPECT_EQ(skipped(cause), 1) << name_of(cause);
    }
  }
}

TEST_F(FlowRecordsTest, SaysWhenARecordingIsTooCoarse) {
  const Flows fine = {{.start = 1ms}, {.start = 1002ms, .src_port = 2}};
  import_rows(kNfdump, new_nfdump(fine));
  EXPECT_THAT(report_.warnings, IsEmpty());
  import_rows(kNfdump, old_nfdump(fine));
  EXPECT_THAT(
      report_.warnings,
      ElementsAre(HasSubstr("too coarse in time to judge a 10 ms loop: its records start on whole seconds")));
  import_rows(kGoflow2, goflow2({{.start = 1ms, .duration = 60s}}));
  EXPECT_THAT(report_.warnings,
              ElementsAre(HasSubstr("100% of its bytes are in records of a second or more")));
  EXPECT_THAT(import_rows(kNfdump, old_nfdump({{.duration = 0s}})), ElementsAre("0,1,2,1000,1000000"));
}

TEST_F(FlowRecordsTest, NamesLineAndCauseOfAMalformedRecord) {
  const std::string line = goflow2({{}});
  EXPECT_THAT(refusal(try_import(kGoflow2, line + line.substr(0, 500))),
              HasSubstr("in:2: each line must be one whole JSON"));
  EXPECT_THAT(refusal(try_import(kGoflow2, goflow2({{.duration = -1s}}))),
              HasSubstr("in:1: the flow ends before it starts"));
  EXPECT_THAT(refusal(try_import(kNfdump, new_nfdump({{.src = "10.0.1"}}))),
              HasSubstr("in:2: srcAddr: \"10.0.1\" is not an IP address"));
  EXPECT_THAT(
      refusal(try_import(kNfdump, new_nfdump({}) + "2023-02-30 00:00:00,1,6,10.0.1.1,1,10.0.2.1,1,1,1,1\n")),
      HasSubstr("in:2: firstSeen: "));
  EXPECT_THAT(refusal(try_import(kNfdump, old_nfdump({}) + old_nfdump_line({}).substr(0, 90))),
              HasSubstr("in:2: the row has"));
}

TEST_F(FlowRecordsTest, AFileOfManyChunksGivesEveryRecordAndItsFirstError) {
  Flows flows;
  for (int index = 0; index < 15'000; ++index) flows.push_back({.start = 1ms * index, .src_port = index});
  EXPECT_EQ(import_rows(kGoflow2, goflow2(flows)).size(), flows.size());
  flows[9'000].src = flows[11'000].src = "x";
  EXPECT_THAT(refusal(try_import(kGoflow2, goflow2(flows))), HasSubstr("in:9001: src_addr"));
}

TEST_F(FlowRecordsTest, TheLongestPrefixWins) {
  Random random(1);
  std::vector<int> expected(256, kNoTor.value);
  std::string text;
  for (int bits = 26, tor = 0; bits <= 32; ++bits) {
    const int size = 1 << (32 - bits);
    for (int first = 0; first < 256; first += size) {
      if (!random.chance(0.2)) continue;
      std::fill_n(expected.begin() + first, size, ++tor);
      text.insert(0, fmt::format("10.0.0.{}/{},{}\n", first, bits, tor));
    }
  }
  use_map("prefix,tor\nffff::/16,0\n" + text);
  const PrefixMap map = must(PrefixMap::load(options_.map));
  const IpAddress base = must(parse_address("::ffff:10.0.0.0"));
  for (int host = 0; host < 256; ++host) EXPECT_EQ(map.find(base + host).tor.value, expected[host]) << host;
  EXPECT_EQ(map.find(base + 256).tor, kNoTor);
  EXPECT_EQ(map.find(~IpAddress{0}).tor, TorId(0));
}

TEST_F(FlowRecordsTest, RefusesAMapThatContradictsItself) {
  use_map("prefix,tor\n10.0.1.0/24,1\n10.0.1.1/24,2\n");
  EXPECT_THAT(refusal(PrefixMap::load(options_.map)),
              HasSubstr("map.csv:3: line 2 gives the same prefix another ToR"));
  use_map("prefix,tor\n10.0.1.0/33,1\n");
  EXPECT_THAT(refusal(PrefixMap::load(options_.map)),
              HasSubstr("map.csv:2: prefix: \"33\" is not between 0 and 32"));
}

}  // namespace
}  // namespace heliostat
