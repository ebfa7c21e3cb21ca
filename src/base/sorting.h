#pragma once

#include <algorithm>

namespace heliostat {

// A stable sort for items that are usually in order already. The library's would still allocate, and move
// each of them several times.
void sort_if_needed(auto& items, auto key) {
  if (!std::ranges::is_sorted(items, {}, key)) std::ranges::stable_sort(items, {}, key);
}

}  // namespace heliostat
