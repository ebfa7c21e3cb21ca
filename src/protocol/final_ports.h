#pragma once

#include <map>

#include "fabric/matching.h"
#include "fabric/schedule.h"

namespace heliostat {

// What each transmit port that a run of steps names holds after the last of them.
class FinalPorts {
 public:
  explicit FinalPorts(std::size_t tors) : tors_(tors) {}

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
  std::map<SpineId, Spine> spines_;
};

// Of all of the schedule's steps.
std::vector<Change> final_ports(const Schedule& schedule);

}  // namespace heliostat
