#pragma once

#include <memory>
#include <string>

namespace heliostat {

// Text that is nearly always empty, and then takes only a null pointer. An agent's time goes mostly to cache
// misses in its tables of ports, and three of these made up over half of an entry when they were strings.
class RareText {
 public:
  RareText() = default;
  // NOLINTNEXTLINE(*-explicit-*): it stands in for a string.
  RareText(const std::convertible_to<std::string_view> auto& text) : text_(hold(text)) {}
  RareText(const RareText& other) : text_(hold(other.view())) {}
  RareText(RareText&&) = default;
  RareText& operator=(const RareText& other) { return *this = RareText(other); }
  RareText& operator=(RareText&&) = default;
  ~RareText() = default;

  [[nodiscard]] bool empty() const { return text_ == nullptr; }
  [[nodiscard]] std::string_view view() const { return empty() ? std::string_view() : *text_; }
  void clear() { text_.reset(); }

  friend bool operator==(const RareText& one, const RareText& other) { return one.view() == other.view(); }

 private:
  static std::unique_ptr<const std::string> hold(std::string_view text) {
    return text.empty() ? nullptr : std::make_unique<const std::string>(text);
  }

  std::unique_ptr<const std::string> text_;
};

}  // namespace heliostat
