// In settings files a quantity is a plain number, and the end of its key's name gives the unit.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "base/units.h"
#include "fabric/settings/packet.h"

namespace heliostat {

constexpr std::int64_t raw_count(std::integral auto number) { return static_cast<std::int64_t>(number); }
constexpr std::int64_t raw_count(Duration span) { return span.count(); }
template <class Tag>
constexpr std::int64_t raw_count(Quantity<Tag> quantity) {
  return quantity.value;
}

// The raw count of a T for which `key = 1` stands.
template <class T>
constexpr std::int64_t key_unit(std::string_view key) {
  if constexpr (std::is_same_v<T, Duration>) {
    if (key.ends_with("_s")) return raw_count(Duration(1s));
    if (key.ends_with("_ms")) return raw_count(Duration(1ms));
    if (key.ends_with("_us")) return raw_count(Duration(1us));
  } else if constexpr (std::is_same_v<T, Bytes>) {
    if (key.ends_with("_mib")) return raw_count(mib(1));
  } else if constexpr (std::is_same_v<T, Rate>) {
    if (key.ends_with("gbps")) return raw_count(gbps(1));
  } else if constexpr (std::is_same_v<T, Factor>) {
    return raw_count(kOnce);
  }
  return 1;
}

constexpr double in_gbps(Rate rate) {
  return static_cast<double>(rate.value) / static_cast<double>(gbps(1).value);
}

// The shortest text that reads back as `count`.
inline std::string in_unit(std::int64_t count, std::int64_t unit) {
  if (count % unit == 0) return fmt::to_string(count / unit);
  return fmt::to_string(static_cast<double>(count) / static_cast<double>(unit));
}

}  // namespace heliostat
