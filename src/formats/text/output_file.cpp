#include "formats/text/output_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstring>

#include "base/atomic_file.h"
#include "formats/text/removed_on_signal.h"

namespace heliostat {
namespace {

class StreamOutput final : public OutputFile {
 public:
  StreamOutput(std::string name, std::FILE* stream, int (*release)(std::FILE*))
      : name_(std::move(name)), stream_(stream, release) {}

  Result<> write(std::string_view text) override {
    if (std::fwrite(text.data(), 1, text.size(), stream_.get()) == text.size()) return {};
    return system_failure("write", name_);
  }
  Result<> commit() override {
    return std::fflush(stream_.get()) == 0 ? Result<>() : system_failure("write", name_);
  }
  [[nodiscard]] bool is_stream() const override { return true; }

 private:
  std::string name_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> stream_;
};

class AtomicOutput final : public OutputFile {
 public:
  AtomicOutput(std::filesystem::path path, std::unique_ptr<RemovedOnSignal> guard,
               std::unique_ptr<AtomicFile> file)
      : path_(std::move(path)), guard_(std::move(guard)), file_(std::move(file)) {}

  Result<> write(std::string_view text) override {
    buffer_ += text;
    return buffer_.size() < kBufferBytes ? Result<>() : flush();
  }
  Result<> commit() override {
    HELIO_TRY(flush());
    HELIO_TRY(file_->commit());
    return sync_folder_of(path_);
  }

 private:
  static constexpr std::size_t kBufferBytes = 64 << 10;

  Result<> flush() {
    HELIO_TRY(file_->append(buffer_));
    buffer_.clear();
    return {};
  }

  std::filesystem::path path_;
  std::unique_ptr<RemovedOnSignal> guard_;  // It is made before the draft, and outlives it.
  std::unique_ptr<AtomicFile> file_;
  std::string buffer_;
};

}  // namespace

Result<std::unique_ptr<OutputFile>> OutputFile::create(const std::filesystem::path& path) {
  if (path.empty()) return bad_input("the name of the output file is empty");
  if (is_standard_output(path)) {
    if ((fcntl(STDOUT_FILENO, F_GETFL) & O_ACCMODE) == O_RDONLY)
      return bad_input("{}: is standard output, which is closed", path.string());
    return std::make_unique<StreamOutput>(path, stdout, std::fflush);
  }
  const auto cannot_create = [&] {
    return bad_input("{}: cannot create: {}", path.string(), std::strerror(errno));
  };
  // The kernel follows the links first, so its refusals hold: of a loop, and of a stranger's link in /tmp.
  struct stat old{};
  const bool exists = stat(path.c_str(), &old) == 0;
  if (!exists && errno != ENOENT) return cannot_create();
  if (exists && (!S_ISREG(old.st_mode) || old.st_nlink == 0)) {
    std::FILE* stream = std::fopen(path.c_str(), "we");
    if (stream == nullptr) return cannot_create();
    return std::make_unique<StreamOutput>(path, stream, std::fclose);
  }
  const std::filesystem::path target = end_of_links(path);
  const std::string suffix = fmt::format(".partial-{}", getpid());
  auto guard = std::make_unique<RemovedOnSignal>(target.native() + suffix);
  auto file = AtomicFile::create(target, suffix, exists ? old.st_mode & ACCESSPERMS : DEFFILEMODE);
  if (file) return std::make_unique<AtomicOutput>(target, std::move(guard), *std::move(file));
  return bad_input("{}{}", target == path ? "" : path.string() + " is a link: ", file.error().message);
}

// std::filesystem::equivalent() cannot compare pipes.
bool is_standard_output(const std::filesystem::path& path) {
  struct stat named{};
  struct stat output{};
  return path == "-" || (stat(path.c_str(), &named) == 0 && fstat(STDOUT_FILENO, &output) == 0 &&
                         named.st_dev == output.st_dev && named.st_ino == output.st_ino);
}

Result<> refuse_to_replace(const std::filesystem::path& input, const std::filesystem::path& output) {
  std::error_code either_missing;
  if (!equivalent(input, output, either_missing)) return {};
  return bad_input("{}: the output would replace an input; choose another name", output.string());
}

}  // namespace heliostat
