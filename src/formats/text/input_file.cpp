#include "formats/text/input_file.h"

#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>
#include <zstd.h>

#include <array>
#include <bit>
#include <cerrno>
#include <cstring>
#include <optional>
#include <vector>

#include "base/check.h"
#include "base/files.h"

namespace heliostat {
namespace {

constexpr std::size_t kBlockBytes = std::size_t{128} << 10;

class Plain final : public InputFile {
 public:
  explicit Plain(Descriptor file) : file_(std::move(file)) {}

  Result<std::size_t> read(std::span<char> out) override {
    const ssize_t count = TEMP_FAILURE_RETRY(::read(file_.get(), out.data(), out.size()));
    if (count < 0) return bad_input("cannot read: {}", std::strerror(errno));
    return static_cast<std::size_t>(count);
  }

 private:
  Descriptor file_;
};

// Shows how its source starts, and then gives all of it, since a pipe cannot be read twice.
class Peeked final : public InputFile {
 public:
  explicit Peeked(std::unique_ptr<InputFile> source) : source_(std::move(source)) {
    std::array<char, sizeof magic_> head{};
    while (ahead_.size() < head.size()) {
      const Result<std::size_t> count = source_->read(std::span(head).subspan(ahead_.size()));
      if (!count) failure_ = count.error();
      if (count.value_or(0) == 0) break;
      ahead_.append(&head[ahead_.size()], *count);
    }
    magic_ = std::bit_cast<std::uint32_t>(head);
  }

  [[nodiscard]] bool is_gzip() const { return (magic_ & 0xFFFFU) == 0x8B1FU; }
  [[nodiscard]] bool is_zstd() const {
    return magic_ == ZSTD_MAGICNUMBER || (magic_ & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START;
  }

  Result<std::size_t> read(std::span<char> out) override {
    if (failure_) return std::unexpected(*failure_);
    if (ahead_.empty()) return source_->read(out);
    const std::size_t count = ahead_.copy(out.data(), out.size());
    ahead_.erase(0, count);
    return count;
  }

 private:
  std::unique_ptr<InputFile> source_;
  std::uint32_t magic_ = 0;
  std::string ahead_;
  std::optional<Error> failure_;
};

// zlib's own gzread() would drop whatever follows the last member, without a word.
class Gzip final : public InputFile {
 public:
  explicit Gzip(std::unique_ptr<InputFile> source) : source_(std::move(source)) {
    constexpr int kGzipOnly = 16;
    HELIO_CHECK(inflateInit2(&stream_, MAX_WBITS + kGzipOnly) == Z_OK);
  }
  Gzip(const Gzip&) = delete;
  Gzip& operator=(const Gzip&) = delete;
  ~Gzip() override { inflateEnd(&stream_); }

  Result<std::size_t> read(std::span<char> out) override {
    stream_.next_out = reinterpret_cast<Bytef*>(out.data());
    stream_.avail_out = static_cast<uInt>(out.size());
    while (stream_.avail_out == out.size()) {
      if (stream_.avail_in == 0) {
        stream_.avail_in = static_cast<uInt>(HELIO_TRY(source_->read(block_)));
        stream_.next_in = reinterpret_cast<Bytef*>(block_.data());
        if (stream_.avail_in == 0 && !inside_member_) break;
      }
      HELIO_TRY(inside_member_ ? unpack() : find_member());
    }
    return out.size() - stream_.avail_out;
  }

 private:
  Result<> unpack() {
    const int status = inflate(&stream_, Z_NO_FLUSH);
    if (status != Z_OK && status != Z_STREAM_END)
      return bad_input("the gzip data is {}", status == Z_BUF_ERROR ? "cut short" : "damaged");
    inside_member_ = status == Z_OK;
    return {};
  }

  // Padding and blank lines may follow a member, as they hold nothing.
  Result<> find_member() {
    const char next = static_cast<char>(*stream_.next_in);
    if (next == '\x1f') {
      inflateReset(&stream_);
      inside_member_ = true;
    } else if (next == '\0' || next == '\r' || next == '\n') {
      ++stream_.next_in;
      --stream_.avail_in;
    } else {
      return bad_input("something that is not gzip follows the gzip data; pack the whole file in one way");
    }
    return {};
  }

  std::unique_ptr<InputFile> source_;
  z_stream stream_{};
  std::vector<char> block_ = std::vector<char>(kBlockBytes);
  bool inside_member_ = false;
};

class Zstd final : public InputFile {
 public:
  explicit Zstd(std::unique_ptr<InputFile> source) : source_(std::move(source)) {}

  Result<std::size_t> read(std::span<char> out) override {
    ZSTD_outBuffer output{out.data(), out.size(), 0};
    while (output.pos == 0) {
      if (input_.pos == input_.size) input_ = {block_.data(), HELIO_TRY(source_->read(block_)), 0};
      const bool source_ended = input_.size == 0;
      if (source_ended && !inside_frame_) break;
      const std::size_t status = ZSTD_decompressStream(stream_.get(), &output, &input_);
      if (ZSTD_isError(status))
        return bad_input("cannot unpack the zstd data: {}", ZSTD_getErrorName(status));
      inside_frame_ = status != 0;
      if (source_ended && inside_frame_ && output.pos == 0) return bad_input("the zstd data is cut short");
    }
    return output.pos;
  }

 private:
  std::unique_ptr<InputFile> source_;
  std::unique_ptr<ZSTD_DStream, decltype(&ZSTD_freeDStream)> stream_{ZSTD_createDStream(), ZSTD_freeDStream};
  std::vector<char> block_ = std::vector<char>(kBlockBytes);
  ZSTD_inBuffer input_{};
  bool inside_frame_ = false;
};

}  // namespace

Result<std::unique_ptr<InputFile>> InputFile::open(const std::filesystem::path& path) {
  std::error_code ignored;
  if (is_directory(path, ignored)) return bad_input("{}: is a folder, not a file", path.string());
  Descriptor opened(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (opened.get() < 0) return bad_input("{}: cannot open: {}", path.string(), std::strerror(errno));
  auto file = std::make_unique<Peeked>(std::make_unique<Plain>(std::move(opened)));
  if (file->is_gzip()) file = std::make_unique<Peeked>(std::make_unique<Gzip>(std::move(file)));
  if (file->is_zstd()) return std::make_unique<Zstd>(std::move(file));
  return file;
}

}  // namespace heliostat
