#pragma once

#include <cstddef>
#include <functional>
#include <ranges>

namespace heliostat {

// As std::ranges::lower_bound, but it does not branch on the keys. In a short list that is searched for
// another key each time, the wrong guesses at those branches are most of the cost.
template <std::ranges::random_access_range Items>
auto first_from(Items& items, const auto& key, auto key_of) {
  auto low = std::ranges::begin(items);
  std::ptrdiff_t size = std::ranges::ssize(items);
  if (size == 0) return low;
  const auto before = [&](std::ptrdiff_t at) { return std::ptrdiff_t{std::invoke(key_of, low[at]) < key}; };
  for (; size > 1; size -= size / 2) low += -before((size / 2) - 1) & (size / 2);
  return low + before(0);
}

}  // namespace heliostat
