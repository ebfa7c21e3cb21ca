// Identifiers, each a distinct type so that mixing them does not compile.
#pragma once

#include <fmt/core.h>

#include <compare>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <ranges>
#include <vector>

namespace heliostat {

template <class Tag, std::unsigned_integral Rep>
struct Id {
  Rep value = 0;

  constexpr Id() = default;
  constexpr explicit Id(std::integral auto number) : value(static_cast<Rep>(number)) {}
  [[nodiscard]] constexpr Id next() const { return Id(value + 1); }
  friend constexpr auto operator<=>(Id, Id) = default;
  friend constexpr std::size_t hash_value(Id id) { return id.value; }
};

using TorId = Id<struct TorTag, std::uint16_t>;
using SpineId = Id<struct SpineTag, std::uint16_t>;    // Static first, then rotor, then demand-aware.
using DeviceId = Id<struct DeviceTag, std::uint16_t>;  // An optical switch in a demand-aware spine.
using HostId = Id<struct HostTag, std::uint16_t>;      // A process that hosts a range of ToRs.
using ReplicaId = Id<struct ReplicaTag, std::uint16_t>;
using Epoch = Id<struct EpochTag, std::uint64_t>;  // Counts committed stages, from 1.
using Token = Id<struct TokenTag, std::uint64_t>;  // The fencing token: a leader's Raft term.
// Chosen by the client. The controller remembers recent ones, so a repeated command takes effect once.
using RequestId = Id<struct RequestTag, std::uint64_t>;
using Incarnation = Id<struct IncarnationTag, std::uint64_t>;  // A random nonce per boot. Unordered, never 0.
// Drawn at random when a log is founded, so it tells two logs of one cluster apart. 0 if there is none.
using LogId = Id<struct LogTag, std::uint64_t>;

inline constexpr TorId kNoTor{0xffff};
inline constexpr TorId kAllTors{0xfffe};  // As a destination: spread evenly over all other ToRs.

// The ids from `first` up to, but without, `end`.
template <class I>
constexpr auto id_range(std::size_t first, std::size_t end) {
  return std::views::iota(first, end) | std::views::transform([](std::size_t number) { return I(number); });
}

// A vector that only ids of one type can index.
template <class I, class T>
class IdVector : public std::vector<T> {
 public:
  using std::vector<T>::vector;
  decltype(auto) operator[](I id) { return std::vector<T>::operator[](id.value); }
  decltype(auto) operator[](I id) const { return std::vector<T>::operator[](id.value); }
  [[nodiscard]] auto ids() const { return id_range<I>(0, this->size()); }
};

}  // namespace heliostat

template <class Tag, class Rep>
struct fmt::formatter<heliostat::Id<Tag, Rep>> : fmt::formatter<Rep> {
  auto format(heliostat::Id<Tag, Rep> id, auto& context) const {
    return fmt::formatter<Rep>::format(id.value, context);
  }
};
