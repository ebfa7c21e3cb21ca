#pragma once

#include <deque>

#include "emulation/link_model/link_rates.h"
#include "emulation/link_model/pair_rates.h"
#include "fabric/fabric.h"
#include "protocol/traffic.h"

namespace heliostat {

// The link model's picture of one ToR's queues, from the steps that its host has told of. A time that no step
// covers has no arrivals.
class SourceQueues {
 public:
  // The fabric and `demands` outlive this, which keeps one demand there for each of its queues.
  SourceQueues(const Fabric& fabric, TorId tor, std::vector<PairRates>& demands)
      : fabric_(fabric), tor_(tor), demands_(demands) {}

  void hear(LoadStep step);
  // The end of what it has told, if more streams follow without a gap.
  [[nodiscard]] Time told_until() const { return told_until_; }
  [[nodiscard]] bool idle() const { return queues_.empty() && steps_.empty(); }
  // Its demands stay as they are until then, at the rates that they now get.
  [[nodiscard]] Time steady_until() const { return steady_until_; }

  // How demands have moved since they were last solved.
  struct Changes {
    bool any = false;
    IdVector<TorId, float> rise_to;
    float most_rise = 0;  // From or to any one ToR.
  };
  // Works out the demands from `start` to `end`.
  void review(Time start, Time end, Changes& changes);
  // Sets each demand to what its queue offers, for a solver.
  void offer();
  // The demands have been solved. Returns whether each got what it offered, on the rotors alone.
  bool solved();
  [[nodiscard]] std::vector<PairShare> shares() const;
  // With `in_full`, each demand is taken to be met, whatever it got when it was last solved.
  void plan_service(Time start, bool in_full);
  void pass(Duration span);

 private:
  // In bits, and megabits a second.
  struct Queue {
    double backlog = 0;
    float arriving = 0;
    float speed = 0;  // At which a backlog can come out.
    float on_circuits = 0;
    float offered = 0;
    float solved_for = 0;
    float highest = 0;  // Offer since then.
    float got = 0;      // Then.
    float growth = 0;
    float spread = 0;  // The share of its bytes that are.
  };

  Queue& queue_for(TorId dst, bool elastic);
  void take_steps(Time start, Time end);
  void part_spread();
  void take_flows(LoadStep& step, Time start, Time end);
  void note_changes(Changes& changes);

  const Fabric& fabric_;
  TorId tor_;
  std::vector<PairRates>& demands_;  // By destination, a stream before flows.
  std::vector<Queue> queues_;
  std::deque<LoadStep> steps_;
  std::vector<TorId> circuits_;
  Time told_until_ = kNever;
  Time next_input_ = kNever;
  Time steady_until_ = kNever;
  float rise_ = 0;
  bool planned_ = false;
  bool backlogged_ = false;
  bool spread_parted_ = false;  // It has backed up, and so is kept with each destination's own bytes.
};

}  // namespace heliostat
