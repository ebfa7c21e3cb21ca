// Tells two histories of one log apart (spec/branches.pml).
//
// Replicas that are all put back from copies use their terms and indexes a second time. None of them can
// vouch for its disk, so their first election is unanimous. Every unanimous election therefore starts a
// branch with a random name. Only within a branch do a term and an index identify an entry.
#pragma once

#include <array>
#include <optional>

#include "protocol/log_position.h"

namespace heliostat {

// The default stands for the part of a log that 0.7.0 or earlier began.
struct Branch {
  LogPosition first;
  Incarnation leader;  // That wrote the first entry.

  friend bool operator==(const Branch&, const Branch&) = default;
};

// The latest branches that lead to some entry.
struct Branches {
  static constexpr std::size_t kMostKept = 8;

  std::array<std::optional<Branch>, kMostKept> newest_first;

  void start(Branch branch);
  [[nodiscard]] Branch last() const { return newest_first.front().value_or(Branch()); }
  // False also for one that is too old to be listed.
  [[nodiscard]] bool lacks(const Branch& branch) const;
  // Where the oldest branch starts that `other` lacks, or kMostCount.
  [[nodiscard]] LogIndex first_lacked_by(const Branches& other) const;
  // Whether a term that a leader on that branch had in its log is the same term here.
  [[nodiscard]] bool shares_term(const Branch& branch, Token term) const;

  friend bool operator==(const Branches&, const Branches&) = default;
};

}  // namespace heliostat
