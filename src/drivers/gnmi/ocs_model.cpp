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

PathPattern::PathPattern(std::string_view pattern) {
  const auto ends_of = [](std::string_view text) {
    return Ends(text.substr(0, text.find('{')), text.substr(text.find('}') + 1));
  };
  as_given_ = ends_of(pattern);
  plain_ = ends_of(without_modules(pattern));
}

std::optional<std::string> PathPattern::match(std::string_view path) const {
  const auto between = [](std::string_view text, const Ends& ends) -> std::optional<std::string> {
    const auto& [before, after] = ends;
    const std::size_t fixed = before.size() + after.size();
    if (text.size() <= fixed || !text.starts_with(before) || !text.ends_with(after)) return std::nullopt;
    return std::string(text.substr(before.size(), text.size() - fixed));
  };
  // Most clients spell a path as the pattern does, and then nothing need be copied.
  if (std::optional<std::string> found = between(path, as_given_)) return found;
  // A key ends the pattern or it does not, whatever the modules.
  if (path.ends_with(']') != plain_.second.ends_with(']')) return std::nullopt;
  return between(without_modules(path), plain_);
}

}  // namespace heliostat
