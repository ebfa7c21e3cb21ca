#include "experiment/results/result_files.h"

#include <fstream>

#include "formats/text/sealed_file.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t kMostJsonBytes = 64 << 20;
constexpr int kMostJsonDepth = 32;

}  // namespace

ResultFile::ResultFile(const fs::path& path) {
  if (!path.empty()) file_ = create_claimed_file(path, kResultKind);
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
  if (path.empty()) return {};
  const std::unique_ptr<OutputFile> file = HELIO_TRY(create_sealed_file(path, kResultKind));
  HELIO_TRY(file->write(text));
  return file->commit();
}

Result<> write_page(const fs::path& path, std::string_view html) {
  if (!is_standard_output(path) && begins_like(path, kPagePattern) &&
      seal_of(path, kPageKind) == SealState::kNone)
    HELIO_TRY(set_aside(path));
  const std::unique_ptr<OutputFile> file = HELIO_TRY(create_sealed_file(path, kPageKind));
  HELIO_TRY(file->write(sealed_page(html)));
  return file->commit();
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
