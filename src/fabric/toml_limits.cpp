#include "fabric/toml_limits.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace heliostat {
namespace {

// The place after the string that starts at `at`.
std::size_t end_of_toml_string(std::string_view text, std::size_t at) {
  const char quote = text[at];
  const std::string triple(3, quote);
  const bool long_form = text.substr(at).starts_with(triple);
  for (at += long_form ? triple.size() : 1; at < text.size(); ++at) {
    if (quote == '"' && text[at] == '\\') {
      ++at;
    } else if (!long_form && text[at] == quote) {
      return at + 1;
    } else if (long_form && text.substr(at).starts_with(triple)) {
      return text.find_first_not_of(quote, at);  // Its contents may end with quotes.
    }
  }
  return text.size();
}

// Counts dots, given all of a text but its strings and comments.
class DotCount {
 public:
  void take(char letter) {
    constexpr std::size_t kDeeperThanParsed = 1024;
    if (letter == '.') ++in_word_;
    if (letter == '=') {
      in_keys_ += in_word_;
      above_ += std::exchange(in_word_, 0);
      in_value_ = true;
    }
    if (!in_value_) {
      if (letter == '\n') in_keys_ += std::exchange(in_word_, 0);  // A table's heading.
      return;
    }
    if ((letter == '{' || letter == '[') && open_.size() < kDeeperThanParsed) open_.push_back(above_);
    if ((letter == '}' || letter == ']') && !open_.empty()) open_.pop_back();
    if (letter != ',' && letter != '\n') return;
    in_word_ = 0;
    if (letter == ',' || open_.empty()) above_ = open_.empty() ? 0 : open_.back();
    in_value_ = !open_.empty();
  }

  [[nodiscard]] std::size_t here() const { return above_ + in_word_; }
  [[nodiscard]] std::size_t in_keys() const { return in_keys_; }

 private:
  std::size_t in_word_ = 0;
  std::size_t above_ = 0;  // In the keys that lead to this place.
  std::size_t in_keys_ = 0;
  bool in_value_ = false;
  std::vector<std::size_t> open_;  // `above_` at each bracket that is open.
};

}  // namespace

Result<> check_toml_limits(std::string_view text, std::string_view name) {
  const auto too_large = [&] {
    return bad_input("{}: larger than the limit of {} MiB, or {} MiB with its long strings", name,
                     kMaxTomlBytes >> 20, kMaxTomlBytesWithStrings >> 20);
  };
  if (text.size() > kMaxTomlBytesWithStrings) return too_large();
  constexpr std::size_t kLongStringBytes = 4096;
  std::size_t in_long_strings = 0;
  DotCount dots;
  for (std::size_t at = 0; at < text.size() && at - in_long_strings <= kMaxTomlBytes;) {
    if (text[at] == '"' || text[at] == '\'') {
      const std::size_t end = std::min(end_of_toml_string(text, at), text.size());
      if (end - at >= kLongStringBytes) in_long_strings += end - at;
      at = end;
      continue;
    }
    if (text[at] == '#') {
      at = text.find('\n', at);
      continue;
    }
    dots.take(text[at]);
    const auto line = [&] { return 1 + std::ranges::count(text.substr(0, at), '\n'); };
    if (dots.here() > kMaxTomlDots)
      return bad_input("{}:{}: more than the limit of {} dots in one key or value", name, line(),
                       kMaxTomlDots);
    if (dots.in_keys() > kMaxTomlDotsInAllKeys)
      return bad_input("{}:{}: more than the limit of {} dots in all keys", name, line(),
                       kMaxTomlDotsInAllKeys);
    ++at;
  }
  if (text.size() - in_long_strings > kMaxTomlBytes) return too_large();
  return {};
}

}  // namespace heliostat
