#include "formats/text/sealed_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <fstream>
#include <optional>
#include <regex>

namespace heliostat {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSealAttribute = "user.heliostat.checksum";
constexpr std::size_t kChecksumDigits = 16;
constexpr std::size_t kLongestSeal = 64;
constexpr std::string_view kPageSealStart = "<!-- heliostat ";
constexpr std::string_view kPageSealEnd = " -->\n";

class Checksum {
 public:
  Checksum() { XXH3_64bits_reset(&state_); }
  void add(std::string_view bytes) { XXH3_64bits_update(&state_, bytes.data(), bytes.size()); }
  [[nodiscard]] std::string text() const {
    return fmt::format("{:0{}x}", XXH3_64bits_digest(&state_), kChecksumDigits);
  }

 private:
  XXH3_state_t state_{};
};

std::string read_up_to(std::ifstream& file, std::size_t bytes) {
  std::string text(bytes, '\0');
  text.resize(static_cast<std::size_t>(file.read(text.data(), std::ssize(text)).gcount()));
  return text;
}

std::string checksum_of_rest(std::ifstream& file) {
  constexpr std::size_t kBlockBytes = 64 << 10;
  Checksum checksum;
  while (file) checksum.add(read_up_to(file, kBlockBytes));
  return checksum.text();
}

SealState seal_within(const fs::path& path) {
  if (!begins_like(path, kPageSealStart)) return SealState::kNone;
  std::ifstream file(path);
  const std::string line = read_up_to(file, kPageSealStart.size() + kChecksumDigits + kPageSealEnd.size());
  const bool whole = line == fmt::format("{}{}{}", kPageSealStart, checksum_of_rest(file), kPageSealEnd);
  return whole ? SealState::kWhole : SealState::kBroken;
}

fs::path hidden_seal_of(const fs::path& path) {
  std::error_code ignored;
  const fs::path file = weakly_canonical(path, ignored);
  return file.parent_path() / fmt::format(".{}.heliostat", file.filename().string());
}

// A seal that names no kind is a trace's.
std::string seal_text(std::string_view checksum, std::string_view kind) {
  return kind == kTraceKind ? std::string(checksum) : fmt::format("{} {}", checksum, kind);
}

// A failure loses nothing: the file is then taken for a user's.
void seal(const fs::path& path, std::string_view text) {
  if (setxattr(path.c_str(), kSealAttribute, text.data(), text.size(), 0) == 0) return;
  const fs::path hidden = hidden_seal_of(path);
  if (const auto file =
          open_file(hidden, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_NONBLOCK, DEFFILEMODE))
    std::ignore = write_at(*file, hidden, 0, text);
}

std::string seal_beside(const fs::path& path) {
  std::array<char, kLongestSeal> text{};
  if (const ssize_t size = getxattr(path.c_str(), kSealAttribute, text.data(), text.size()); size > 0)
    return {text.data(), static_cast<std::size_t>(size)};
  const fs::path hidden = hidden_seal_of(path);
  if (std::error_code missing; !is_regular_file(hidden, missing)) return {};
  std::ifstream file(hidden);
  return read_up_to(file, kLongestSeal);
}

bool may_replace(const fs::path& path, std::string_view kind) {
  std::error_code missing;
  return !exists(path, missing) || fs::is_empty(path, missing) || seal_of(path, kind) == SealState::kWhole;
}

class SealedOutput final : public OutputFile {
 public:
  SealedOutput(fs::path path, std::string_view kind, std::unique_ptr<OutputFile> file, bool must_match)
      : path_(std::move(path)), kind_(kind), file_(std::move(file)) {
    if (must_match) to_match_.emplace(path_);
  }

  Result<> write(std::string_view text) override {
    if (to_match_ && read_up_to(*to_match_, text.size()) != text) return refusal();
    checksum_.add(text);
    return file_->write(text);
  }
  Result<> commit() override {
    if (to_match_ && (!read_up_to(*to_match_, 1).empty() || !to_match_->eof())) return refusal();
    HELIO_TRY(file_->commit());
    seal(path_, seal_text(checksum_.text(), kind_));
    return {};
  }

 private:
  [[nodiscard]] std::unexpected<Error> refusal() const {
    return bad_input(
        "{}: this file is not {} as heliostat is known to have left it; move it, or choose another name",
        path_.string(), kind_);
  }

  Checksum checksum_;
  fs::path path_;
  std::string kind_;
  std::unique_ptr<OutputFile> file_;
  std::optional<std::ifstream> to_match_;
};

}  // namespace

std::string checksum_of(const fs::path& path) {
  std::ifstream file(path);
  return checksum_of_rest(file);
}

SealState seal_of(const fs::path& path, std::string_view kind) {
  if (const SealState within = seal_within(path); within != SealState::kNone)
    return kind == kPageKind ? within : SealState::kBroken;
  const std::string sealed = seal_beside(path);
  if (sealed.empty()) return SealState::kNone;
  if (begins_like(path, "^<!DOCTYPE html>"))  // Release 0.5.0 sealed pages as it did traces.
    return kind == kPageKind && sealed == checksum_of(path) ? SealState::kWhole : SealState::kBroken;
  return sealed == seal_text(checksum_of(path), kind) ? SealState::kWhole : SealState::kBroken;
}

bool begins_like(const fs::path& path, std::string_view pattern) {
  if (std::error_code missing; !is_regular_file(path, missing)) return false;
  std::ifstream file(path);
  const std::string head = read_up_to(file, 1024);
  return std::regex_search(head, std::regex(pattern.begin(), pattern.end()));
}

Result<fs::path> set_aside(const fs::path& path) {
  std::error_code error;
  const fs::path file = fs::canonical(path, error);  // A link stays, and leads to the new file.
  fs::path kept = file.string() + ".earlier";
  for (int number = 2; exists(symlink_status(kept, error)); ++number)
    kept = fmt::format("{}.earlier-{}", file.string(), number);
  fs::rename(file, kept, error);
  if (error) return failed("{}: cannot set it aside: {}", path.string(), error.message());
  return kept;
}

std::string sealed_page(std::string_view html) {
  Checksum checksum;
  checksum.add(html);
  return fmt::format("{}{}{}{}", kPageSealStart, checksum.text(), kPageSealEnd, html);
}

Result<std::unique_ptr<OutputFile>> create_sealed_file(const fs::path& path, std::string_view kind) {
  std::unique_ptr<OutputFile> file = HELIO_TRY(OutputFile::create(path));
  if (file->is_stream()) return file;
  return std::make_unique<SealedOutput>(path, kind, std::move(file), !may_replace(path, kind));
}

Result<std::unique_ptr<OutputFile>> create_claimed_file(const fs::path& path, std::string_view kind) {
  return std::make_unique<SealedOutput>(path, kind, HELIO_TRY(OutputFile::create(path)), false);
}

}  // namespace heliostat
