// Parses one line of a JSON-lines file.
#pragma once

#include <simdjson.h>

#include "base/result.h"
#include "formats/text/fields.h"
#include "formats/text/line_reader.h"

namespace heliostat {

static_assert(LineReader::kPaddingBytes >= simdjson::SIMDJSON_PADDING);

// `line` must come straight from a LineReader. The object lasts until `parser` is used again. An error names
// the cause only.
inline Result<simdjson::dom::object> parse_json_line(simdjson::dom::parser& parser, std::string_view line) {
  simdjson::dom::object object;
  const simdjson::error_code status = parser.parse(line.data(), line.size(), false).get(object);
  if (status == simdjson::SUCCESS) return object;
  return bad_input("each line must be one whole JSON object: {}", simdjson::error_message(status));
}

// A number, or a string that holds one, as parse_whole() takes it. An error names the cause only.
inline Result<std::int64_t> json_whole(simdjson::dom::element value, std::int64_t highest) {
  std::int64_t number = 0;
  if (value.get(number) == simdjson::SUCCESS && number >= 0 && number <= highest) return number;
  std::string_view text;
  if (value.get(text) == simdjson::SUCCESS) return parse_whole(text, highest);
  return parse_whole(simdjson::minify(value), highest);
}

}  // namespace heliostat
