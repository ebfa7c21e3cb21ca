// The version of all that a cluster's processes say to each other, and of what its log holds.
//
// A release reads its own version and the one before. It writes the cluster's version, which rises only with
// `cluster finalize`. Until then, either release can take over from the other. CONTRIBUTING.md says how to
// change a format within these rules.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <utility>

namespace heliostat {

using ClusterVersion = std::uint8_t;

// Of 0.9.0. No earlier release can talk to another.
inline constexpr ClusterVersion kFirstClusterVersion = 11;
// Of this source.
inline constexpr ClusterVersion kSourceVersion = 11;

// These two are settled only when the program is linked, so `scripts/build --next-version` compiles one file.
ClusterVersion newest_version();
std::string_view release_name();  // Such as "0.9.0".

// What a process writes until it learns that the cluster has been finalized.
inline ClusterVersion oldest_version() {
  return std::max<ClusterVersion>(kFirstClusterVersion, newest_version() - 1);
}

// A field that earlier versions lack. In those it takes no bytes, and is read as T().
template <ClusterVersion kVersion, class T>
class Since {
 public:
  Since() = default;
  Since(T value) : value_(std::move(value)) {}

  T& operator*() { return value_; }
  const T& operator*() const { return value_; }
  friend bool operator==(const Since&, const Since&) = default;

 private:
  T value_{};
};

}  // namespace heliostat
