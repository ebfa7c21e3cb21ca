#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "base/ids.h"

namespace heliostat {

// A list of epochs, kept as runs.
class EpochRanges {
 public:
  // Adds nothing if `last` is below `first`.
  void add(Epoch first, Epoch last) {
    if (last < first) return;
    if (runs_.empty() || runs_.back().second.next() != first) runs_.emplace_back(first, last);
    runs_.back().second = last;
  }

  [[nodiscard]] bool empty() const { return runs_.empty(); }
  // Such as "epoch 7" or "epochs 7, 9 to 12".
  [[nodiscard]] std::string describe() const {
    std::vector<std::string> parts;
    parts.reserve(runs_.size());
    for (const auto& [first, last] : runs_)
      parts.push_back(first == last ? fmt::to_string(first) : fmt::format("{} to {}", first, last));
    const bool one = runs_.size() == 1 && runs_[0].first == runs_[0].second;
    return fmt::format("{} {}", one ? "epoch" : "epochs", fmt::join(parts, ", "));
  }

 private:
  std::vector<std::pair<Epoch, Epoch>> runs_;
};

}  // namespace heliostat
