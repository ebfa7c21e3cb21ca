// What one trial has seen of the ToRs' queues.
#pragma once

#include "base/units.h"

namespace heliostat::planning {

// A buffer that fills slowly drops nothing until it is full, so a trial may not pass while the queues grow.
// A pause empties them, and hides their growth until it has left the window over which that is measured. So
// queues that have grown for a window have settled only once a whole window without a pause shows no growth.
// See journal/when-a-trial-counts.md.
class QueueGrowth {
 public:
  struct Report {
    Duration time{};  // Since the last.
    bool grow = false;
    bool weighed = true;   // If not, nobody has looked at the traffic, and `at_peak` says nothing.
    bool at_peak = false;  // Whether every pair sends at its peak.
  };

  void count(const Report& report, Duration window) {
    if (report.weighed) {
      at_peak_ = report.at_peak ? at_peak_ + report.time : Duration();
      level_ += report.time;
    }
    if (report.grow) {
      growing_ += report.time;
      level_ = {};
    }
    // One report without growth may be noise.
    if (at_peak_ >= window && level_ >= window / 3) growing_ = {};
    settled_ = !report.grow && growing_ < window;
  }
  [[nodiscard]] bool has_settled() const { return settled_; }

 private:
  Duration growing_{};  // For how long they have grown in all,
  Duration level_{};    // and for how long on end they have not.
  Duration at_peak_{};  // On end too.
  bool settled_ = true;
};

}  // namespace heliostat::planning
