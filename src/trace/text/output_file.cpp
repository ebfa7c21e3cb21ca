#include "trace/text/output_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

namespace heliostat {

Result<std::unique_ptr<OutputFile>> OutputFile::create(const std::filesystem::path& path) {
  if (path.empty()) return bad_input("the name of the output file is empty");
  auto out = std::make_unique<OutputFile>();
  out->path_ = path;
  std::error_code ignored;
  if (is_standard_output(path)) {
    out->file_ = {stdout, std::fflush};
  } else if (exists(path, ignored) && !is_regular_file(path, ignored)) {
    out->file_.reset(std::fopen(path.c_str(), "we"));
  } else {
    if (exists(path, ignored))
      out->path_ = canonical(path, ignored);  // Replace a link's target, not the link.
    out->partial_ = fmt::format("{}.partial-{}", out->path_.string(), getpid());
    out->file_.reset(std::fopen(out->partial_.c_str(), "we"));
  }
  if (!out->file_) return bad_input("{}: cannot create: {}", path.string(), std::strerror(errno));
  return out;
}

OutputFile::~OutputFile() {
  if (!partial_.empty()) unlink(partial_.c_str());
}

Result<> OutputFile::write(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), file_.get()) != text.size()) return write_error();
  return {};
}

Result<> OutputFile::commit() {
  if (std::fflush(file_.get()) != 0) return write_error();
  if (partial_.empty()) return {};
  if (fsync(fileno(file_.get())) != 0 || std::rename(partial_.c_str(), path_.c_str()) != 0)
    return write_error();
  partial_.clear();
  return sync_folder_of(path_);
}

std::unexpected<Error> OutputFile::write_error() const {
  return failed("{}: cannot write: {}", path_.string(), std::strerror(errno));
}

// std::filesystem::equivalent() cannot compare pipes.
bool is_standard_output(const std::filesystem::path& path) {
  struct stat named{};
  struct stat output{};
  return path == "-" || (stat(path.c_str(), &named) == 0 && fstat(STDOUT_FILENO, &output) == 0 &&
                         named.st_dev == output.st_dev && named.st_ino == output.st_ino);
}

Result<> sync_folder_of(const std::filesystem::path& path) {
  const std::filesystem::path folder = path.has_parent_path() ? path.parent_path() : ".";
  const int descriptor = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const int cause = descriptor >= 0 && fsync(descriptor) == 0 ? 0 : errno;
  if (descriptor >= 0) close(descriptor);
  // A folder may be writable but not readable, and some file systems cannot sync one.
  if (cause == 0 || cause == EACCES || cause == EINVAL) return {};
  return failed("{}: cannot sync: {}", folder.string(), std::strerror(cause));
}

Result<> refuse_to_replace(const std::filesystem::path& input, const std::filesystem::path& output) {
  std::error_code either_missing;
  if (!equivalent(input, output, either_missing)) return {};
  return bad_input("{}: the output would replace an input; choose another name", output.string());
}

}  // namespace heliostat
