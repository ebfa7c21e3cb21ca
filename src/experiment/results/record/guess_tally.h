#pragma once

#include <deque>
#include <map>
#include <set>

#include "experiment/results/summary.h"
#include "protocol/record.h"

namespace heliostat {

// The guesses of a run. Every replica judges the same ones, so each counts only while it leads.
class GuessTally {
 public:
  void take(NodeId replica, const Record& record, bool in_run);
  // A list of the jobs and learners.
  [[nodiscard]] Json to_json() const;

 private:
  using Sources = std::map<std::pair<bool, std::string>, GuessScore>;

  struct Totals {
    Incarnation boot;
    Sources sources;
  };

  std::map<NodeId, Totals> last_;
  Totals run_;
};

// Counts the circuits that a leader committed on a guess, and that then came up. Either event may come first.
class GuessedCircuits {
 public:
  void add(const StageCommitted& event);
  void add(const CircuitUp& event);
  [[nodiscard]] std::int64_t lit();

 private:
  using Key = std::tuple<Epoch, SpineId, TorId>;

  // Goes through the circuits whose stages are known, or that came up before `give_up_before`.
  void match(Time give_up_before);

  std::set<Key> guessed_;
  std::deque<std::pair<Time, Key>> unmatched_;
  Epoch newest_stage_;
  std::int64_t lit_ = 0;
};

}  // namespace heliostat
