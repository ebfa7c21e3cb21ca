#pragma once

#include <map>
#include <optional>

#include "fabric/other_half.h"
#include "fabric/schedule.h"

namespace heliostat {

// What each transmit port that a run of steps names holds after the last of them.
class FinalPorts {
 public:
  explicit FinalPorts(std::size_t tors, bool duplex = false) : tors_(tors), duplex_(duplex) {}

  void add(const ScheduleStep& step);
  void clear() { spines_.clear(); }
  // In order of spine and port.
  [[nodiscard]] std::vector<Change> list() const;

 private:
  struct Spine {
    Matching matching;
    std::vector<bool> named;
  };

  std::size_t tors_;
  bool duplex_;
  std::map<SpineId, Spine> spines_;
};

// Of all of the schedule's steps.
std::vector<Change> final_ports(const Schedule& schedule);

}  // namespace heliostat
