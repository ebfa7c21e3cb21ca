#include "drivers/gnmi/ocs_model.h"

namespace heliostat {

TextTemplate::TextTemplate(std::string_view text, std::string_view first, std::string_view second)
    : letters_(text.size()) {
  for (;;) {
    const std::size_t at = std::min(text.find(first), second.empty() ? text.size() : text.find(second));
    if (at >= text.size()) break;
    const bool is_second = !text.substr(at).starts_with(first);
    pieces_.emplace_back(text.substr(0, at), is_second);
    text.remove_prefix(at + (is_second ? second : first).size());
  }
  rest_ = text;
}

std::string TextTemplate::fill(std::string_view first, std::string_view second) const {
  std::string text;
  text.reserve(letters_ + (pieces_.size() * (first.size() + second.size())));
  for (const auto& [piece, is_second] : pieces_) text.append(piece).append(is_second ? second : first);
  text += rest_;
  return text;
}

std::string for_port(std::string_view pattern, std::string_view port) {
  return TextTemplate(pattern, "{port}").fill(port);
}

std::string without_modules(std::string_view path) {
  std::string plain(path);
  for (std::size_t colon = plain.find(':'); colon != std::string::npos; colon = plain.find(':', colon)) {
    const std::size_t bracket = plain.find_last_of("[]", colon);
    if (bracket != std::string::npos && plain[bracket] == '[') {
      ++colon;
    } else {
      const std::size_t name = plain.rfind('/', colon) + 1;
      plain.erase(name, colon + 1 - name);
      colon = name;
    }
  }
  return plain;
}

PathPattern::PathPattern(std::string_view pattern)
    : before_(without_modules(pattern.substr(0, pattern.find('{')))) {
  after_ = without_modules(pattern).substr(before_.size());
  after_.erase(0, after_.find('}') + 1);
}

std::optional<std::string_view> PathPattern::match(std::string_view path) const {
  const std::size_t fixed = before_.size() + after_.size();
  if (path.size() <= fixed || !path.starts_with(before_) || !path.ends_with(after_)) return std::nullopt;
  return path.substr(before_.size(), path.size() - fixed);
}

}  // namespace heliostat
