#pragma once

#include "fabric/reachability.h"
#include "protocol/node.h"

namespace heliostat {

// Finds whether avoiding some parts would take the last path of a pair that failures have left one. With
// few spines up on a large fabric, as when a cluster starts, that takes seconds. A host that was silent so
// long would count as another failure, and so make every host begin again. The work therefore goes in slices.
class CutOffCheck {
 public:
  // `site` outlives this.
  explicit CutOffCheck(const Site& site) : site_(site) {}

  // Does a few milliseconds of work, and goes on from there if it is asked the same again. While it is
  // pending(), it gives its last answer.
  bool ask(const DrainSet& avoided, const Outages& failures);
  [[nodiscard]] bool pending() const { return count_.has_value(); }

 private:
  const Site& site_;
  DrainSet avoided_;
  Outages failures_;
  std::optional<UnreachableCount> count_;  // First with the parts avoided, and then with them in use.
  std::uint64_t cut_off_if_avoided_ = 0;   // 0 during the first.
  bool answer_ = false;
};

}  // namespace heliostat
