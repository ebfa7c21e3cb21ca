#include "formats/notice_file.h"

#include "trace/file_fixture.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kNoticeHeader = "notice_us,start_us,src,dst,bytes,duration_us\n";

class NoticeFileTest : public FileTest {
 protected:
  Result<NoticeFile> load(std::string_view text, Duration flight = 10ms) {
    return NoticeFile::load(folder_.write("n.csv", text), 8, flight);
  }
  Result<NoticeFile> load_rows(std::string_view rows, Duration flight = 10ms) {
    return load(fmt::format("{}{}", kNoticeHeader, rows), flight);
  }

  // Each as "job told start src dst bytes duration".
  static std::vector<std::string> listed(const NoticeFile& file) {
    std::vector<std::string> rows;
    for (NoticeFile::Cursor cursor(file); const std::optional<NoticeRow> row = cursor.next();) {
      rows.push_back(fmt::format("{} {} {} {} {} {} {}", file.jobs().at(row->job), whole_us(row->told),
                                 whole_us(row->start), row->src, row->dst, row->bytes.value,
                                 whole_us(row->duration)));
    }
    return rows;
  }

  static Result<JobNotices> sent(std::string_view text) {
    return read_job_notices(LineReader::from_text("body", text), 8, "mine", 2);
  }
};

TEST_F(NoticeFileTest, RowsComeInTheOrderInWhichTheyAreToldEvenIfThatIsAfterTheirStart) {
  EXPECT_THAT(listed(must(load_rows("900,100,0,1,5,10\n20,700,2,3,6,\n"))),
              ElementsAre("trace 20 700 2 3 6 0", "trace 900 100 0 1 5 10"));
}

TEST_F(NoticeFileTest, ColumnsAreFoundByNameInAFileFromASpreadsheet) {
  EXPECT_THAT(listed(must(load("\xef\xbb\xbfPlan\r\nJob;Bytes;DST;SRC;Start (us);Notice (us)\r\n;;;;;\r\n"
                               "a-1;1e3;1;0;50;5\r\n;7;2;3;60;6\r\n"))),
              ElementsAre("a-1 5 50 0 1 1000 0", "trace 6 60 3 2 7 0"));
}

TEST_F(NoticeFileTest, ADistantNoticeWaitsUntilTheControllerCouldActOnIt) {
  const std::string_view row = "0,9000000,0,1,5,10\n";
  EXPECT_THAT(listed(must(load_rows(row))), ElementsAre("trace 8500000 9000000 0 1 5 10"));
  EXPECT_THAT(listed(must(load_rows(row, 1s))), ElementsAre("trace 1000000 9000000 0 1 5 10"));
}

TEST_F(NoticeFileTest, RowsThatNameNoCircuitAreLeftOut) {
  EXPECT_TRUE(must(load_rows("0,1,0,*,5,1\n0,1,2,2,5,1\n0,1,0,1,0,1\n")).empty());
}

TEST_F(NoticeFileTest, ARowOfSeveralDaysKeepsItsRateForTheFirst) {
  EXPECT_THAT(listed(must(load_rows("0,0,0,1,3000,259200000000\n"))),
              ElementsAre("trace 0 0 0 1 1000 86400000000"));
}

TEST_F(NoticeFileTest, ScalingChangesOnlyTheBytesOfAFileOfAnyLength) {
  std::string rows;
  for (int told = 10'000; told > 0; --told) rows += fmt::format("{},20000,0,1,100,10\n", told);
  const std::vector<std::string> scaled = listed(must(must(load_rows(rows)).scaled(2.5)));
  ASSERT_EQ(scaled.size(), 10'000);
  EXPECT_EQ(scaled.front(), "trace 1 20000 0 1 250 10");
  EXPECT_EQ(scaled.back(), "trace 10000 20000 0 1 250 10");
}

TEST_F(NoticeFileTest, AnErrorNamesTheLineAndTheCause) {
  EXPECT_THAT(refusal(load("start_us,src,dst,bytes\n1,0,1,5\n")), HasSubstr("notice_us"));
  EXPECT_THAT(refusal(load_rows("-1,1,0,1,5,1\n")), HasSubstr("n.csv:2: notice_us"));
  EXPECT_THAT(refusal(load_rows("1,1,0,8,5,1\n")), HasSubstr("n.csv:2: dst: there is no ToR 8"));
  EXPECT_THAT(refusal(load_rows("1,1800000000000000,0,1,5,1\n")), HasSubstr("not from 1970"));
  EXPECT_THAT(refusal(load("notice_us,start_us,src,dst,bytes,duration_ms\n")),
              HasSubstr("must be duration_us"));
  EXPECT_THAT(refusal(load("job,notice_us,start_us,src,dst,bytes\n=a,1,1,0,1,5\n")),
              HasSubstr("no name for a job"));
}

TEST_F(NoticeFileTest, AJobSendsItsOwnRowsWithinTheLimits) {
  const JobNotices read = must(sent("start_us,src,dst,bytes\n5,0,1,9\n6,1,1,9\n"));
  EXPECT_EQ(read.rows.at(0).counted_from(Time(1s)),
            (Notice{Time(1s + 5us), 0s, Bytes(9), TorId(0), TorId(1)}));
  EXPECT_EQ(read.ignored, 1);
  EXPECT_THAT(refusal(sent("job,start_us,src,dst,bytes\nyours,5,0,1,9\n")),
              HasSubstr("body:2: the row is for job"));
  EXPECT_THAT(refusal(sent("start_us,src,dst,bytes\n86400000001,0,1,9\n")), HasSubstr("24 hours ahead"));
  EXPECT_THAT(refusal(sent("start_us,src,dst,bytes\n1,0,1,9\n2,0,1,9\n3,0,1,9\n")),
              HasSubstr("body:4: a job may"));
}

}  // namespace
}  // namespace heliostat
