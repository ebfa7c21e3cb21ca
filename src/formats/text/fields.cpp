#include "formats/text/fields.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>

namespace heliostat {
namespace {

constexpr std::size_t kQuotedLetters = 48;
constexpr double kLargestExactDouble = 0x1p53;

template <class Number>
bool parse_all(std::string_view text, Number& number) {
  const auto [stop, status] = std::from_chars(text.begin(), text.end(), number);
  return status == std::errc() && stop == text.end();
}

Result<double> parse_number(std::string_view text) {
  if (text.empty()) return bad_input("the value is missing");
  double number = 0;
  if (!parse_all(text.substr(text.starts_with('+') ? 1 : 0), number) || !std::isfinite(number)) {
    return bad_input("{} is not a plain number, with no unit, comma or spaces", in_quotes(text));
  }
  return number;
}

bool may_group_thousands(std::string_view text) {
  const std::size_t point = text.find('.');
  return point <= 3 && text.size() - point == 4 && text.find_first_of("eE") == std::string_view::npos;
}

std::unexpected<Error> out_of_range(std::string_view text, auto highest) {
  return bad_input("{} is not between 0 and {}", in_quotes(text), highest);
}

}  // namespace

void split_words(std::string_view line, std::vector<std::string_view>& words) {
  words.clear();
  for (line = trim(line); !line.empty(); line = trim(line.substr(words.back().size()))) {
    words.emplace_back(line.begin(), std::ranges::find_if(line, is_blank));
  }
}

std::string in_quotes(std::string_view text) {
  return fmt::format("{:?}{}", text.substr(0, kQuotedLetters), text.size() > kQuotedLetters ? "..." : "");
}

std::string csv_cell(std::string_view text) {
  std::string cell = text.find_first_of("=+-@\t\r") == 0 ? "'" : "";
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  return text.find_first_of("\",;#\t\r\n") == std::string_view::npos ? cell : '"' + cell + '"';
}

Result<std::int64_t> parse_whole(std::string_view text, std::int64_t highest) {
  std::int64_t number = 0;
  if (!parse_all(text, number)) {
    const double decimal = HELIO_TRY(parse_number(text));
    if (decimal < 0 || decimal > static_cast<double>(highest)) return out_of_range(text, highest);
    if (decimal != std::floor(decimal) || decimal > kLargestExactDouble || may_group_thousands(text)) {
      return bad_input("{} is not a whole number in plain digits", in_quotes(text));
    }
    number = static_cast<std::int64_t>(decimal);
  }
  if (number < 0 || number > highest) return out_of_range(text, highest);
  return number;
}

Result<double> parse_decimal(std::string_view text, double highest) {
  const double number = HELIO_TRY(parse_number(text));
  if (number < 0 || number > highest) return out_of_range(text, highest);
  return number;
}

Result<double> parse_unambiguous_decimal(std::string_view text, double highest) {
  const double number = HELIO_TRY(parse_decimal(text, highest));
  if (number < 1 || !may_group_thousands(text)) return number;
  return bad_input("{} is ambiguous, as the point may group thousands. Write {:.0f} or {}0", in_quotes(text),
                   1000 * number, text);
}

}  // namespace heliostat
