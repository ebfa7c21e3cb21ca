#include "experiment/results/results_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "experiment/results/result_files.h"
#include "formats/text/sealed_file.h"
#include "formats/trace.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;
using enum ResultsFolder::Use;

constexpr std::string_view kListFile = ".heliostat-results";
constexpr std::string_view kDraftFolder = ".heliostat-draft";

struct KnownFile {
  std::string_view name;
  std::string_view pattern;  // Of its beginning.
  std::vector<ResultsFolder::Use> written_by;
  bool users_write_it = false;  // Then its beginning does not even show that a run wrote it.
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
      {kPairsFile, "^src,dst,offered_bytes,", {kRecording, kRun}, true},
      {kJobsFile, "^job,start_us,end_us\n", {kRecording, kRun}, true},
      {kPlayedTraceFile, "^start_us,src,dst,bytes,duration_us,", {kRun}, true},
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

// The nodes write these as they go, so they have no seal.
bool is_written_in_place(std::string_view name) { return name == kLogFile || name == kNodesFile; }

SealState seal_of_result(const fs::path& path) {
  return seal_of(path, path.extension() == ".html" ? kPageKind : kResultKind);
}

// Those before 0.5.0 kept no checksums. Their summaries have no "drains".
bool is_of_early_release(const fs::path& folder) {
  const auto lacks_drains = [&](std::string_view file, const char* summary) {
    const Result<Json> json = read_result_file(folder / file);
    const Json::json_pointer at(summary);
    return json && json->contains(at / "setup") && !json->contains(at / "drains");
  };
  return lacks_drains(kSummaryFile, "") || lacks_drains(kComparisonFile, "/candidates/0/summary");
}

enum class FileOrigin : std::uint8_t {
  kOurs,      // As a run left it.
  kUnproven,  // A run wrote it, but it may have been edited since.
  kUsers,
};

// What a folder shows of the last run in it.
class EarlierRun {
 public:
  explicit EarlierRun(const fs::path& folder) : folder_(folder) {
    std::ifstream list(folder / kListFile);
    for (std::string name, sum; list >> name >> sum;) checksums_[name] = sum;
    kept_no_checksums_ = is_of_early_release(folder);
  }

  [[nodiscard]] const ResultsFolder::Checksums& checksums() const { return checksums_; }

  [[nodiscard]] FileOrigin origin_of(const KnownFile& file) const {
    const fs::path path = folder_ / file.name;
    std::error_code error;
    if (!is_regular_file(symlink_status(path, error))) return FileOrigin::kUsers;
    const auto listed = checksums_.find(file.name);
    if (listed != checksums_.end() && listed->second == checksum_of(path)) return FileOrigin::kOurs;
    const SealState seal = seal_of_result(path);
    if (seal == SealState::kWhole) return FileOrigin::kOurs;
    if (seal == SealState::kBroken || listed != checksums_.end()) return FileOrigin::kUsers;
    if (file.users_write_it && !kept_no_checksums_) return FileOrigin::kUsers;
    // A standing cluster keeps files of these names.
    if (is_written_in_place(file.name) && is_present(folder_ / "cluster.toml")) return FileOrigin::kUsers;
    if (fs::is_empty(path, error)) return FileOrigin::kOurs;
    return begins_like(path, file.pattern) ? FileOrigin::kUnproven : FileOrigin::kUsers;
  }

 private:
  fs::path folder_;
  ResultsFolder::Checksums checksums_;
  bool kept_no_checksums_ = false;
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

Result<> write_list(const fs::path& folder, const ResultsFolder::Checksums& checksums) {
  std::error_code ignored;
  fs::remove(folder / kListFile, ignored);  // It may be a link.
  if (checksums.empty()) return {};
  const std::unique_ptr<OutputFile> list = HELIO_TRY(OutputFile::create(folder / kListFile));
  for (const auto& [name, checksum] : checksums)
    HELIO_TRY(list->write(fmt::format("{} {}\n", name, checksum)));
  return list->commit();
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
  claimed->listed_ = earlier.checksums();
  for (const KnownFile& file : known_files()) {
    if ((file.written_by.front() == kCapacity) != (use == kCapacity)) {
      if (earlier.origin_of(file) == FileOrigin::kOurs)
        claimed->left_alone_.emplace(file.name, checksum_of(folder / file.name));
      continue;
    }
    const bool will_write = std::ranges::count(file.written_by, use) > 0;
    if (will_write) claimed->to_list_.push_back(file.name);
    const fs::path path = folder / file.name;
    if (!is_present(path)) continue;
    std::error_code error;
    const FileOrigin origin = earlier.origin_of(file);
    if (origin == FileOrigin::kUsers && !will_write) continue;
    for (const fs::path& input : inputs) {
      if (fs::equivalent(input, path, error))
        return bad_input("{}: the results would replace this input; choose another --out", input.string());
    }
    if (fs::is_directory(path, error)) return bad_input("{}: a folder is in the way", path.string());
    if (origin == FileOrigin::kUsers) {
      return bad_input(
          "{}: the results would replace this file, which no earlier run left like this; move it, or choose "
          "another --out",
          path.string());
    }
    (origin == FileOrigin::kOurs ? claimed->earlier_ : claimed->unproven_).push_back(path);
  }
  std::ranges::move(drafts_in(folder), std::back_inserter(claimed->earlier_));
  return claimed;
}

Result<> ResultsFolder::make_room_for_log() {
  if (logging_ || cleared_) return {};
  for (const std::string_view name : {kLogFile, kNodesFile}) {
    const fs::path file = path_ / name;
    listed_.erase(std::string(name));
    if (std::erase(unproven_, file) > 0) HELIO_TRY(set_aside(file));
    if (std::erase(earlier_, file) > 0) earlier_.push_back(HELIO_TRY(set_aside(file)));
  }
  logging_ = true;
  return write_list(path_, listed_);
}

void ResultsFolder::spare_edits() {
  const EarlierRun present(path_);
  std::error_code ignored;
  std::erase_if(unproven_, [](const fs::path& file) { return !is_present(file); });
  for (const KnownFile& file : known_files()) {
    const fs::path path = path_ / file.name;
    const bool will_write = std::ranges::count(to_list_, file.name) > 0;
    const bool would_go =
        std::ranges::count(earlier_, path) > 0 ||
        (will_write && !is_written_in_place(file.name) && std::ranges::count(unproven_, path) == 0);
    if (!would_go || !fs::is_regular_file(path, ignored) || present.origin_of(file) == FileOrigin::kOurs)
      continue;
    std::erase(earlier_, path);
    if (will_write) unproven_.push_back(path);
  }
}

Result<> ResultsFolder::clear() {
  if (cleared_) return {};
  spare_edits();
  for (const fs::path& file : unproven_) HELIO_TRY(set_aside(file));
  for (const fs::path& file : earlier_) {
    std::error_code error;
    fs::remove(file, error);
    if (error) return failed("{}: cannot remove it: {}", file.string(), error.message());
  }
  listed_ = left_alone_;
  HELIO_TRY(write_list(path_, listed_));
  cleared_ = true;
  return sync_folder_of(path_ / kSummaryFile);  // Or a power loss could leave the old one among new files.
}

Result<fs::path> ResultsFolder::make_draft() const {
  fs::path draft = path_ / kDraftFolder;
  std::error_code error;
  fs::remove_all(draft, error);  // That of a command that failed.
  if (error) return failed("{}: cannot remove it: {}", draft.string(), error.message());
  HELIO_TRY(make_folder(draft, ACCESSPERMS));
  return draft;
}

Result<> ResultsFolder::adopt_draft() {
  HELIO_TRY(clear());
  const fs::path draft = path_ / kDraftFolder;
  const auto move_in = [&](const fs::path& file) -> Result<> {
    if (::rename(file.c_str(), (path_ / file.filename()).c_str()) == 0) return {};
    return system_failure("move", file.native());
  };
  std::error_code error;
  const std::vector<fs::path> files(fs::directory_iterator(draft, error), {});  // Seals may be among them.
  if (error) return failed("{}: cannot read it: {}", draft.string(), error.message());
  for (const fs::path& file : files) {
    if (file.filename() != kSummaryFile) HELIO_TRY(move_in(file));
  }
  HELIO_TRY(sync_folder_of(path_ / kSummaryFile));
  HELIO_TRY(move_in(draft / kSummaryFile));
  fs::remove(draft, error);
  return sync_folder_of(path_ / kSummaryFile);
}

ResultsFolder::~ResultsFolder() {
  if (!logging_ && !cleared_) return;
  for (const std::string_view name : to_list_) {
    const fs::path file = path_ / name;
    if (is_written_in_place(name) ? is_present(file) : cleared_ && seal_of_result(file) == SealState::kWhole)
      listed_.emplace(name, checksum_of(file));
  }
  std::ignore = write_list(path_, listed_);  // The seals remain.
}

}  // namespace heliostat
