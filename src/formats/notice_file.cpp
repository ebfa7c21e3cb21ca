#include "formats/notice_file.h"

#include <map>

#include "formats/scaling.h"
#include "formats/store/external_sorter.h"
#include "formats/trace_file.h"

namespace heliostat {
namespace {

constexpr std::size_t kNoticesPerBlock = 4096;
constexpr std::size_t kToldColumn = kJobRowColumns;
constexpr std::size_t kJobColumn = kTraceColumns;
constexpr std::size_t kAfterColumn = kTraceColumns + 2;

// The forecast looks a few flights ahead.
constexpr Duration kLeastHorizon = 500ms;
constexpr std::int64_t kFlightsInHorizon = 8;

Result<CsvReader> open_notices(LineReader lines, bool timed) {
  return open_job_rows(std::move(lines), {{{"notice_us"}, timed}});
}

// Empty for a row that names no circuit.
Result<std::optional<NoticeRow>> parse_notice(const CsvReader& csv, std::size_t tors) {
  if (!csv.text(kAfterColumn).empty())
    return csv.lines().error(
        "a notice needs a known start, so it cannot have an `after`; in a trace, the column `announce` has "
        "such a row announced");
  const TraceRow row = HELIO_TRY(parse_delayed_row(csv, tors));
  if (row.start + row.duration > kMaxTraceLength) {
    return csv.lines().error(
        "the row ends more than {} days ahead; times count from the start, not from 1970",
        kMaxTraceLength / 24h);
  }
  return notice_of(row);
}

class NoticeWriter {
 public:
  Result<> add(const NoticeRow& row) {
    block_.push_back(row);
    return block_.size() == kNoticesPerBlock ? flush() : Result<>();
  }

  // Null if there are no rows.
  Result<std::shared_ptr<ScratchFile>> finish() {
    if (!block_.empty()) HELIO_TRY(flush());
    return file_->size_bytes() > 0 ? file_ : nullptr;
  }

 private:
  Result<> flush() {
    HELIO_TRY(file_->append(std::span(block_)));
    block_.clear();
    return {};
  }

  std::shared_ptr<ScratchFile> file_ = std::make_shared<ScratchFile>();
  std::vector<NoticeRow> block_;
};

}  // namespace

std::optional<NoticeRow> notice_of(const TraceRow& row) {
  if (row.dst == kAllTors || row.dst == row.src || row.bytes == Bytes()) return std::nullopt;
  NoticeRow notice{
      .start = row.start, .duration = row.duration, .bytes = row.bytes, .src = row.src, .dst = row.dst};
  if (row.duration > kMaxNoticeSpan) {
    notice.duration = kMaxNoticeSpan;
    notice.bytes = Bytes(mul_div(row.bytes.value, notice.duration.count(), row.duration.count()));
  }
  return notice;
}

Duration notice_horizon(Duration flight) { return std::max(kLeastHorizon, kFlightsInHorizon * flight); }

Result<> check_job_name(std::string_view name) {
  if (is_job_name(name)) return {};
  return bad_input("{} is no name for a job: use up to {} letters and digits, and \"-_.\" after the first",
                   in_quotes(name), kMaxJobNameLength);
}

Result<JobNotices> read_job_notices(LineReader lines, std::size_t tors, std::string_view job,
                                    std::size_t most_rows) {
  CsvReader csv = HELIO_TRY(open_notices(std::move(lines), false));
  JobNotices notices;
  while (HELIO_TRY(csv.next())) {
    if (const std::string_view named = csv.text(kJobColumn); !named.empty() && named != job)
      return csv.lines().error("the row is for job {}, but this request is for {}", in_quotes(named), job);
    const std::optional<NoticeRow> row = HELIO_TRY(parse_notice(csv, tors));
    if (!row) {
      ++notices.ignored;
      continue;
    }
    if (row->start > kMaxNoticeSpan)
      return csv.lines().error("start_us: a notice may start {} hours ahead at most", kMaxNoticeSpan / 1h);
    if (notices.rows.size() == most_rows)
      return csv.lines().error("a job may hold {} notices at most", most_rows);
    notices.rows.push_back(*row);
  }
  return notices;
}

Result<NoticeFile> NoticeFile::load(const std::filesystem::path& path, std::size_t tors, Duration flight) {
  if (path.empty()) return NoticeFile();
  LineReader lines = HELIO_TRY(LineReader::open(path));
  CsvReader csv = HELIO_TRY(open_notices(std::move(lines), true));
  const Duration horizon = notice_horizon(flight);
  NoticeFile file;
  std::map<std::string, std::uint32_t, std::less<>> job_numbers;
  ExternalSorter<NoticeRow> sorter;
  while (HELIO_TRY(csv.next())) {
    const Duration told = 1us * HELIO_TRY(csv.parse(kToldColumn, parse_whole, whole_us(kMaxTraceLength)));
    std::optional<NoticeRow> row = HELIO_TRY(parse_notice(csv, tors));
    if (!row) continue;
    const std::string_view job = csv.text(kJobColumn).empty() ? kDefaultJob : csv.text(kJobColumn);
    auto known = job_numbers.find(job);
    if (known == job_numbers.end()) {
      HELIO_TRY(csv.lines().locate(check_job_name(job)));
      known = job_numbers.emplace(job, file.jobs_.size()).first;
      file.jobs_.emplace_back(job);
    }
    row->job = known->second;
    row->told = std::max(told, row->start - horizon);
    HELIO_TRY(sorter.add(*row));
  }
  NoticeWriter writer;
  HELIO_TRY(sorter.drain([&](const NoticeRow& row) { return writer.add(row); }));
  file.store_ = HELIO_TRY(writer.finish());
  return file;
}

Result<NoticeFile> NoticeFile::scaled(double scale) const {
  ByteScaler scaler(scale);
  NoticeWriter writer;
  for (Cursor rows(*this); std::optional<NoticeRow> row = rows.next();) {
    row->bytes = scaler.scaled(row->bytes).value_or(kMaxRowBytes);
    HELIO_TRY(writer.add(*row));
  }
  NoticeFile file = *this;
  file.store_ = HELIO_TRY(writer.finish());
  return file;
}

std::optional<NoticeRow> NoticeFile::Cursor::next() {
  if (taken_ == block_.size()) {
    const std::uint64_t left = store_ ? (store_->size_bytes() - offset_bytes_) / sizeof(NoticeRow) : 0;
    if (left == 0) return std::nullopt;
    block_.resize(std::min<std::uint64_t>(left, kNoticesPerBlock));
    store_->read(offset_bytes_, std::span(block_));
    offset_bytes_ += block_.size() * sizeof(NoticeRow);
    taken_ = 0;
  }
  return block_[taken_++];
}

}  // namespace heliostat
