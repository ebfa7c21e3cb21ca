// Turns the text of one field into a value. Errors name the text, but not the file or the field.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace heliostat {

constexpr bool is_blank(char letter) { return letter == ' ' || letter == '\t'; }

constexpr std::string_view trim(std::string_view text) {
  while (!text.empty() && is_blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_blank(text.back())) text.remove_suffix(1);
  return text;
}

// Replaces `words` with the runs of `line` that lie between blanks.
void split_words(std::string_view line, std::vector<std::string_view>& words);

// A user's text, made short and printable for a message.
std::string in_quotes(std::string_view text);

// A user's text as a field of CSV. An apostrophe goes before one that a spreadsheet would run as a formula.
std::string csv_cell(std::string_view text);

// From 0 to `highest`. Takes "12", "12.0" and "1.2e1". Refuses "12.000", which is 12,000 in many countries.
Result<std::int64_t> parse_whole(std::string_view text, std::int64_t highest);

// From 0 to `highest`, with a decimal point if any.
Result<double> parse_decimal(std::string_view text, double highest);
// The same for a file that a spreadsheet may have saved, so it refuses "1.200".
Result<double> parse_unambiguous_decimal(std::string_view text, double highest);

}  // namespace heliostat
