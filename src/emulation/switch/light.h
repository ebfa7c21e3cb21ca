#pragma once

#include <utility>

#include "base/units.h"
#include "base/work_list.h"

namespace heliostat {

// Where light goes in a demand-aware spine, or in one of its devices. It knows nothing of epochs, leases or
// what anyone has been told, so it can referee what the agent and the ToRs do.
class Light {
 public:
  enum class Cause : std::uint8_t { kNone, kMove, kFault };

  explicit Light(std::size_t ports) : causes_(ports, Cause::kNone), darkened_(ports) {}
  virtual ~Light() = default;

  // Whether traffic from `src` has reached `dst` all the time from `since` until now.
  [[nodiscard]] virtual bool carried(TorId src, TorId dst, Time since) const = 0;
  // Where the mirrors lead, whether or not light passes. Both give kNoTor for nowhere.
  [[nodiscard]] virtual TorId dst_of(TorId src) const = 0;
  [[nodiscard]] virtual TorId src_of(TorId dst) const = 0;

  // Call before the next two.
  virtual void catch_up() {}
  [[nodiscard]] const std::vector<TorId>& darkened() const { return darkened_.ids(); }
  // Calls `visit(src, cause)` for each port that has lost its light since the last call.
  void take_darkened(auto&& visit) {
    darkened_.drain([&](TorId src) { visit(src, std::exchange(causes_[src], Cause::kNone)); });
  }

 protected:
  void went_dark(TorId src, Cause cause) {
    if (causes_[src] == Cause::kNone) causes_[src] = cause;
    darkened_.add(src);
  }

 private:
  IdVector<TorId, Cause> causes_;
  WorkList<TorId> darkened_;
};

}  // namespace heliostat
