#pragma once

#include <vector>

#include "runtime/system/clock.h"
#include "runtime/system/files.h"

namespace heliostat {

// Where a thread should run. With no `home`, anywhere.
struct CoreChoice {
  std::vector<int> home;
  std::vector<int> all;
};

// Keeps the thread that builds it to its home cores, except for a while after it has been crowded there.
// Otherwise some other program could starve it while the rest of the machine is idle. That thread's only.
class HomeCores {
 public:
  HomeCores() = default;
  explicit HomeCores(CoreChoice cores);

  // Cheap enough for every turn of a loop.
  void review(Time now) {
    if (now >= review_at_) decide(now);
  }
  // Whether the thread has home cores, and keeps to them now.
  [[nodiscard]] bool at_home() const { return statistics_.get() >= 0 && !away_; }

 private:
  void decide(Time now);
  [[nodiscard]] Duration total_wait() const;

  CoreChoice cores_;
  Descriptor statistics_;
  Time review_at_ = kNever;
  bool away_ = false;
  Duration absence_{};  // Grows for as long as the thread finds its home crowded on each return.
  Time watched_from_;
  Duration waited_before_{};
};

}  // namespace heliostat
