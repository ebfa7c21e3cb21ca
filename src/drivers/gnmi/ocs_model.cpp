#include "drivers/gnmi/ocs_model.h"

namespace heliostat {
namespace {

void fill_in(std::string& pattern, std::string_view placeholder, std::string_view text) {
  for (std::size_t at = pattern.find(placeholder); at != std::string::npos;
       at = pattern.find(placeholder, at + text.size()))
    pattern.replace(at, placeholder.size(), text);
}

}  // namespace

std::string OcsModel::for_connection(std::string pattern, std::string_view a, std::string_view b) const {
  fill_in(pattern, "{id}", connection_id);
  fill_in(pattern, "{a}", a);
  fill_in(pattern, "{b}", b);
  return pattern;
}

std::string for_port(std::string pattern, std::string_view port) {
  fill_in(pattern, "{port}", port);
  return pattern;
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
