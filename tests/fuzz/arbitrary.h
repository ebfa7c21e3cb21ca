// Makes up a value of any type that the codec can encode. Random bytes would seldom get past its first count.
#pragma once

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <optional>
#include <variant>

#include "base/enum_names.h"
#include "base/ids.h"
#include "base/random.h"

namespace heliostat {

template <class T, template <class...> class Template>
inline constexpr bool kIsInstance = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

// Numbers are small, so that ids are in range and fields often agree with each other.
template <class T>
void make_arbitrary(T& value, Random& random) {
  if constexpr (NamedEnum<T>) {
    value = static_cast<T>(random.below(kEnumCount<T>));
  } else if constexpr (std::is_same_v<T, bool>) {
    value = random.chance(0.5);
  } else if constexpr (std::is_arithmetic_v<T> || std::is_same_v<T, Duration>) {
    value = T(random.below(4));
  } else if constexpr (std::is_same_v<T, Time>) {
    value = Time(Duration(random.below(4)));
  } else if constexpr (kIsInstance<T, std::optional>) {
    if (random.chance(0.5)) make_arbitrary(value.emplace(), random);
  } else if constexpr (kIsInstance<T, std::variant>) {
    constexpr std::size_t kAlternatives = std::variant_size_v<T>;
    boost::mp11::mp_with_index<kAlternatives>(random.below(kAlternatives), [&](auto index) {
      make_arbitrary(value.template emplace<index>(), random);
    });
  } else if constexpr (std::ranges::range<T>) {
    if constexpr (requires { value.resize(0); }) value.resize(random.below(3));
    for (auto& item : value) make_arbitrary(item, random);
  } else if constexpr (std::is_aggregate_v<T>) {
    boost::pfr::for_each_field(value, [&](auto& field) { make_arbitrary(field, random); });
  } else if constexpr (requires { *value; }) {
    make_arbitrary(*value, random);  // A Since.
  } else {
    make_arbitrary(value.value, random);  // An Id or a Quantity.
  }
}

}  // namespace heliostat
