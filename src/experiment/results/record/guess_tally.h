#pragma once

#include <map>

#include "experiment/results/summary.h"
#include "protocol/record.h"

namespace heliostat {

// The guesses of a run. Every replica judges the same ones, so each counts only while it leads.
class GuessTally {
 public:
  void take(NodeId replica, const Record& record, bool in_run);
  [[nodiscard]] Json to_json() const;

 private:
  using Sources = std::map<std::pair<bool, std::string>, GuessScore>;

  struct Totals {
    Incarnation boot;
    std::uint64_t lit_on_guess = 0;
    Sources sources;
  };

  std::map<NodeId, Totals> last_;
  Totals run_;
};

}  // namespace heliostat
