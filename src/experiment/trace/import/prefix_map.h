// Which ToR an address is behind. The longest prefix wins.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/ids.h"
#include "experiment/trace/import/address.h"

namespace heliostat {

class PrefixMap {
 public:
  struct Place {
    TorId tor = kNoTor;
    // If there are any, only their records of traffic from here count. They are sorted, and belong to the
    // map.
    std::span<const IpAddress> exporters;
  };

  // A CSV with the columns prefix, tor and, optionally, exporter. A prefix has a row for each of its
  // exporters.
  static Result<PrefixMap> load(const std::filesystem::path& path);
  PrefixMap(PrefixMap&&) = default;  // A copy would point at the original's exporters.

  // The ToR is kNoTor if no prefix covers the address.
  [[nodiscard]] const Place& find(IpAddress address) const;
  [[nodiscard]] std::size_t tors() const { return tors_; }  // One more than the highest.

 private:
  struct Entry;
  PrefixMap() = default;
  void join_exporters(std::vector<Entry>& entries);
  void flatten(const std::vector<Entry>& entries);
  void begin_stretch(IpAddress first, const Place& place);

  // The address space, cut into stretches that each lie in one place.
  std::vector<IpAddress> firsts_{0};
  std::vector<Place> places_{Place{}};
  std::vector<IpAddress> exporters_;
  std::size_t tors_ = 0;
};

}  // namespace heliostat
