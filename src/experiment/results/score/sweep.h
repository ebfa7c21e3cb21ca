#pragma once

#include <array>
#include <span>

#include "emulation/feeders/agenda.h"
#include "experiment/results/score/scorer.h"
#include "experiment/results/score/tally.h"

namespace heliostat {

// Walks through time over the pairs whose source lies in one range of ToRs. It knows a pair only while the
// pair has traffic or a circuit. Different sweeps may run on different threads.
class Sweep {
 public:
  Sweep(const Fabric& fabric, const Trace& trace, TorId first, TorId end, const ScoreOptions& options);

  // Rows must come in sorted order, from call to call as well. Those of other ToRs are passed over.
  void add(std::span<const CircuitRow> rows);
  // Goes on to the end of the trace.
  void finish();

  [[nodiscard]] const ScoreTally& tally() const { return tally_; }

 private:
  using Pair = std::pair<TorId, TorId>;

  // The end of a trace row or of a circuit.
  struct Ending {
    Duration at{};        // See key_of().
    __int128 amount = 0;  // A row's rate, or the pair's `carried_each` when a circuit came up.
    Pair pair;
    bool is_circuit = false;
    bool is_inherited = false;  // The circuit was lit before the trace.
    bool was_stale = false;     // The circuit came up long after its pair was last due one.

    friend auto operator<=>(const Ending&, const Ending&) = default;
  };

  [[nodiscard]] bool excluded(Pair pair) const;
  [[nodiscard]] std::size_t index_of(Pair pair) const {
    return (pair.first.value - first_.value) * tors_ + pair.second.value;
  }
  void start_traffic_up_to(std::int64_t at_us);
  PairTimeline& open(Pair pair, std::int64_t at_us);
  void end_before(std::int64_t at_us);
  void end(const Ending& ending);
  void count_ended(Pair pair);
  void note_due(Pair pair, std::int64_t until_us);
  [[nodiscard]] bool lately_due(Pair pair, std::int64_t at_us) const;

  const Fabric& fabric_;
  TorId first_;
  TorId end_;
  ScoredTimes times_;
  ScoreOptions options_;
  std::unique_ptr<TraceCursor> traffic_;
  std::optional<TraceRow> next_traffic_;
  boost::unordered_flat_map<Pair, PairTimeline> pairs_;
  Agenda<Ending> endings_;
  std::vector<Ending> due_;  // Scratch.
  std::vector<ScoredNeed> ended_;
  // When pairs ceased to be due a circuit: lately, and in the stretch before that.
  std::array<boost::unordered_flat_map<Pair, std::int64_t>, 2> due_until_us_;
  std::int64_t forget_at_us_ = 0;
  std::size_t tors_;
  std::vector<bool> was_due_;  // At any time, by index_of().
  ScoreTally tally_;
};

}  // namespace heliostat
