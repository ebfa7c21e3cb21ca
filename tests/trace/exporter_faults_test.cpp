// Records whose time is missing or wrong, and exporters that report the same bytes twice.
#include "trace/import_fixture.h"

namespace heliostat {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;

constexpr Duration kUptimeWrap = 1ms * (std::int64_t{1} << 32);

class ExporterFaultsTest : public ImportTest {
 protected:
  using enum ImportFormat;
  using Records = std::vector<SampleFlow>;

  ExporterFaultsTest() {
    options_.map = folder_.write("map.csv", "prefix,tor\n10.0.1.0/24,1\n10.0.2.0/24,2\n");
  }

  // The first record is on line 2.
  static std::string text_of(ImportFormat format, const Records& records) {
    std::string text(format == kNfdump ? kOldNfdumpHeader : "\n");
    for (const SampleFlow& flow : records)
      text += format == kNfdump ? old_nfdump_line(flow) : goflow2_line(flow);
    return text;
  }

  static std::string json_record(std::string_view keys) {
    return fmt::format(R"({{"src_addr":"10.0.1.1","dst_addr":"10.0.2.1","src_port":1,{}}})"
                       "\n",
                       keys);
  }

  // The file is refused with `message`, or with --skip-malformed gives `rows` and that message as a warning.
  void expect_wrong(ImportFormat format, const std::string& text, const std::string& message,
                    const auto& rows) {
    options_.skip_malformed = false;
    EXPECT_THAT(refusal(try_import(format, text)), HasSubstr(message));
    options_.skip_malformed = true;
    EXPECT_THAT(import_rows(format, text), rows);
    EXPECT_THAT(report_.warnings, Contains(HasSubstr(message)));
  }
};

TEST_F(ExporterFaultsTest, NamesTheRecordWhoseTimeIsWrong) {
  const std::vector<std::pair<SampleFlow, std::string>> cases = {
      {{.start = -kUptimeWrap, .bytes = 9}, "starts 49.7 days before"},
      {{.start = kUptimeWrap, .bytes = 9}, "starts 49.7 days after"},
      {{.start = -3000 * 24h, .bytes = 9}, "starts 3000.0 days before"},
      {{.start = 3000 * 24h, .bytes = 9}, "starts 3000.0 days after"},
      {{.start = -kUptimeWrap, .duration = kUptimeWrap + 1s, .bytes = 9000}, "lasts 49.7 days"},
      {{.duration = kUptimeWrap, .bytes = 9000, .exporter = "192.0.2.2"}, "lasts 49.7 days"}};
  for (const ImportFormat format : {kNfdump, kGoflow2}) {
    for (const auto& [wrong, cause] : cases) {
      expect_wrong(format, text_of(format, {{}, wrong}), "in:3: the record " + cause,
                   ElementsAre("0,1,2,1000,500000"));
      expect_wrong(format, text_of(format, {wrong, {}}), "in:2: the record " + cause,
                   ElementsAre("0,1,2,1000,500000"));
      EXPECT_EQ(skipped(SkipCause::kMalformed), 1);
    }
  }
}

TEST_F(ExporterFaultsTest, AStoppedClockIsWrongEvenInMostRecords) {
  Records records = {{}, {.start = 1s, .bytes = 2000}};
  for (int port = 1; port <= 5; ++port) records.push_back({.start = -900 * 24h, .src_port = port});
  expect_wrong(kNfdump, text_of(kNfdump, records), "in:4: the record starts 900.0 days before", SizeIs(2));
}

TEST_F(ExporterFaultsTest, ASkippedRecordDoesNotHideACoarseClock) {
  options_.skip_malformed = true;
  EXPECT_THAT(
      import_rows(kGoflow2, text_of(kGoflow2, {{.duration = 0s}, {.start = -kUptimeWrap, .bytes = 1}})),
      ElementsAre("0,1,2,1000,1000000"));
}

TEST_F(ExporterFaultsTest, SimulatorsFilesAreCheckedToo) {
  options_.map.clear();
  const std::string message = "the record starts 11.6 days after";
  expect_wrong(kHtsim, "0 1 5 0\n0 1 5 1e15\n0 1 5 1000\n", "in:2: " + message, SizeIs(2));
  expect_wrong(kConnections, "0->1 start 0 size 6\n0->1 start 1e18 size 5\n", "in:2: " + message, SizeIs(1));
  expect_wrong(kCoflow, "2 2\n1 0 1 0 1 1:2\n2 1e9 1 0 1 1:1\n", "in:3: " + message, SizeIs(1));
}

TEST_F(ExporterFaultsTest, TrueGapsCanBeImported) {
  const std::string two_captures = text_of(kNfdump, {{}, {.start = 7 * 24h, .duration = 48h}});
  options_.max_gap = 7 * 24h;
  EXPECT_THAT(import_rows(kNfdump, two_captures), SizeIs(2));
  options_ = {};
  EXPECT_THAT(import_rows(kTrace, "start_us,src,dst,bytes\n0,0,1,5\n9e12,0,1,5\n"), SizeIs(2));
}

TEST_F(ExporterFaultsTest, ALongRecordingWithoutGapsIsKeptWhole) {
  Records records;
  for (int hour = 100; hour >= 0; --hour) records.push_back({.start = 1h * hour, .duration = 1h});
  EXPECT_THAT(import_rows(kGoflow2, text_of(kGoflow2, records)), SizeIs(records.size()));
  EXPECT_THAT(report_.warnings, Not(Contains(HasSubstr("clock"))));
}

TEST_F(ExporterFaultsTest, WarnsOfAnHourOfSilenceAsWhenClocksChange) {
  EXPECT_THAT(import_rows(kNfdump, text_of(kNfdump, {{}, {.start = 1h}})), SizeIs(2));
  EXPECT_THAT(report_.warnings,
              Contains(HasSubstr("no traffic in the 60.0 minutes before the record of line 3")));
}

TEST_F(ExporterFaultsTest, WarnsOfExportersWhoseClocksDisagree) {
  const auto record = [](int exporter, int end, int received) {
    return json_record(
        fmt::format(R"("SamplerAddress":"192.0.2.{}","TimeFlowEnd":{},"TimeReceived":{},"Bytes":1)", exporter,
                    1'700'000'000 + end, 1'700'000'000 + received));
  };
  import_rows(kGoflow2, record(1, 0, 15) + record(2, 0, 3615));
  EXPECT_THAT(report_.warnings,
              Contains(HasSubstr("exporter of line 2 is 60.0 minutes behind that of line 1")));
  import_rows(kGoflow2, record(1, 0, 9000) + record(2, 0, 9060) + record(2, 1, 20'000));
  EXPECT_THAT(report_.warnings, Not(Contains(HasSubstr("clock"))));
}

TEST_F(ExporterFaultsTest, ARecordWithoutATimeIsSkippedOnlyWhenAsked) {
  EXPECT_THAT(refusal(try_import(kNfdump, "ts,td,sa,da,ibyt\n0,0,10.0.1.1,10.0.2.1,7\n")),
              HasSubstr("in:2: the record has no start, end or time of receipt (--skip-malformed"));
  options_.skip_malformed = true;
  for (const char* times : {"0000-00-00 00:00:00.000,0.000", ",", "0,0", "1970-01-01 01:00:00,1714528800.0",
                            "1969-12-31 19:00:00.000,0.000"}) {
    EXPECT_THAT(
        import_rows(kNfdump, fmt::format("ts,td,sa,da,ibyt\n2024-05-01 02:00:00,1,10.0.1.1,10.0.2.1,7\n"
                                         "{},10.0.1.1,10.0.2.1,5\n",
                                         times)),
        ElementsAre("0,1,2,7,1000000"));
    EXPECT_EQ(skipped(SkipCause::kNoTime), 1) << times;
  }
  for (const char* start :
       {"0", "null", R"("")", R"("0001-01-01T00:00:00Z")", R"("1970-01-01T01:00:00+01:00")"}) {
    EXPECT_THAT(
        import_rows(kGoflow2, text_of(kGoflow2, {{}}) +
                                  json_record(fmt::format(R"("bytes":5,"time_flow_start_ns":{})", start))),
        SizeIs(1));
    EXPECT_EQ(skipped(SkipCause::kNoTime), 1) << start;
  }
}

TEST_F(ExporterFaultsTest, ARecordWithoutAnEndHasNoDuration) {
  for (const char* end : {"0000-00-00 00:00:00.000,0.000", ",", "1970-01-01 00:00:00,-1714528800.001"}) {
    EXPECT_THAT(
        import_rows(
            kNfdump,
            fmt::format("ts,te,td,sa,da,ibyt\n2024-05-01 02:00:00.001,{},10.0.1.1,10.0.2.1,7\n", end)),
        ElementsAre("0,1,2,7,10000"));
  }
}

TEST_F(ExporterFaultsTest, AnEmptyDurationIsTakenFromTheEndOrRefused) {
  EXPECT_THAT(import_rows(kNfdump, "ts,te,td,sa,da,ibyt\n1700000000,1700000002,,10.0.1.1,10.0.2.1,7\n"),
              ElementsAre("0,1,2,7,2000000"));
  EXPECT_THAT(refusal(try_import(kNfdump, "ts,td,sa,da,ibyt\n1700000000,,10.0.1.1,10.0.2.1,7\n")),
              HasSubstr("in:2: td: the value is missing"));
}

TEST_F(ExporterFaultsTest, ATimeZoneIsApplied) {
  EXPECT_THAT(
      import_rows(kGoflow2, json_record(R"("bytes":5,"time_flow_start_ns":"2024-03-31T01:59:59.5+01:00",)"
                                        R"("time_flow_end_ns":"2024-03-30T20:30:01-04:30")")),
      ElementsAre("0,1,2,5,1500000"));
}

TEST_F(ExporterFaultsTest, AFlowRecordedAtIngressAndEgressCountsOnce) {
  const auto record = [](std::string_view key, int direction, int bytes) {
    return json_record(fmt::format(R"("{}":{},"bytes":{},"sampler_address":"192.0.2.1",)"
                                   R"("TimeFlowStart":1700000000,"TimeFlowEnd":1700000001)",
                                   key, direction, bytes));
  };
  for (const char* key : {"flow_direction", "FlowDirection"})
    EXPECT_THAT(import_rows(kGoflow2, record(key, 0, 90) + record(key, 1, 99)),
                ElementsAre("0,1,2,99,1000000"));
  for (const ImportFormat format : {kNfdump, kGoflow2}) {
    EXPECT_THAT(import_rows(format, text_of(format, {{}, {}})), SizeIs(1));
    EXPECT_THAT(import_rows(format, text_of(format, {{}, {}, {.bytes = 1500, .exporter = "192.0.2.2"}})),
                ElementsAre("0,1,2,1500,500000"));
    EXPECT_THAT(import_rows(format, text_of(format, {{.duration = 0s}, {.duration = 0s}})), SizeIs(2));
  }
  const std::string no_ports = "1700000000,1,10.0.1.1,10.0.2.1,7,192.0.2.1\n";
  EXPECT_THAT(import_rows(kNfdump, "ts,td,sa,da,ibyt,ra\n" + no_ports + no_ports), SizeIs(2));
}

TEST_F(ExporterFaultsTest, BytesThatAnExporterAlwaysMirrorsAreNoReplies) {
  const Records records = {{.bytes = 7, .exporter = "192.0.2.2", .src_port = 1, .reply_bytes = 7},
                           {.bytes = 10, .src_port = 2, .reply_bytes = 10},
                           {.bytes = 8, .exporter = "192.0.2.2", .src_port = 3, .reply_bytes = 8},
                           {.bytes = 20, .src_port = 4, .reply_bytes = 20},
                           {.bytes = 9, .exporter = "192.0.2.2", .src_port = 5}};
  EXPECT_THAT(import_rows(kNfdump, text_of(kNfdump, records)),
              AllOf(SizeIs(7), Contains("0,2,1,7,500000"), Contains("0,2,1,8,500000")));
  EXPECT_EQ(report_.skipped[SkipCause::kMirrored].bytes, Bytes(30));
  EXPECT_THAT(report_.warnings, Contains(HasSubstr("the exporter of line 3 always gives out-bytes equal")));
}

TEST_F(ExporterFaultsTest, ARecordWithOnlyTheTimeOfReceiptIsPlacedThere) {
  EXPECT_THAT(
      import_rows(
          kNfdump,
          "ts,te,td,sa,da,ibyt,obyt,tr\n"
          "2024-05-01 02:00:00.001,2024-05-01 02:00:01,1,10.0.1.1,10.0.2.1,7,0,\n"
          "1970-01-01 00:00:00,1970-01-01 00:00:00,0.000,10.0.1.1,10.0.2.1,200,15,2024-05-01 02:00:00.395\n"),
      ElementsAre("0,1,2,7,1000000", "394000,1,2,200,10000", "394000,2,1,15,10000"));
}

TEST_F(ExporterFaultsTest, ATotalAfterTheUpdatesAddsNothing) {
  const Records records = {{.start = 117ms, .duration = 412ms, .bytes = 400},
                           {.start = 529ms, .duration = 207ms, .bytes = 500},
                           {.start = 117ms, .duration = 619ms, .bytes = 900}};
  EXPECT_THAT(import_rows(kGoflow2, text_of(kGoflow2, records)),
              ElementsAre("0,1,2,400,412000", "412000,1,2,500,207000"));
  import_rows(kNfdump, text_of(kNfdump, records));  // Whose starts are whole seconds.
  EXPECT_EQ(report_.kept.bytes, Bytes(900));
  import_rows(kNfdump, text_of(kNfdump, {records[0], {.start = 529ms, .duration = 207ms, .bytes = 100}}));
  EXPECT_EQ(report_.kept.bytes, Bytes(500));
}

TEST_F(ExporterFaultsTest, IncrementsThatBearTheFirstStartEachGetTheirOwnTime) {
  for (const char* exporter : {"192.0.2.1", "0.0.0.0"}) {
    // The first connection's counts happen to rise. The second shows what the exporter counts.
    const Records records = {{.duration = 60s, .bytes = 200, .exporter = exporter},
                             {.duration = 120s, .bytes = 201, .exporter = exporter},
                             {.duration = 60s, .bytes = 50, .exporter = exporter, .src_port = 2},
                             {.duration = 120s, .bytes = 49, .exporter = exporter, .src_port = 2},
                             {.duration = 121s, .bytes = 1, .exporter = exporter, .src_port = 2}};
    EXPECT_THAT(import_rows(kNfdump, text_of(kNfdump, records)),
                ElementsAre("0,1,2,200,60000000", "0,1,2,50,60000000", "60000000,1,2,201,60000000",
                            "60000000,1,2,49,60000000", "120000000,1,2,1,1000000"));
  }
}

TEST_F(ExporterFaultsTest, CountsThatNeverFallAreReadOnlyAsTheUserSays) {
  const std::string text = text_of(
      kGoflow2,
      {{.duration = 60s, .bytes = 200}, {.duration = 120s, .bytes = 500}, {.duration = 180s, .bytes = 510}});
  EXPECT_THAT(refusal(try_import(kGoflow2, text)), AllOf(HasSubstr("in:3: "), HasSubstr("--counters")));
  options_.counters = Counters::kTotals;
  EXPECT_THAT(import_rows(kGoflow2, text),
              ElementsAre("0,1,2,200,60000000", "60000000,1,2,300,60000000", "120000000,1,2,10,60000000"));
  options_.counters = Counters::kIncrements;
  import_rows(kGoflow2, text);
  EXPECT_EQ(report_.kept.bytes, Bytes(1210));
}

TEST_F(ExporterFaultsTest, OneIdleOrRestartedCounterDoesNotTurnTotalsIntoIncrements) {
  for (const auto& [second, third, sent] : {std::tuple(500, 500, 500), {100, 130, 630}}) {
    Records records = {{.duration = 60s, .bytes = 500, .src_port = 2},
                       {.duration = 120s, .bytes = second, .src_port = 2},
                       {.duration = 180s, .bytes = third, .src_port = 2}};
    for (int minute = 1; minute <= 10; ++minute)
      records.push_back({.duration = 1min * minute, .bytes = std::int64_t{1000} * minute});
    options_.counters.reset();
    EXPECT_THAT(refusal(try_import(kGoflow2, text_of(kGoflow2, records))), HasSubstr("--counters"));
    options_.counters = Counters::kTotals;
    import_rows(kGoflow2, text_of(kGoflow2, records));
    EXPECT_EQ(report_.kept.bytes, Bytes(10'000 + sent));
  }
}

TEST_F(ExporterFaultsTest, InstantsThatAreAlikeAndNameNoExporterAreReadOnlyAsTheUserSays) {
  const auto records = [](std::initializer_list<std::pair<double, int>> seconds_and_bytes) {
    std::string text = "ts,td,pr,sa,sp,da,dp,ibyt\n";
    for (const auto& [second, bytes] : seconds_and_bytes)
      text += fmt::format("{:.3f},0,6,10.0.1.1,1,10.0.2.1,2,{}\n", 1.7e9 + second, bytes);
    return text;
  };
  EXPECT_THAT(import_rows(kNfdump, records({{0, 7}, {0, 8}, {5, 7}})), SizeIs(3));
  const std::string text = records({{0, 7}, {0, 8}, {0, 7}, {0.004, 7}, {5, 7}});
  EXPECT_THAT(refusal(try_import(kNfdump, text)), AllOf(HasSubstr("in:4: "), HasSubstr("--repeats")));
  options_.repeats = Repeats::kSkip;
  EXPECT_THAT(import_rows(kNfdump, text), SizeIs(3));
  options_.repeats = Repeats::kKeep;
  EXPECT_THAT(import_rows(kNfdump, text), SizeIs(5));
}

TEST_F(ExporterFaultsTest, RepliesThatMayBeEchoesAreReadOnlyAsTheUserSays) {
  const std::string text =
      "ts,td,pr,sa,da,ibyt,obyt\n1700000000,1,ICMP,10.0.1.1,10.0.2.1,84,84\n"
      "1700000001,1,17,10.0.1.1,10.0.2.1,900,900\n";
  EXPECT_THAT(refusal(try_import(kNfdump, text)), AllOf(HasSubstr("in:2: "), HasSubstr("--replies")));
  options_.replies = Repeats::kSkip;
  EXPECT_THAT(import_rows(kNfdump, text), SizeIs(2));
  options_.replies = Repeats::kKeep;
  EXPECT_THAT(import_rows(kNfdump, text), SizeIs(4));
}

TEST_F(ExporterFaultsTest, KeepingSamplesDoesNotKeepCopiedReplies) {
  options_.repeats = Repeats::kKeep;
  EXPECT_THAT(import_rows(kNfdump,
                          "ts,td,pr,sa,da,ibyt,obyt\n1700000000,1,6,10.0.1.1,10.0.2.1,84,84\n"
                          "1700000001,1,6,10.0.1.1,10.0.2.1,900,900\n"),
              SizeIs(2));
  EXPECT_THAT(report_.warnings, Contains(HasSubstr("taken for a copy")));
}

TEST_F(ExporterFaultsTest, EqualCountsThatComeEverySecondAreUpdatesAndNotCopies) {
  for (const char* exporter : {"192.0.2.1", "0.0.0.0"}) {
    Records records;
    for (int second = 1; second <= 60; ++second)
      records.push_back({.duration = 1s * second, .bytes = 150, .exporter = exporter});
    const std::string text = text_of(kNfdump, records);
    options_.counters.reset();
    EXPECT_THAT(refusal(try_import(kNfdump, text)), HasSubstr("--counters"));
    for (const auto& [counters, sent] : {std::pair(Counters::kIncrements, 9000), {Counters::kTotals, 150}}) {
      options_.counters = counters;
      import_rows(kNfdump, text);
      EXPECT_EQ(report_.kept.bytes, Bytes(sent)) << exporter;
    }
  }
}

TEST_F(ExporterFaultsTest, NamesARecordThatNoRackCouldSend) {
  for (const ImportFormat format : {kNfdump, kGoflow2}) {
    expect_wrong(format, text_of(format, {{}, {.bytes = 700'000'000'000'000, .src_port = 2}}),
                 "in:3: the record has 700000000000000 bytes in 0.5 s, which no rack can send", SizeIs(1));
  }
}

TEST_F(ExporterFaultsTest, AnIpv6PrefixCoversNoIpv4Address) {
  const std::string text = text_of(kNfdump, {{.dst = "203.0.113.20"}, {.dst = "2001:db8::1"}});
  options_.map = folder_.write("map.csv", "prefix,tor\n10.0.1.0/24,1\n::/0,3\n");
  EXPECT_THAT(import_rows(kNfdump, text), ElementsAre("0,1,3,1000,500000"));
  EXPECT_EQ(skipped(SkipCause::kUnmappedDestination), 1);
  options_.map = folder_.write("map.csv", "prefix,tor\n10.0.1.0/24,1\n::/0,3\n0.0.0.0/0,4\n");
  EXPECT_THAT(import_rows(kNfdump, text), ElementsAre("0,1,4,1000,500000", "0,1,3,1000,500000"));
}

TEST_F(ExporterFaultsTest, AnExporterIsTheSameHoweverItsAddressIsWritten) {
  options_.map = folder_.write("map.csv", "prefix,tor,exporter\n10.0.1.0/24,1,192.0.2.10\n10.0.2.0/24,2,\n");
  for (const char* exporter : {"::192.0.2.10", "::ffff:192.0.2.10", "::c000:20a"})
    EXPECT_THAT(import_rows(kNfdump, text_of(kNfdump, {{.exporter = exporter}})), SizeIs(1)) << exporter;
}

TEST_F(ExporterFaultsTest, RefusesLocalTimesThatComeTwice) {
  const auto night = [](std::string_view first, std::string_view second) {
    return fmt::format("ts,td,sa,da,ibyt\n{},1,10.0.1.1,10.0.2.1,7\n{},1,10.0.1.1,10.0.2.1,8\n", first,
                       second);
  };
  for (const std::string& text : {night("2024-10-27 02:59:58", "2024-10-27 02:00:01"),     // Germany
                                  night("2024-10-27 02:00:01", "2024-10-27 02:00:02"),     // The same, sorted
                                  night("2025-11-02 01:50:00", "2025-11-02 01:10:00"),     // New York
                                  night("2024-04-06 23:50:00", "2024-04-06 23:10:00"),     // Chile
                                  night("2024-10-31 23:50:00", "2024-10-31 23:10:00"),     // Egypt
                                  night("2024-11-03 00:50:00", "2024-11-03 00:10:00")}) {  // Cuba
    options_.utc = false;
    EXPECT_THAT(refusal(try_import(kNfdump, text)),
                AllOf(HasSubstr("in:2: this local time comes twice"), HasSubstr("TZ=UTC")));
    options_.utc = true;
    EXPECT_THAT(import_rows(kNfdump, text), SizeIs(2));
  }
  options_.utc = false;
  for (const std::string& text : {night("2024-10-20 02:59:58", "2024-10-20 02:00:01"),
                                  night("2024-10-27T02:59:58+02:00", "2024-10-27T02:00:01+01:00")})
    EXPECT_THAT(import_rows(kNfdump, text), SizeIs(2));
}

TEST_F(ExporterFaultsTest, WarnsOfRecordsThatLieHoursFromTheirReceipt) {
  import_rows(kNfdump,
              "ts,td,sa,da,ibyt,tr\n2024-05-01 14:00:00,1,10.0.1.1,10.0.2.1,7,2024-05-01 02:00:01\n");
  EXPECT_THAT(report_.warnings, Contains(HasSubstr("line 2 ends 12.0 hours after it was received")));
}

}  // namespace
}  // namespace heliostat
