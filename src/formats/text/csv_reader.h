// Reads a table whose columns are found by name.
#pragma once

#include <deque>
#include <span>

#include "formats/text/fields.h"
#include "formats/text/line_reader.h"

namespace heliostat {

inline constexpr std::uint64_t kMaxTitleLines = 50;

struct CsvColumn {
  std::vector<std::string_view> names;  // Any of them will do. Letter case and punctuation do not count.
  bool required = true;
  bool holds_names = false;  // Such a cell may begin with '#'.
};

// A column's name in lower case, without punctuation.
std::string plain_name(std::string_view name);

// The header is the first line that names every required column, and it settles the separator: a comma,
// semicolon, tab or bar. Titles may stand above it. Below it, rows of empty fields, lines that start with
// '#' and repeats of the header are passed over. But such a line is an error if it may be a row whose first
// cell is a name. Not thread-safe.
class CsvReader {
 public:
  static Result<CsvReader> open(const std::filesystem::path& path, std::span<const CsvColumn> columns);
  static Result<CsvReader> open(LineReader lines, std::span<const CsvColumn> columns);

  // Moves to the next row. False at the end.
  Result<bool> next();
  // The same for a file in which other text may stand between rows; call check_width() on a real row.
  Result<bool> next_of_any_width();
  [[nodiscard]] Result<> check_width() const;

  [[nodiscard]] std::span<const std::string> header() const { return header_; }
  // A `column` is an index into what open() was given.
  [[nodiscard]] bool has(std::size_t column) const { return positions_[column] != kAbsent; }
  [[nodiscard]] const std::string& name(std::size_t column) const { return header_[positions_[column]]; }
  // Trimmed, and valid until the next row. Empty if the file lacks the column.
  [[nodiscard]] std::string_view text(std::size_t column) const {
    return positions_[column] < fields_.size() ? trim(fields_[positions_[column]]) : std::string_view();
  }
  [[nodiscard]] std::span<const std::string_view> fields() const { return fields_; }  // Never empty.

  // Applies `parser` to a field, and puts the file, line and column in front of its error.
  [[nodiscard]] auto parse(std::size_t column, auto parser, auto... arguments) const {
    return lines_.locate(parser(text(column), arguments...), name(column));
  }
  [[nodiscard]] const LineReader& lines() const { return lines_; }
  [[nodiscard]] LineReader& lines() { return lines_; }

  // A reader with this one's header for a chunk of its lines. Safe while another thread uses lines().
  [[nodiscard]] CsvReader reader_of(LineReader chunk) const;

 private:
  static constexpr std::size_t kAbsent = SIZE_MAX;

  explicit CsvReader(LineReader lines) : lines_(std::move(lines)) {}
  Result<> find_header(std::span<const CsvColumn> columns);
  Result<> prefer_plain_header(std::span<const CsvColumn> columns);
  std::size_t match_header(std::span<const CsvColumn> columns);
  [[nodiscard]] Result<> check_unambiguous(std::span<const CsvColumn> columns) const;
  Result<> check_is_no_row(std::string_view comment);
  void split_plain(std::string_view line);
  Result<> split_quoted(std::string_view line, bool may_continue);

  LineReader lines_;
  char separator_ = ',';
  std::vector<std::string> header_;
  std::vector<std::size_t> positions_;  // Of each column asked for, among the fields.
  std::size_t least_fields_ = 0;
  bool starts_with_names_ = false;  // Or with a column that nobody asked for, which may hold anything.
  std::vector<std::string_view> fields_;
  std::deque<std::string> unquoted_;  // What `fields_` points into, for a row with quotes.
};

}  // namespace heliostat
