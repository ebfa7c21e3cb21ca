#include "base/random.h"
#include "formats/reservation_file.h"
#include "formats/store/external_sorter.h"
#include "formats/store/slab_store.h"
#include "trace/file_fixture.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::string kHeader = "start_us,src,dst,bytes,duration_us\n";

class TraceTest : public FileTest {
 protected:
  Result<Trace> load(std::string_view text) { return Trace::load(folder_.write("t.csv", text), 8); }
};

TEST_F(TraceTest, SortsRowsByStartThenLine) {
  const Trace trace = must(load(kHeader + "20,1,2,300,5\n10,3,*,200,100\n10,0,7,100,\n"));
  EXPECT_THAT(rows_of(trace), ElementsAre(TraceRow{10us, 100us, Bytes(200), 3, TorId(3), kAllTors},
                                          TraceRow{10us, 0us, Bytes(100), 4, TorId(0), TorId(7)},
                                          TraceRow{20us, 5us, Bytes(300), 2, TorId(1), TorId(2)}));
  EXPECT_EQ(trace.row_count(), 3);
  EXPECT_EQ(trace.bytes(), Bytes(600));
  EXPECT_EQ(trace.length(), 110us);
}

TEST_F(TraceTest, KeepsLocalBytesOutOfEveryOtherFigure) {
  const Trace trace = must(load(kHeader + "0,1,2,5,1\n900,4,4,70,1\n800,1,2,0,1\n"));
  EXPECT_EQ(trace.local_bytes(), Bytes(70));
  EXPECT_EQ(trace.bytes(), Bytes(5));
  EXPECT_EQ(trace.row_count(), 1);
  EXPECT_EQ(trace.length(), 1us);
}

TEST_F(TraceTest, AHeaderAloneIsAnEmptyTrace) {
  EXPECT_THAT(rows_of(must(load(kHeader))), testing::IsEmpty());
}

TEST_F(TraceTest, ReadsFilesAsPeopleSaveThem) {
  for (const char* text : {
           "bytes,note,dst,src,start_us\n1500,x,2,1,7\n",
           "\xEF\xBB\xBFStart_US;Src;Dst;Bytes;Duration_us\r\n7;1;2;1500;0\r\n;;;;\r\n",
           "Last night, \"west\n\nstart (us)\tsrc\tdst\tbytes\n# a comment\n 7\t1\t2\t1500.0\t",
           "\"start_us\",note,src,dst,bytes\n\"7\",\"a, \"\"b\"\"\nc\",\"1\",2,\"1.5e3\"\n",
           "start_us,src,dst,bytes\nstart_us,src,dst,bytes\n7,1,2,1500\n",
       }) {
    std::vector<TraceRow> rows = rows_of(must(load(text)));
    for (TraceRow& row : rows) row.line = 0;
    EXPECT_THAT(rows, ElementsAre(TraceRow{7us, 0us, Bytes(1500), 0, TorId(1), TorId(2)})) << text;
  }
}

TEST_F(TraceTest, ARowThatMayBeginWithANameIsNotTakenForAComment) {
  for (const std::string first : {"job", "ticket", "#job"}) {
    const std::string header = first + ",start_us,src,dst,bytes\n";
    EXPECT_FALSE(load(header + "#4711,0,1,2,5,000\n"));
    EXPECT_THAT(refusal(load(header + "#4711,0,1,2,5\n")), HasSubstr("t.csv:2: \"#4711\" may be a name"));
  }
  for (const char* text :
       {"ticket,start_us,src,dst,bytes\n\"#4711\",0,1,2,5\n# 4712,0,1,2,9\n#a, b, c, d, e\n",
        "#ticket,start_us,src,dst,bytes\n1,0,1,2,5\n#ticket,start_us,src,dst,bytes\n",
        "start_us,src,dst,bytes\n0,1,2,5\n#0,1,2,9\n"})
    EXPECT_EQ(must(load(text)).bytes(), Bytes(5)) << text;
}

TEST_F(TraceTest, AReservedRateThatMayGroupThousandsIsRefused) {
  const auto read = [&](const std::string& rate) {
    return read_reserved_pairs(must(LineReader::open(folder_.write("p.csv", "src;dst;gbps\n0;1;" + rate))),
                               8);
  };
  EXPECT_THAT(refusal(read("1.200")), HasSubstr("Write 1200 or 1.2000"));
  for (const char* rate : {"1200", "1.2", "1.2000", "0.125"}) EXPECT_TRUE(read(rate)) << rate;
}

TEST_F(TraceTest, NamesLineAndCauseOfABadRow) {
  for (const auto& [row, cause] : std::initializer_list<std::pair<const char*, const char*>>{
           {"0,8,1,5,1", "src: there is no ToR 8 in a fabric of 8"},
           {"0,*,1,5,1", "src: \"*\" is not a plain number"},
           {"#DIV/0!,1,2,5,1", "start_us: \"#DIV/0!\" is not a plain number"},
           {"0,1,,5,1", "dst: the value is missing"},
           {"-4,1,2,5,1", "start_us: \"-4\" is not between"},
           {"0,1,2,5,0.5", "duration_us: \"0.5\" is not a whole number"},
           {"0,1,2,1,500,10", "the row has 6 fields, but the header has 5"},
           {"0,1,2", "the row has 3 fields"},
           {"0,1,2,\"5,1", "a quote is never closed"},
           {"0,1,2,99999999999999999999,1", "bytes: \"99999999999999999999\" is not between"},
           {"1700000000000000,1,2,5,1", "the row ends more than 366 days"},
       }) {
    EXPECT_THAT(refusal(load(kHeader + "0,1,2,3,4\n" + row + "\n")),
                HasSubstr(std::string("t.csv:3: ") + cause));
  }
}

TEST_F(TraceTest, NamesWhatIsWrongWithAFlowsServers) {
  const std::string header = "start_us,src,dst,bytes,duration_us,src_server,dst_server,servers_per_tor\n";
  EXPECT_EQ(rows_of(must(load(header + "0,1,2,5,,3,0,4\n"))).at(0).servers, (ServerEnds{3, 0, 4}));
  for (const auto& [row, cause] : std::initializer_list<std::pair<const char*, const char*>>{
           {"0,1,2,5,,4,0,4", "src_server: \"4\" is not between 0 and 3"},
           {"0,1,2,5,,1,,4", "dst_server: the value is missing"},
           {"0,1,2,5,,0,0,0", "servers_per_tor must be at least 1"},
           {"0,1,2,5,9,0,0,4", "a row with a duration has its own rate"},
       }) {
    EXPECT_THAT(refusal(load(header + row)), HasSubstr(std::string("t.csv:2: ") + cause));
  }
  EXPECT_THAT(refusal(load("start_us,src,dst,bytes,servers_per_tor\n0,1,2,5,4\n")),
              HasSubstr("needs the columns src_server and dst_server"));
}

// Several megabytes, which are parsed in chunks. Row `i` starts at `i` microseconds.
std::string many_rows(int first, int end, std::string_view note) {
  std::string text;
  for (int i = first; i < end; ++i) text += fmt::format("{},{},7,1000000,10,{}\n", i, i % 7, note);
  return text;
}
const std::string kNotedHeader = "start_us,src,dst,bytes,duration_us,note\n";

TEST_F(TraceTest, ALongFileMayTurnToQuotesOfManyLinesAndEndOutOfOrder) {
  const std::vector<TraceRow> rows =
      rows_of(must(load(kNotedHeader + many_rows(1, 120'000, "") +
                        many_rows(120'000, 200'000, "\"\n\n\na,b,c,d,e,f,g,h,i\n\"") + many_rows(0, 1, ""))));
  ASSERT_EQ(rows.size(), 200'000);
  for (int i = 0; const TraceRow& row : rows) ASSERT_EQ(row.start, 1us * i++);
  EXPECT_EQ(rows[119'999].line, 120'000);
}

TEST_F(TraceTest, NamesTheFirstBadRowOfALongFile) {
  const std::string good = many_rows(0, 100'000, "");
  EXPECT_THAT(refusal(load(kNotedHeader + good + "1700000000000000,1,2,5,1\n0,9,1,5,1\n" + good + "x\n")),
              HasSubstr("t.csv:100002: the row ends more than"));
}

TEST_F(TraceTest, NamesWhatTheHeaderLacks) {
  EXPECT_THAT(refusal(load("")), HasSubstr("t.csv:1: no header names the columns start_us, src, dst, bytes"));
  EXPECT_THAT(refusal(load("title\nstart_us,src,bytes\n")),
              HasSubstr("t.csv:2: the header has no column dst"));
  EXPECT_THAT(refusal(load("start_us,src,dst,bytes,src\n")), HasSubstr("the column src twice"));
  EXPECT_THAT(refusal(load("start_us,src,dst,bytes,duration_ms\n")), HasSubstr("must be duration_us"));
  EXPECT_THAT(refusal(Trace::load(folder_.path("none"), 8)), HasSubstr("none: cannot open: No such file"));
}

TEST_F(TraceTest, RefusesAColumnThatMayBeAMisnamedDuration) {
  for (const std::string name :
       {"dur_us", "Dur", "duraton_us", "Flow Duration", "elapsed", "length_ms", "end_us"}) {
    const std::string header = "start_us,src,dst,bytes," + name;
    EXPECT_THAT(refusal(load(header + "\n0,1,2,5,9\n")),
                HasSubstr("t.csv:1: the column \"" + name + "\" must be duration_us"));
    EXPECT_EQ(rows_of(must(load(header + ",duration_us\n0,1,2,5,9,\n"))).at(0).duration, 0us);
  }
}

TEST_F(TraceTest, IgnoresOtherColumnsOfATraceWithoutDurations) {
  const Trace trace = must(load("start_us,src,dst,bytes,length,procedure,status,rtt_us\n0,1,2,5,9,9,9,9\n"));
  EXPECT_EQ(rows_of(trace).at(0).duration, 0us);
}

TEST_F(TraceTest, RefusesTotalsThatCouldOverflow) {
  std::string text = kHeader;
  for (int row = 0; row < 1000; ++row) text += "0,1,2,10000000000000000,1\n";
  EXPECT_THAT(refusal(load(text)), HasSubstr("t.csv:463: the trace holds more than"));
}

TEST(TraceCursors, EachYieldsItsOwnRowsInOrderAcrossSlabs) {
  constexpr std::size_t kTors = 50;
  Random random(1);
  std::vector<TraceRow> rows;
  for (std::uint64_t line = 0; line < 2 * SlabStore::kSlabRows + 77; ++line) {
    const Duration start = random.between(0ns, 5000ns);
    rows.push_back({start, 1us, Bytes(line + 1), line, TorId(random.below(kTors - 1)), kAllTors});
  }
  const Trace trace = must(Trace::from_rows(rows, kTors));
  std::ranges::stable_sort(rows, {}, &TraceRow::start);
  for (const auto& [first, end] : {std::pair(0, 50), {0, 1}, {7, 31}, {48, 50}, {49, 50}, {9, 9}}) {
    std::vector<TraceRow> expected = rows;
    std::erase_if(expected,
                  [&](const TraceRow& row) { return row.src.value < first || row.src.value >= end; });
    EXPECT_TRUE(rows_of(trace, TorId(first), TorId(end)) == expected) << first << " to " << end;
  }
}

TEST(TraceCursors, OutliveTheirTrace) {
  const TraceRow row{1us, 1us, Bytes(9), 2, TorId(0), TorId(1)};
  const auto cursor = must(Trace::from_rows({row}, 2)).rows(TorId(0), TorId(2));
  EXPECT_EQ(cursor->next(), row);
  EXPECT_EQ(cursor->next(), std::nullopt);
}

TEST(ExternalSorter, MergesAnyNumberOfRuns) {
  for (const int count : {0, 1, 700, 701, 5000}) {
    Random random(count);
    ExternalSorter<std::int64_t> sorter(700);
    std::vector<std::int64_t> expected(count);
    for (std::int64_t& item : expected) ASSERT_TRUE(sorter.add(item = random.between(0, 3000)));
    std::vector<std::int64_t> sorted;
    ASSERT_TRUE(sorter.drain([&](std::int64_t item) -> Result<> {
      sorted.push_back(item);
      return {};
    }));
    std::ranges::sort(expected);
    EXPECT_EQ(sorted, expected);
  }
}

}  // namespace
}  // namespace heliostat
