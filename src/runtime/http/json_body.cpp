#include "runtime/http/json_body.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

namespace heliostat {
namespace {

using SortedJson = nlohmann::json;

// Fails as soon as it is deeper than a row's cell, or names a member twice.
Result<SortedJson> parse_shallow(std::string_view text) try {
  constexpr int kDepthOfRow = 2;
  constexpr std::size_t kMostMembers = 64;
  std::array<std::set<std::string>, kDepthOfRow + 1> names;
  const SortedJson::parser_callback_t check = [&](int depth, SortedJson::parse_event_t event,
                                                  SortedJson& parsed) {
    using enum SortedJson::parse_event_t;
    if ((event == object_start || event == array_start) && depth > kDepthOfRow)
      throw std::runtime_error("it is nested too deeply");
    if (event == object_start) names.at(depth).clear();
    if (event == key && !names.at(depth - 1).insert(parsed.get<std::string>()).second)
      throw std::runtime_error(fmt::format("{:.64} is given twice", parsed.dump()));
    if (event == key && names.at(depth - 1).size() > kMostMembers)
      throw std::runtime_error("it has too many members");
    // This pass keeps nothing, since the library searches all that it has kept after each object.
    return event == object_start || event == array_start || event == key;
  };
  std::ignore = SortedJson::parse(text, check);
  return SortedJson::parse(text);
} catch (const std::exception& error) {
  return bad_input("the body's JSON cannot be used: {:.300}", error.what());
}

// With nine decimals, no number has an exponent, or a point that could be taken to group thousands.
Result<std::string> scalar_text(std::string_view name, const SortedJson& value) {
  if (value.is_structured()) return bad_input("{:.64} must be a number, a string, true or false", name);
  if (value.is_string()) return value.get<std::string>();
  if (!value.is_number_float()) return value.is_null() ? "" : value.dump();
  const double number = value;
  return fmt::format("{:.{}f}", number, number == std::floor(number) ? 0 : 9);
}

std::string csv_field(const std::string& text) {
  return '"' + boost::replace_all_copy(text, "\"", "\"\"") + '"';
}

Result<std::string> rows_as_csv(std::string_view name, const SortedJson& rows) {
  if (!rows.is_array() || rows.empty() || !rows.front().is_object())
    return bad_input("{} must be a list of one or more objects", name);
  std::vector<std::string> header;
  for (const auto& [column, value] : rows.front().items()) header.push_back(csv_field(column));
  std::string csv = fmt::format("{}\n", fmt::join(header, ","));
  for (std::size_t index = 0; index < rows.size(); ++index) {
    std::vector<std::string> columns;
    std::vector<std::string> cells;
    for (const auto& [column, value] : rows[index].items()) {
      columns.push_back(csv_field(column));
      cells.push_back(csv_field(HELIO_TRY(scalar_text(column, value))));
    }
    if (columns != header) return bad_input("{0}[{1}] must have the same members as {0}[0]", name, index);
    csv += fmt::format("{}\n", fmt::join(cells, ","));
  }
  return csv;
}

}  // namespace

Result<JsonBody> read_json_body(std::string_view text, std::string_view rows) {
  if (text.size() > kMaxJsonBodyBytes)
    return bad_input("a JSON body has at most {} MiB", kMaxJsonBodyBytes >> 20);
  const SortedJson object = HELIO_TRY(parse_shallow(text));
  if (!object.is_object()) return bad_input("the body must be a JSON object");
  JsonBody body;
  for (const auto& [name, value] : object.items()) {
    if (!rows.empty() && name == rows) {
      body.csv = HELIO_TRY(rows_as_csv(name, value));
    } else if (!value.is_null()) {
      body.parameters[name] = HELIO_TRY(scalar_text(name, value));
    }
  }
  if (!rows.empty() && body.csv.empty()) return bad_input("the body has no member {}", rows);
  return body;
}

}  // namespace heliostat
