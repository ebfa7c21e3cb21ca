#include "experiment/results/result_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <fstream>

namespace heliostat {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t kMostJsonBytes = 64 << 20;
constexpr int kMostJsonDepth = 32;

constexpr std::array kAllFiles = {kSummaryFile,  kComparisonFile, kReportFile, kChartsFile,  kCircuitsFile,
                                  kScheduleFile, kFlowsFile,      kSeriesFile, kSettingsFile};

}  // namespace

Result<> check_results_folder(const fs::path& folder, const std::vector<fs::path>& inputs) {
  Result<> usable = make_folder(folder, ACCESSPERMS);
  if (usable && ::access(folder.c_str(), W_OK | X_OK) != 0)
    usable = system_failure("write in", folder.native());
  if (!usable)
    return bad_input("{}: cannot write results there: {}", folder.string(), usable.error().message);
  std::error_code error;
  for (const std::string_view name : kAllFiles) {
    const fs::path result = folder / name;
    if (fs::is_directory(result, error)) return bad_input("{}: a folder is in the way", result.string());
    for (const fs::path& input : inputs) {
      if (fs::equivalent(input, result, error)) {
        return bad_input("{}: the results would replace this input; choose another --out", input.string());
      }
    }
  }
  return {};
}

Result<> remove_results(const fs::path& folder) {
  for (const std::string_view name : kAllFiles) {
    std::error_code error;
    fs::remove(folder / name, error);
    if (error) return failed("{}: cannot remove it: {}", (folder / name).string(), error.message());
  }
  std::error_code ignored;
  for (const fs::path& file : fs::directory_iterator(folder, ignored)) {
    const bool half_written =
        file.extension().string().starts_with(".partial-");  // By a run that was killed.
    if (half_written && std::ranges::count(kAllFiles, file.stem().string()) > 0) fs::remove(file, ignored);
  }
  return sync_folder_of(folder / kSummaryFile);  // Or a power loss could leave the old one among new files.
}

ResultFile::ResultFile(const fs::path& path) {
  if (!path.empty()) file_ = OutputFile::create(path);
}

void ResultFile::write(std::string_view text) {
  if (file_ && *file_) fail_if((*file_)->write(text));
}

void ResultFile::fail_if(Result<> outcome) {
  if (file_ && !outcome) file_ = std::unexpected(std::move(outcome).error());
}

Result<> ResultFile::commit() {
  if (!file_) return std::unexpected(file_.error());
  return *file_ ? (*file_)->commit() : Result<>();
}

Result<> write_whole_file(const fs::path& path, std::string_view text) {
  ResultFile file(path);
  file.write(text);
  return file.commit();
}

Result<Json> read_result_file(const fs::path& path) {
  std::error_code error;
  const std::uintmax_t size = fs::file_size(path, error);
  if (error) return bad_input("{}: {}; did the run finish?", path.string(), error.message());
  if (size > kMostJsonBytes) return bad_input("{}: larger than {} bytes", path.string(), kMostJsonBytes);
  const auto is_shallow = [](int depth, Json::parse_event_t /*event*/, Json& /*value*/) {
    if (depth > kMostJsonDepth) throw std::length_error(fmt::format("nested over {} deep", kMostJsonDepth));
    return true;
  };
  try {
    Json json = Json::parse(std::ifstream(path), is_shallow);
    if (json.at("version") == kResultsVersion) return json;
    return bad_input("{}: this program reads version {} only", path.string(), kResultsVersion);
  } catch (const std::exception& exception) {
    return bad_input("{}: {}", path.string(), exception.what());
  }
}

}  // namespace heliostat
