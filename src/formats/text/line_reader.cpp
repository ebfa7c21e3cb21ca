#include "formats/text/line_reader.h"

#include <cstring>

#include "formats/text/fields.h"

namespace heliostat {
namespace {

constexpr std::size_t kReadBytes = std::size_t{256} << 10;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::size_t kChunkBytes = std::size_t{1} << 20;

std::uint64_t count_line_ends(std::string_view text) {
  std::uint64_t count = 0;
  for (std::size_t at = text.find('\n'); at != std::string_view::npos; at = text.find('\n', at + 1)) ++count;
  for (std::size_t at = text.find('\r'); at != std::string_view::npos; at = text.find('\r', at + 1)) {
    count += text.substr(at + 1).starts_with('\n') ? 0 : 1;
  }
  return count;
}

}  // namespace

Result<LineReader> LineReader::open(const std::filesystem::path& path) {
  auto file = HELIO_TRY(InputFile::open(path));
  return LineReader(path.string(), std::move(file));
}

LineReader LineReader::from_text(std::string name, std::string_view text) {
  LineReader reader(std::move(name), nullptr);
  reader.buffer_.insert(reader.buffer_.begin(), text.begin(), text.end());
  reader.end_ = text.size();
  reader.file_ended_ = true;
  return reader;
}

LineReader::LineReader(std::string path, std::unique_ptr<InputFile> file)
    : path_(std::move(path)), file_(std::move(file)), buffer_(kPaddingBytes, '\0') {}

Result<std::optional<std::string_view>> LineReader::next(std::size_t most_bytes) {
  while (begin_ < end_ || !file_ended_) {
    ++line_number_;
    const std::size_t line_end = HELIO_TRY(find_line_end(most_bytes));
    std::string_view line(&buffer_[begin_], line_end - begin_);
    const bool crlf = buffer_[line_end] == '\r' && buffer_[line_end + 1] == '\n';
    begin_ = std::min(end_, line_end + (crlf ? 2 : 1));
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    if (!trim(line).empty()) return line;
  }
  return std::nullopt;
}

Result<std::optional<LineReader>> LineReader::next_chunk(std::optional<char> stop_at) {
  while (!file_ended_ && (end_ - begin_ < kChunkBytes || whole_lines().empty())) HELIO_TRY(refill());
  const std::string_view text = whole_lines();
  if (text.empty() || (stop_at && text.contains(*stop_at))) return std::nullopt;
  LineReader chunk(path_, nullptr);
  chunk.begin_ = begin_;
  chunk.end_ = begin_ + text.size();
  chunk.file_ended_ = true;
  chunk.line_number_ = line_number_;
  line_number_ += count_line_ends(text);

  // The chunk takes the buffer, and only the unfinished line is copied.
  chunk.buffer_ = std::exchange(buffer_, {});
  buffer_.reserve(kChunkBytes + kReadBytes + kPaddingBytes);
  buffer_.assign(&chunk.buffer_[chunk.end_], &chunk.buffer_[end_] + kPaddingBytes);
  chunk.buffer_[chunk.end_] = '\0';
  end_ -= chunk.end_;
  begin_ = 0;
  return chunk;
}

// The unread text up to its last line end. A line that is too long goes as it is, for its reader to refuse.
std::string_view LineReader::whole_lines() const {
  std::string_view text(&buffer_[begin_], end_ - begin_);
  if (file_ended_) return text;
  if (text.ends_with('\r')) text.remove_suffix(1);  // An LF may follow.
  const std::size_t length = text.find_last_of("\r\n") + 1;
  return length == 0 && text.size() > kMaxLineBytes ? text : text.substr(0, length);
}

Result<std::size_t> LineReader::find_line_end(std::size_t most_bytes) {
  for (std::size_t length = 0;;) {
    length += std::strcspn(&buffer_[begin_ + length], "\r\n");
    const std::size_t stop = begin_ + length;
    if (length > most_bytes) return error("the line is longer than {} MiB", most_bytes >> 20);
    if (stop < end_ && buffer_[stop] == '\0')
      return error("this is not UTF-8 text; save it as that, plain or packed with gzip or zstd");
    // One byte past the line's end tells CRLF from CR.
    if (stop + 1 < end_ || file_ended_) return stop;
    HELIO_TRY(refill());
  }
}

Result<> LineReader::refill() {
  if (begin_ > 0) std::memmove(buffer_.data(), &buffer_[begin_], end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  if (const std::size_t needed = end_ + kReadBytes + kPaddingBytes; buffer_.size() < needed) {
    // A vector with this allocator moves byte by byte as it grows, so it first lets go of the unused bytes.
    buffer_.resize(end_);
    buffer_.resize(needed);
  }
  const std::size_t count = HELIO_TRY(locate(file_->read({&buffer_[end_], kReadBytes})));
  file_ended_ = count == 0;
  end_ += count;
  buffer_[end_] = '\0';
  return {};
}

}  // namespace heliostat
