#include "formats/text/input_file.h"

#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <vector>

namespace heliostat {
namespace {

constexpr std::size_t kBlockBytes = std::size_t{128} << 10;

// zlib passes through whatever is not gzip.
class PlainOrGzip final : public InputFile {
 public:
  // zlib spares itself a copy only in reads that are several times the size of its buffer.
  explicit PlainOrGzip(gzFile file) : file_(file, gzclose) { gzbuffer(file, kBlockBytes / 4); }

  Result<std::size_t> read(std::span<char> out) override {
    if (!ahead_.empty()) {
      const std::size_t count = ahead_.copy(out.data(), out.size());
      ahead_.erase(0, count);
      return count;
    }
    const int count = gzread(file_.get(), out.data(), static_cast<unsigned>(out.size()));
    if (count > 0) return static_cast<std::size_t>(count);
    int status = Z_OK;
    gzerror(file_.get(), &status);
    if (status == Z_OK) return 0;
    if (status == Z_ERRNO) return bad_input("cannot read: {}", std::strerror(errno));
    return bad_input("the gzip data is {}", status == Z_BUF_ERROR ? "cut short" : "damaged");
  }

  // Leaves the position where it was.
  bool starts_as_zstd() {
    std::array<unsigned char, 4> head{};
    const int count = gzread(file_.get(), head.data(), head.size());
    ahead_.assign(head.begin(), head.begin() + std::max(count, 0));
    const std::uint32_t magic = head[0] | head[1] << 8U | head[2] << 16U | std::uint32_t{head[3]} << 24U;
    return magic == ZSTD_MAGICNUMBER || (magic & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START;
  }

 private:
  std::unique_ptr<gzFile_s, decltype(&gzclose)> file_;
  std::string
      ahead_;  // Read from zlib, but not yet by the caller. gzungetc() promises room for only one byte.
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
  gzFile handle = gzopen(path.c_str(), "rbe");
  if (handle == nullptr) return bad_input("{}: cannot open: {}", path.string(), std::strerror(errno));
  auto file = std::make_unique<PlainOrGzip>(handle);
  if (file->starts_as_zstd()) return std::make_unique<Zstd>(std::move(file));
  return file;
}

}  // namespace heliostat
