// Keys that earlier releases had. A fabric file may still hold them, with any value, and they are ignored.
#pragma once

#include <string_view>
#include <vector>

namespace heliostat {

struct RetiredKey {
  std::string_view section;
  std::string_view name;
  std::string_view instead;  // What happens now, to finish the sentence "It is ignored: ".
};

const std::vector<RetiredKey>& retired_keys();

}  // namespace heliostat
