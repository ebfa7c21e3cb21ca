// Reads a UTF-8 text file a line at a time, and words errors about the line in hand.
#pragma once

#include <boost/core/noinit_adaptor.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "formats/text/input_file.h"

namespace heliostat {

inline constexpr std::size_t kMaxLineBytes = std::size_t{4} << 20;

// Lines end in LF, CRLF or CR. A byte-order mark is dropped. Not thread-safe.
class LineReader {
 public:
  // At least this many readable bytes follow every line, as vectorised parsers need.
  static constexpr std::size_t kPaddingBytes = 64;

  static Result<LineReader> open(const std::filesystem::path& path);
  // `name` stands for the path in errors.
  static LineReader from_text(std::string name, std::string_view text);

  // The next line that is not blank, or nothing at the end. It is valid until the next call.
  Result<std::optional<std::string_view>> next(std::size_t most_bytes = kMaxLineBytes);
  // Makes next() give again the line that it just gave.
  void put_back(std::string_view line) {
    begin_ = static_cast<std::size_t>(line.data() - buffer_.data());
    --line_number_;
  }

  // Splits off the next megabyte or so of whole lines, for another thread to read. Nothing at the end, or if
  // they hold `stop_at`.
  Result<std::optional<LineReader>> next_chunk(std::optional<char> stop_at = {});

  [[nodiscard]] std::uint64_t line_number() const { return line_number_; }
  [[nodiscard]] const std::string& path() const { return path_; }

  template <class... Args>
  [[nodiscard]] std::unexpected<Error> error(fmt::format_string<Args...> format, Args&&... args) const {
    return bad_input("{}:{}: {}", path_, std::max<std::uint64_t>(line_number_, 1),
                     fmt::format(format, std::forward<Args>(args)...));
  }

  // Puts the file and line, and then `subject` if there is one, in front of an error about bad input.
  template <class T>
  [[nodiscard]] Result<T> locate(Result<T> result, std::string_view subject = {}) const {
    if (result || result.error().kind != Error::Kind::kBadInput) return result;
    return error("{}{}{}", subject, subject.empty() ? "" : ": ", result.error().message);
  }

 private:
  LineReader(std::string path, std::unique_ptr<InputFile> file);
  Result<std::size_t> find_line_end(std::size_t most_bytes);
  Result<> refill();
  [[nodiscard]] std::string_view whole_lines() const;

  std::string path_;
  std::unique_ptr<InputFile> file_;
  // The unread text is [begin_, end_), and a NUL follows it. Zeroing new room would cost as much as reading.
  std::vector<char, boost::noinit_adaptor<std::allocator<char>>> buffer_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  bool file_ended_ = false;
  std::uint64_t line_number_ = 0;
};

}  // namespace heliostat
