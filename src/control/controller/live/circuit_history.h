#pragma once

#include <deque>

#include "fabric/wiring.h"
#include "protocol/operator.h"

namespace heliostat {

// The last changes that a replica has applied, for questions about the past. Adding a stage only copies it,
// and a search goes in slices, so neither holds up a retarget. Its times are dates.
class CircuitHistory {
 public:
  static constexpr std::size_t kMostBytes = 32 << 20;

  struct Answer {
    bool known = false;  // The history reaches that far back.
    std::string text;
    PairFacts facts;
  };

  CircuitHistory(Time now, Wiring wiring, std::size_t most_bytes = kMostBytes)
      : most_bytes_(most_bytes), since_(now), oldest_(std::move(wiring)) {}

  void add(Time at, const Stage& stage);
  // Does one slice of the search, and is empty until the last. Another question starts it afresh.
  std::optional<Answer> look_up(TorId src, TorId dst, Time at);
  [[nodiscard]] bool is_searching() const { return search_.has_value(); }

 private:
  struct Mark {
    Time at;
    std::uint64_t end = 0;  // How many changes there had been after this stage.
  };
  struct Ending {
    Time at;
    Change by;
  };
  struct Search {
    TorId src;
    TorId dst;
    Time at;
    std::uint64_t next = 0;
    std::vector<PairCircuit> open;
    std::vector<PairCircuit> found;
    std::optional<Ending> last_before;
    std::optional<Time> first_after;
  };

  void forget_oldest_stage();
  [[nodiscard]] Search start_search(TorId src, TorId dst, Time at) const;
  void follow(Search& search, const Change& change) const;
  [[nodiscard]] Answer conclude(Search search) const;

  std::size_t most_bytes_;
  Time since_;
  Wiring oldest_;  // As of `since_`.
  std::uint64_t forgotten_ = 0;
  std::deque<Change> changes_;
  std::deque<Mark> marks_;
  std::optional<Search> search_;
};

}  // namespace heliostat
