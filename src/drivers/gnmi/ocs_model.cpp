#include "drivers/gnmi/ocs_model.h"

#include <boost/algorithm/string/replace.hpp>

namespace heliostat {

std::string OcsModel::for_connection(std::string pattern, std::string_view a, std::string_view b) const {
  boost::replace_all(pattern, "{id}", connection_id);
  boost::replace_all(pattern, "{a}", a);
  boost::replace_all(pattern, "{b}", b);
  return pattern;
}

std::string for_port(std::string pattern, std::string_view port) {
  boost::replace_all(pattern, "{port}", port);
  return pattern;
}

std::string without_modules(std::string_view path) {
  std::string plain;
  plain.reserve(path.size());
  bool in_key = false;
  for (const char letter : path) {
    if (letter == '[' || letter == ']') in_key = letter == '[';
    if (letter == ':' && !in_key) {
      plain.resize(plain.rfind('/') + 1);
    } else {
      plain += letter;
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
