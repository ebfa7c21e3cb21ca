#include "experiment/results/score/tally.h"

namespace heliostat {

void ScoreTally::add_need(TorId src, TorId dst, const ScoredNeed& need, bool timed) {
  needs += need.levels;
  breaks += need.breaks;
  if (!timed) return;
  wanted += need.wanted * need.levels;
  missed += need.missed * need.levels;
  reactive += need.while_dark * need.levels;
  charts.add_need(src, dst, need);
  if (!need.cold) {
    lit_already += need.levels;
    return;
  }
  unavoidable += need.while_dark * need.levels;
  const bool met = need.met_us != Distribution::kInfinite;
  waits.add(met ? need.met_us - need.onset_us : Distribution::kInfinite, need.levels);
  if (!met || need.noticed_us < need.onset_us) return;
  detection.add(need.noticed_us - need.onset_us);
  note_detection(need.met_us - need.onset_us, need.noticed_us - need.onset_us);
}

void ScoreTally::note_detection(std::int64_t wait_us, std::int64_t detect_us) {
  std::int64_t& slowest = detection_by_wait[wait_us];
  slowest = std::max(slowest, detect_us);
}

void ScoreTally::add_first_need(const ScoredNeed& need) {
  first_wanted += need.wanted * need.levels;
  first_missed += need.missed * need.levels;
  first_waits.add(need.cold ? need.met_us : 0, need.levels);
}

void ScoreTally::add_traffic(TorId src, TorId dst, const PairTimeline& pair) {
  offered += pair.offered;
  direct += pair.direct;
  charts.add_traffic(src, dst, pair);
}

void ScoreTally::add(const ScoreTally& other) {
  waits.add(other.waits);
  detection.add(other.detection);
  for (const auto& [wait_us, detect_us] : other.detection_by_wait) note_detection(wait_us, detect_us);
  first_waits.add(other.first_waits);
  first_wanted += other.first_wanted;
  first_missed += other.first_missed;
  circuits += other.circuits;
  charts.add(other.charts);
  needs += other.needs;
  lit_already += other.lit_already;
  breaks += other.breaks;
  circuits_in_vain += other.circuits_in_vain;
  circuits_stale += other.circuits_stale;
  flows += other.flows;
  offered += other.offered;
  direct += other.direct;
  wanted += other.wanted;
  missed += other.missed;
  unavoidable += other.unavoidable;
  reactive += other.reactive;
}

}  // namespace heliostat
