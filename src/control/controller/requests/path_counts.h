#pragma once

#include <map>

#include "control/controller/state/entries.h"
#include "fabric/reachability.h"
#include "protocol/node.h"

namespace heliostat {

// Counts the pairs of ToRs that drains would leave with no static or rotor path, for the check of one
// request. That can take seconds, so it goes in slices. A check that asks for a count which one slice does
// not finish is void, and is made again once advance() has finished it.
class PathCounts {
 public:
  // `site` outlives this.
  explicit PathCounts(const Site& site) : site_(site) {}

  void begin_check() { check_is_void_ = false; }
  // On the present fabric, and after a growth. In a void check, they may return any number.
  std::uint64_t cut_off_by(const DrainSet& drains);
  Result<std::uint64_t> cut_off_after(const Growth& growth, const DrainSet& drains);
  // Returns whether the check stands. If so, its counts are forgotten.
  bool end_check();

  // Does a few milliseconds of work. Returns whether the count that was lacking is whole.
  bool advance();

 private:
  using Size = std::pair<std::uint64_t, std::string>;  // As in a Growth. Of 0 ToRs for the present fabric.

  std::optional<std::uint64_t> recall(const Size& size, const DrainSet& drains);
  std::uint64_t start(Size size, std::unique_ptr<const Site> grown);
  void drop_count();

  const Site& site_;
  DrainSet drains_;  // All of the following are for these.
  std::map<Size, std::uint64_t> known_;
  Size counted_;
  std::unique_ptr<const Site> grown_;
  std::optional<UnreachableCount> count_;
  bool check_is_void_ = false;
};

}  // namespace heliostat
