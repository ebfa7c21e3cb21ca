// What an operator's own list of fibres must keep to, for a Cabling to be made of it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <string>

#include "base/result.h"
#include "fabric/fabric.h"

namespace heliostat {

// Takes fibres in any order. Their spines, ToRs and ports must be in range. Not thread-safe.
class CablingChecks {
 public:
  // `fabric` must outlive it. `name` stands for the file in the errors of finish().
  CablingChecks(const Fabric& fabric, std::string name);

  // Fails if the fibre conflicts with an earlier one. The error names that one's line, but not this one's.
  Result<> add(const Fibre& fibre, std::uint64_t line);
  // Fails if a fibre is missing, or no circuit could use one. The error starts with the file and a line.
  [[nodiscard]] Result<> finish(std::uint64_t last_line) const;

 private:
  // The lines of some fibres that start, and that end, at one ToR or device. 0 stands for none.
  struct Lines {
    std::uint64_t from = 0;
    std::uint64_t to = 0;
  };
  struct Device {
    SpineId spine;
    std::uint64_t first_line = 0;
    std::size_t inputs = 0;
    std::size_t outputs = 0;
    Lines with_tors;
    Lines with_devices;
  };
  struct Spine {
    IdVector<TorId, Lines> tors;  // Empty until the spine has a fibre.
    std::size_t devices = 0;
    std::uint64_t last_line = 0;
  };

  Result<> add_end(const Fibre& fibre, bool start, std::uint64_t line);
  [[nodiscard]] Result<> check_tors_of(SpineId spine, std::uint64_t last_line) const;

  const Fabric& fabric_;
  std::string name_;
  IdVector<SpineId, Spine> spines_;
  std::map<DeviceId, Device> devices_;
  boost::unordered_flat_map<std::pair<DeviceId, std::uint16_t>, Lines> ports_;
};

}  // namespace heliostat
