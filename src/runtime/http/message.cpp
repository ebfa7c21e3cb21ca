#include "runtime/http/message.h"

#include <charconv>

#include "formats/text/json_text.h"

namespace heliostat {
namespace {

// Removes the text up to the first `separator`, and that too, and returns the text.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), taken.size() + 1));
  return taken;
}

// A % without two hexadecimal digits stands for itself.
std::string percent_decoded(std::string_view text, char plus) {
  std::string decoded;
  while (!text.empty()) {
    std::uint8_t byte = 0;
    const bool escape = text.size() >= 3 && text[0] == '%' &&
                        std::from_chars(text.begin() + 1, text.begin() + 3, byte, 16).ptr == text.begin() + 3;
    const char literal = text[0] == '+' ? plus : text[0];
    decoded += escape ? static_cast<char>(byte) : literal;
    text.remove_prefix(escape ? 3 : 1);
  }
  return decoded;
}

}  // namespace

void HttpRequest::set_target(std::string_view target) {
  path = percent_decoded(take_until(target, '?'), '+');
  while (!target.empty()) {
    std::string_view value = take_until(target, '&');
    const std::string_view name = take_until(value, '=');
    if (!name.empty()) query.emplace(percent_decoded(name, ' '), percent_decoded(value, ' '));
  }
}

HttpResponse too_many_requests(std::string_view text) {
  HttpResponse response = http_error(HttpStatus::kTooManyRequests, text);
  response.headers.emplace_back("Retry-After", "1");
  return response;
}

HttpResponse http_error(HttpStatus status, std::string_view text) {
  return {status, to_text({{"error", text}}, -1)};
}

}  // namespace heliostat
