// Reads notices (CSV): rows of a trace, each with the time at which the controller is told of it.
#pragma once

#include <memory>

#include "fabric/notice.h"
#include "formats/text/line_reader.h"
#include "formats/trace_row.h"

namespace heliostat {

class ScratchFile;

// Its times count from the start of the trace, or from the request that brought it.
struct NoticeRow {
  Duration told{};
  Duration start{};
  Duration duration{};
  Bytes bytes;
  TorId src;
  TorId dst;
  std::uint32_t job = 0;  // An index into NoticeFile::jobs().

  [[nodiscard]] Notice counted_from(Time origin) const { return {origin + start, duration, bytes, src, dst}; }
  friend auto operator<=>(const NoticeRow&, const NoticeRow&) = default;
};

// Empty for a row that names no circuit.
std::optional<NoticeRow> notice_of(const TraceRow& row);
// Telling of traffic earlier than this changes no decision. `flight` is Fabric::flight_time().
Duration notice_horizon(Duration flight);

Result<> check_job_name(std::string_view name);

// What one job sends to a running cluster. To send is to tell, so the column notice_us plays no part.
struct JobNotices {
  std::vector<NoticeRow> rows;
  std::uint64_t ignored = 0;  // Rows that name no circuit: of no bytes, to their own source, or to "*".
};
Result<JobNotices> read_job_notices(LineReader lines, std::size_t tors, std::string_view job,
                                    std::size_t most_rows);

// The notices of a trace. They are held in a temporary file, which copies share. Thread-safe.
//
// A notice whose start is far off is told shortly before the controller could first act on it. That changes
// no decision, and keeps a file of any length within the replicas' quotas.
class NoticeFile {
 public:
  static constexpr std::string_view kDefaultJob = "trace";

  // Yields rows in order of `told`. Not thread-safe. May outlive the file.
  class Cursor {
   public:
    explicit Cursor(const NoticeFile& file) : store_(file.store_) {}
    std::optional<NoticeRow> next();

   private:
    std::shared_ptr<const ScratchFile> store_;
    std::uint64_t offset_bytes_ = 0;
    std::vector<NoticeRow> block_;
    std::size_t taken_ = 0;
  };

  // An empty path gives no notices. `flight` is Fabric::flight_time().
  static Result<NoticeFile> load(const std::filesystem::path& path, std::size_t tors, Duration flight);
  // With `scale` times the bytes.
  [[nodiscard]] Result<NoticeFile> scaled(double scale) const;

  [[nodiscard]] bool empty() const { return store_ == nullptr; }
  [[nodiscard]] const std::vector<std::string>& jobs() const { return jobs_; }

 private:
  std::shared_ptr<const ScratchFile> store_;
  std::vector<std::string> jobs_;
};

}  // namespace heliostat
