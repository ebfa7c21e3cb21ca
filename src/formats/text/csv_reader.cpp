#include "formats/text/csv_reader.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cfloat>

namespace heliostat {
namespace {

constexpr std::size_t kMaxHeaderBytes = 65536;
constexpr std::string_view kSeparators = ",;\t|";

bool is_empty(std::string_view field) { return trim(field).empty(); }

// A spreadsheet's failed cell, such as #DIV/0! or #N/A, must not make its row vanish.
bool is_comment(std::string_view line) {
  const std::string_view first = line.substr(0, line.starts_with('#') ? line.find_first_of(kSeparators) : 0);
  const bool failed_cell =
      !first.contains(' ') && (first.ends_with('!') || first.ends_with('?') || first == "#N/A");
  return !first.empty() && !failed_cell;
}

bool is_named(const CsvColumn& column, std::string_view field) {
  const std::string plain = plain_name(field);
  return std::ranges::any_of(column.names, [&](std::string_view name) { return plain_name(name) == plain; });
}

// Collects the fields of one row from libcsv.
class QuotedRow {
 public:
  QuotedRow(char separator, std::deque<std::string>& fields) : fields_(fields) {
    csv_init(&parser_, 0);
    csv_set_delim(&parser_, separator);
    csv_set_space_func(&parser_, [](unsigned char letter) { return letter == ' ' ? 1 : 0; });
    fields_.clear();
  }
  QuotedRow(const QuotedRow&) = delete;
  ~QuotedRow() { csv_free(&parser_); }

  // False if the line ends inside quotes.
  bool add_line(std::string_view line) {
    csv_parse(&parser_, line.data(), line.size(), on_field, on_end, this);
    csv_parse(&parser_, "\n", 1, on_field, on_end, this);
    return ended_;
  }

 private:
  static void on_field(void* text, std::size_t size, void* self) {
    static_cast<QuotedRow*>(self)->fields_.emplace_back(std::string_view(static_cast<char*>(text), size));
  }
  static void on_end(int /*terminator*/, void* self) { static_cast<QuotedRow*>(self)->ended_ = true; }

  csv_parser parser_{};
  std::deque<std::string>& fields_;
  bool ended_ = false;
};

}  // namespace

std::string plain_name(std::string_view name) {
  std::string plain;
  for (const unsigned char letter : name) {
    if (std::isalnum(letter) != 0) plain += static_cast<char>(std::tolower(letter));
  }
  return plain;
}

Result<CsvReader> CsvReader::open(const std::filesystem::path& path, std::span<const CsvColumn> columns) {
  return open(HELIO_TRY(LineReader::open(path)), columns);
}

Result<CsvReader> CsvReader::open(LineReader lines, std::span<const CsvColumn> columns) {
  CsvReader reader(std::move(lines));
  HELIO_TRY(reader.find_header(columns));
  return reader;
}

CsvReader CsvReader::reader_of(LineReader chunk) const {
  CsvReader reader(std::move(chunk));
  reader.separator_ = separator_;
  reader.header_ = header_;
  reader.positions_ = positions_;
  reader.least_fields_ = least_fields_;
  reader.starts_with_names_ = starts_with_names_;
  return reader;
}

Result<> CsvReader::find_header(std::span<const CsvColumn> columns) {
  std::vector<std::string> wanted;
  for (const CsvColumn& column : columns) {
    if (column.required) wanted.push_back(fmt::format("{}", fmt::join(column.names, " or ")));
  }
  Error nearest = lines_.error("no header names the columns {}", fmt::join(wanted, ", ")).error();
  std::size_t most_found = 0;
  while (lines_.line_number() <= kMaxTitleLines) {
    const auto line = HELIO_TRY(lines_.next());
    if (!line || line->size() > kMaxHeaderBytes) break;
    const bool commented = is_comment(*line);
    for (const char separator : kSeparators) {
      separator_ = separator;
      if (!split_quoted(*line, false)) continue;
      const std::size_t found = match_header(columns);
      if (found == wanted.size()) {
        if (commented) HELIO_TRY(prefer_plain_header(columns));
        return check_unambiguous(columns);
      }
      if (found <= most_found) continue;
      most_found = found;
      std::size_t missing = 0;
      while (has(missing) || !columns[missing].required) ++missing;
      nearest =
          lines_.error("the header has no column {}", fmt::join(columns[missing].names, " or ")).error();
    }
  }
  return std::unexpected(nearest);
}

// The header in hand is a comment, as some programs write it. But it may only describe one that follows.
Result<> CsvReader::prefer_plain_header(std::span<const CsvColumn> columns) {
  std::optional<std::string_view> line = HELIO_TRY(lines_.next());
  Result<> only_comments;
  while (line && is_comment(*line)) {
    if (only_comments) only_comments = check_is_no_row(*line);
    line = HELIO_TRY(lines_.next());
  }
  if (!line) return only_comments;
  const auto required = static_cast<std::size_t>(std::ranges::count(columns, true, &CsvColumn::required));
  const auto commented = std::tuple(separator_, header_, positions_, least_fields_, starts_with_names_);
  for (const char separator : kSeparators) {
    separator_ = separator;
    if (split_quoted(*line, false) && match_header(columns) == required) return {};
  }
  std::tie(separator_, header_, positions_, least_fields_, starts_with_names_) = commented;
  lines_.put_back(*line);
  return only_comments;
}

// Takes the fields in hand for the header, and counts the required columns among them.
std::size_t CsvReader::match_header(std::span<const CsvColumn> columns) {
  header_.assign(fields_.begin(), fields_.end());
  positions_.clear();
  least_fields_ = 0;
  std::size_t required = 0;
  for (const CsvColumn& column : columns) {
    const auto found =
        std::ranges::find_if(header_, [&](const auto& field) { return is_named(column, field); });
    positions_.push_back(found == header_.end() ? kAbsent : found - header_.begin());
    if (found == header_.end()) continue;
    least_fields_ = std::max(least_fields_, positions_.back() + 1);
    required += column.required ? 1 : 0;
  }
  const auto first = std::ranges::find(positions_, 0U);
  starts_with_names_ = first == positions_.end() || columns[first - positions_.begin()].holds_names;
  return required;
}

Result<> CsvReader::check_unambiguous(std::span<const CsvColumn> columns) const {
  for (const CsvColumn& column : columns) {
    if (std::ranges::count_if(header_, [&](const auto& field) { return is_named(column, field); }) > 1) {
      return lines_.error("the header has the column {} twice", column.names.front());
    }
  }
  return {};
}

Result<bool> CsvReader::next() {
  if (!HELIO_TRY(next_of_any_width())) return false;
  HELIO_TRY(check_width());
  return true;
}

Result<bool> CsvReader::next_of_any_width() {
  while (const auto line = HELIO_TRY(lines_.next())) {
    if (is_comment(*line)) {
      HELIO_TRY(check_is_no_row(*line));
      continue;
    }
    if (line->contains('"')) {
      HELIO_TRY(split_quoted(*line, true));
    } else {
      split_plain(*line);
    }
    const bool repeats_header = std::ranges::equal(fields_, header_, {}, trim);
    if (!repeats_header && !std::ranges::all_of(fields_, is_empty)) return true;
  }
  return false;
}

// Nothing tells a job named #4711 from a row of job 4711 that someone has commented out. Every kind of row
// has a number in some column that is asked for, which remarks and headers lack.
Result<> CsvReader::check_is_no_row(std::string_view comment) {
  const bool is_remark = comment.size() > 1 && is_blank(comment[1]);
  if (!starts_with_names_ || is_remark || !split_quoted(comment, false) || fields_.size() < least_fields_)
    return {};
  const auto has_number = [&](std::size_t at) {
    return at < fields_.size() && parse_decimal(trim(fields_[at]), DBL_MAX).has_value();
  };
  if (std::ranges::none_of(positions_, has_number)) return {};
  return lines_.error(
      "{} may be a name or begin a comment. Put a name in quotes, or a space after a comment's #",
      in_quotes(fields_.front()));
}

// Extra fields would mean that an unquoted "1,500" has shifted the rest of the row.
Result<> CsvReader::check_width() const {
  const auto extra = std::span(fields_).subspan(std::min(header_.size(), fields_.size()));
  if (fields_.size() >= least_fields_ && std::ranges::all_of(extra, is_empty)) return {};
  return lines_.error("the row has {} field{}, but the header has {}", fields_.size(),
                      fields_.size() == 1 ? "" : "s", header_.size());
}

// Nearly every row comes this way, which copies nothing and is several times as fast as libcsv.
void CsvReader::split_plain(std::string_view line) {
  fields_.clear();
  const char separator = separator_;
  const char* start = line.data();
  for (const char& letter : line) {
    if (letter != separator) continue;
    fields_.emplace_back(start, &letter);
    start = &letter + 1;
  }
  fields_.emplace_back(start, line.end());
}

Result<> CsvReader::split_quoted(std::string_view line, bool may_continue) {
  const std::uint64_t first_line = lines_.line_number();
  QuotedRow row(separator_, unquoted_);
  for (std::size_t bytes = line.size(); !row.add_line(line); bytes += line.size()) {
    const auto more = may_continue && bytes <= kMaxLineBytes ? HELIO_TRY(lines_.next()) : std::nullopt;
    if (!more) return bad_input("{}:{}: a quote is never closed", lines_.path(), first_line);
    line = *more;
  }
  fields_.assign(unquoted_.begin(), unquoted_.end());
  return {};
}

}  // namespace heliostat
