// Which ToR an address is behind. The longest prefix wins.
#pragma once

#include <filesystem>
#include <vector>

#include "base/ids.h"
#include "experiment/trace/import/address.h"

namespace heliostat {

class PrefixMap {
 public:
  struct Place {
    TorId tor = kNoTor;
    IpAddress exporter = 0;  // If not 0, only this exporter's records of traffic from here count.

    friend bool operator==(const Place&, const Place&) = default;
  };

  // A CSV with the columns prefix, tor and, optionally, exporter.
  static Result<PrefixMap> load(const std::filesystem::path& path);

  // The ToR is kNoTor if no prefix covers the address.
  [[nodiscard]] const Place& find(IpAddress address) const;
  [[nodiscard]] std::size_t tors() const { return tors_; }  // One more than the highest.

 private:
  struct Entry;
  void flatten(const std::vector<Entry>& entries);
  void begin_stretch(IpAddress first, const Place& place);

  // The address space, cut into stretches that each lie in one place.
  std::vector<IpAddress> firsts_{0};
  std::vector<Place> places_{Place{}};
  std::size_t tors_ = 0;
};

}  // namespace heliostat
