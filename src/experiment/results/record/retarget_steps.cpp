#include "experiment/results/record/retarget_steps.h"

namespace heliostat {
namespace {

constexpr Duration kLongestWaitForStage = 1s;

}  // namespace

void RetargetSteps::add(const CircuitUp& event) {
  if (event.needed_at == kNever) return;
  waiting_.push_back(event);
  join(event.at - kLongestWaitForStage);
}

void RetargetSteps::add(const StageCommitted& event) {
  if (slot(event.epoch).epoch < event.epoch)
    slot(event.epoch) = {event.epoch, event.proposed_at, event.applied_at};
}

void RetargetSteps::join(Time give_up_before) {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const CircuitUp& circuit = waiting_.front();
    const StageTimes& stage = slot(circuit.epoch);
    if (stage.epoch < circuit.epoch && circuit.at >= give_up_before) return;
    // A circuit that was planned before its need, on a guess or for an earlier burst, took no steps for it.
    if (stage.epoch != circuit.epoch || stage.proposed_at < circuit.needed_at) continue;
    report_and_plan_.add(whole_us(stage.proposed_at - circuit.needed_at));
    const MoveTimes& move = circuit.times;
    const Duration commit = stage.applied_at - stage.proposed_at;
    const Duration overlap = (move.prepared ? commit : 0s) + move.head_start;
    commit_.add(whole_us(commit));
    release_.add(whole_us(move.release_wait));
    dark_.add(whole_us(move.dark));
    confirm_.add(whole_us(circuit.at - stage.applied_at - move.release_wait - move.dark + overlap));
    overlap_.add(whole_us(overlap));
  }
}

Json RetargetSteps::finish(const Distribution& detection) {
  join(kNever);
  return {{"detect", detection.digest()}, {"report_and_plan", report_and_plan_.digest()},
          {"commit", commit_.digest()},   {"release", release_.digest()},
          {"dark", dark_.digest()},       {"confirm", confirm_.digest()},
          {"overlap", overlap_.digest()}};
}

}  // namespace heliostat
