#include "experiment/results/results_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <map>

#include "experiment/results/result_files.h"
#include "formats/text/sealed_file.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;
using enum ResultsFolder::Use;
using Checksums = std::map<std::string, std::string, std::less<>>;

constexpr std::string_view kListFile = ".heliostat-results";  // Empty while a run is under way.

struct KnownFile {
  std::string_view name;
  std::string_view pattern;  // Of its beginning.
  std::vector<ResultsFolder::Use> written_by;
  bool users_write_it = false;  // Then its beginning proves nothing by itself.
};

// Those that mark a result as finished come first.
const std::vector<KnownFile>& known_files() {
  static const std::vector<KnownFile> kFiles = {
      {kSummaryFile, R"(^\{\s*"version": \d+,\s*"kind": "r)", {kRecording, kRun}},
      {kComparisonFile, R"(^\{\s*"version": \d+,\s*"verdict")", {kComparison}},
      {kCapacityFile, R"(^\{\s*"version": \d+,\s*"verdict")", {kCapacity}},
      {kCapacityPage, kPagePattern, {kCapacity}},
      {kReportFile, kPagePattern, {kRecording, kRun, kComparison}},
      {kChartsFile, R"(^\{"heat":)", {kRecording, kRun}},
      {kCircuitsFile, "^spine,src,dst,epoch,up_us,down_us\n", {kRecording, kRun}, true},
      {kFlowsFile, "^line,src,dst,bytes,start_us,completion_us\n", {kRecording, kRun}, true},
      {kSeriesFile, "^time_ms,accepted_gbps,", {kRecording, kRun}, true},
      {kScheduleFile, R"(^\{"version": \d+, "staged": true)", {kRecording, kRun}, true},
      {kSettingsFile, R"(^version = \d+\ntors = )", {kRecording, kRun, kComparison}, true},
      {kLogFile, R"(^\S+ (ms )?(controller|collector|switch|tor|gateway|device))", {kRun}},
      {kNodesFile, R"(^\[\s*\{\s*"role": )", {kRun}}};
  return kFiles;
}

bool is_present(const fs::path& path) {
  std::error_code ignored;
  return exists(symlink_status(path, ignored));
}

// What a folder shows of the last run in it.
class EarlierRun {
 public:
  explicit EarlierRun(const fs::path& folder) : folder_(folder) {
    std::ifstream list(folder / kListFile);
    for (std::string name, sum; list >> name >> sum;) checksums_[name] = sum;
    const auto marks_a_result = [&](const KnownFile& file) {
      return begins_like(folder / file.name, file.pattern);
    };
    left_unlisted_files_ = list.is_open()
                               ? checksums_.empty()
                               : std::ranges::any_of(std::span(known_files()).first(2), marks_a_result);
  }

  [[nodiscard]] bool wrote(const KnownFile& file) const {
    const fs::path path = folder_ / file.name;
    std::error_code error;
    if (!is_regular_file(symlink_status(path, error))) return false;
    if (const auto listed = checksums_.find(file.name); listed != checksums_.end())
      return listed->second == checksum_of(path);
    if (const Seal seal = seal_of(path); seal != Seal::kNone) return seal == Seal::kWhole;
    if (file.users_write_it && !left_unlisted_files_) return false;
    // A standing cluster keeps files of these names.
    if ((file.name == kLogFile || file.name == kNodesFile) && is_present(folder_ / "cluster.toml"))
      return false;
    return fs::is_empty(path, error) || begins_like(path, file.pattern);
  }

 private:
  fs::path folder_;
  Checksums checksums_;
  bool left_unlisted_files_ = false;
};

Result<Descriptor> make_and_lock(const fs::path& folder) {
  Result<> usable = make_folder(folder, ACCESSPERMS);
  if (usable && ::access(folder.c_str(), R_OK | W_OK | X_OK) != 0)
    usable = system_failure("write in", folder.native());
  if (!usable)
    return bad_input("{}: cannot write results there: {}", folder.string(), usable.error().message);
  Descriptor lock = HELIO_TRY(open_file(folder, O_RDONLY | O_DIRECTORY));
  // Some network file systems cannot lock a folder.
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    return failed("{}: another run is writing here; choose another --out", folder.string());
  return lock;
}

// Those of a run that was killed.
std::vector<fs::path> drafts_in(const fs::path& folder) {
  std::vector<fs::path> drafts;
  std::error_code ignored;
  for (const fs::path& file : fs::directory_iterator(folder, ignored)) {
    if (file.extension().string().starts_with(".partial-") &&
        std::ranges::count(known_files(), file.stem().string(), &KnownFile::name) > 0)
      drafts.push_back(file);
  }
  return drafts;
}

}  // namespace

Result<std::shared_ptr<ResultsFolder>> ResultsFolder::claim(const fs::path& folder, Use use,
                                                            const std::vector<fs::path>& inputs) {
  if (folder.empty()) return bad_input("the name of the results folder is empty");
  auto claimed = std::make_shared<ResultsFolder>(folder, HELIO_TRY(make_and_lock(folder)));
  const EarlierRun earlier(folder);
  for (const KnownFile& file : known_files()) {
    if ((file.written_by.front() == kCapacity) != (use == kCapacity)) {
      if (earlier.wrote(file)) claimed->to_list_.push_back(file.name);
      continue;
    }
    const bool will_write = std::ranges::count(file.written_by, use) > 0;
    if (will_write) claimed->to_list_.push_back(file.name);
    const fs::path path = folder / file.name;
    if (!is_present(path)) continue;
    std::error_code error;
    const bool is_ours = earlier.wrote(file);
    if (!is_ours && !will_write) continue;
    for (const fs::path& input : inputs) {
      if (fs::equivalent(input, path, error))
        return bad_input("{}: the results would replace this input; choose another --out", input.string());
    }
    if (fs::is_directory(path, error)) return bad_input("{}: a folder is in the way", path.string());
    if (!is_ours) {
      return bad_input(
          "{}: the results would replace this file, which no earlier run left like this; move it, or choose "
          "another --out",
          path.string());
    }
    claimed->earlier_.push_back(path);
  }
  return claimed;
}

Result<> ResultsFolder::clear() {
  if (cleared_) return {};
  std::ranges::move(drafts_in(path_), std::back_inserter(earlier_));
  HELIO_TRY(open_file(path_ / kListFile, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, DEFFILEMODE));
  for (const fs::path& file : earlier_) {
    std::error_code error;
    fs::remove(file, error);
    if (error) return failed("{}: cannot remove it: {}", file.string(), error.message());
  }
  cleared_ = true;
  return sync_folder_of(path_ / kSummaryFile);  // Or a power loss could leave the old one among new files.
}

ResultsFolder::~ResultsFolder() {
  if (!cleared_) return;
  std::string list;
  for (const std::string_view name : to_list_) {
    if (name != kReportFile &&
        is_present(path_ / name))  // That has a seal, as `heliostat report` writes it too.
      list += fmt::format("{} {}\n", name, checksum_of(path_ / name));
  }
  std::error_code ignored;
  if (list.empty() || !write_whole_file(path_ / kListFile, list)) fs::remove(path_ / kListFile, ignored);
}

}  // namespace heliostat
