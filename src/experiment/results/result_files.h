// The files of a results folder, and how they are written.
#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <string_view>

#include "base/result.h"
#include "experiment/results/summary.h"
#include "formats/text/output_file.h"

namespace heliostat {

inline constexpr std::string_view kSummaryFile = "summary.json";
inline constexpr std::string_view kComparisonFile = "comparison.json";
inline constexpr std::string_view kChartsFile = "charts.json";
inline constexpr std::string_view kCircuitsFile = "circuits.csv";
inline constexpr std::string_view kScheduleFile = "schedule.jsonl";
inline constexpr std::string_view kFlowsFile = "flows.csv";
inline constexpr std::string_view kPairsFile = "pairs.csv";
inline constexpr std::string_view kJobsFile = "jobs.csv";
inline constexpr std::string_view kSeriesFile = "timeseries.csv";
inline constexpr std::string_view kSettingsFile = "settings.toml";
inline constexpr std::string_view kReportFile = "report.html";
inline constexpr std::string_view kLogFile = "nodes.log";
inline constexpr std::string_view kNodesFile = "nodes.json";
inline constexpr std::string_view kCapacityFile = "capacity.json";
inline constexpr std::string_view kCapacityPage = "capacity.html";

// How the pages begin, for begins_like().
inline constexpr std::string_view kPagePattern = "<title>Heliostat (report|capacity)</title>";

inline constexpr std::string_view kResultKind = "a result";  // In the seals of all but pages.

// A file written piece by piece, which appears under its name, sealed, only once committed. The first error
// is kept, so that a recorder need not check each row.
class ResultFile {
 public:
  // With an empty path, what is written is discarded.
  explicit ResultFile(const std::filesystem::path& path);

  void write(std::string_view text);
  template <class... Args>
  void print(fmt::format_string<Args...> format, Args&&... args) {
    line_.clear();
    fmt::format_to(fmt::appender(line_), format, std::forward<Args>(args)...);
    write({line_.data(), line_.size()});
  }
  void fail_if(Result<> outcome);
  Result<> commit();

 private:
  Result<std::unique_ptr<OutputFile>> file_;
  fmt::memory_buffer line_;
};

// Readers see the whole file or none of it.
Result<> write_whole_file(const std::filesystem::path& path, std::string_view text);
// Replaces only an unedited page of ours. One that has no seal is set aside.
Result<> write_page(const std::filesystem::path& path, std::string_view html);

// One of the JSON files above, of this version.
Result<Json> read_result_file(const std::filesystem::path& path);

}  // namespace heliostat
