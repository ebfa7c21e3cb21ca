// Carries a value of an earlier stored format over into today's types.
#pragma once

#include <boost/pfr/core.hpp>
#include <optional>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

namespace heliostat {

// Moves each field to the one in the same position, and each alternative likewise. So today's structs and
// variants may have grown at their ends, and what they have gained keeps its default.
template <class Old, class New>
void widen(Old& old, New& now) {
  if constexpr (std::is_same_v<Old, New>) {
    now = std::move(old);
  } else if constexpr (requires { old.valueless_by_exception(); }) {
    [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
      ((old.index() == kIndex ? widen(std::get<kIndex>(old), now.template emplace<kIndex>()) : void()), ...);
    }(std::make_index_sequence<std::variant_size_v<Old>>());
  } else if constexpr (requires { old.has_value(); }) {
    if (old) widen(*old, now.emplace());
  } else if constexpr (requires { old.begin(); }) {
    now.clear();
    for (auto& item : old) widen(item, now.emplace_back());
  } else {
    [&]<std::size_t... kField>(std::index_sequence<kField...>) {
      (widen(boost::pfr::get<kField>(old), boost::pfr::get<kField>(now)), ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<Old>>());
  }
}

template <class New, class Old>
New widened(Old old) {
  New now{};
  widen(old, now);
  return now;
}

}  // namespace heliostat
