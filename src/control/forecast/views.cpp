// What the forecaster shows of itself.
#include "control/forecast/forecaster.h"

#include "fabric/rack_classes.h"

namespace heliostat {

using namespace forecasting;

std::optional<JobOutlook> Forecaster::outlook(std::string_view name) const {
  const std::optional<JobId> id = notices_.find(name);
  if (!id) return std::nullopt;
  const Job& job = notices_.jobs()[*id];
  JobOutlook outlook{score_of(job), job.trusted(), job.held.size()};
  for (const TorId tor : job.tors) {
    for (const Guess& guess : tors_[tor].guesses.guesses()) {
      if (guess.job == *id)
        outlook.awaited.push_back({tor, guess.pair.dst, guess.pair.circuits, circuits_beside(tor, guess)});
    }
  }
  return outlook;
}

// A guess counts no further than the spines, as no pair can rise above them. But other traffic that does not
// fit on them still takes the job's room. What the job itself has too much does not count against it.
int Forecaster::circuits_beside(TorId src, const Guess& guess) const {
  const TorId dst = guess.pair.dst;
  const int spines = shared_spines(fabric_, src, dst);
  if (guess.whole < spines) return guess.beside();
  const auto [own, others] = announced(tors_[src], guess.job, dst, guess.sized_at);
  const int all = circuits_filled_by(fabric_, src, dst, own + others + guess.unannounced);
  return guess.beside() + std::max(all - std::max(circuits_filled_by(fabric_, src, dst, own), spines), 0);
}

bool Forecaster::distrusts(std::string_view name) const {
  const std::optional<JobId> id = notices_.find(name);
  return id && !notices_.jobs()[*id].trusted();
}

GuessScore Forecaster::score_of(const Job& job) {
  GuessScore score = job.score;
  score.confidence_percent = static_cast<std::uint8_t>(job.confidence());
  return score;
}

GuessTotals Forecaster::totals() const {
  GuessTotals totals;
  for (const LearnerState& learner : learners_) {
    if (learner.learn == nullptr) continue;
    totals.sources.push_back(learner.score);
    totals.sources.back().confidence_percent = static_cast<std::uint8_t>(learner.record.percent(0, 1));
  }
  for (const Job& job : notices_.jobs()) totals.sources.push_back(score_of(job));
  return totals;
}

std::string Forecaster::explain(TorId src, TorId dst) const {
  std::string text;
  for (const Guess& guess : tors_[src].guesses.guesses()) {
    if (guess.pair.dst != dst) continue;
    const GuessScore& score =
        is_learner(guess.job) ? learners_[learner_index(guess.job)].score : notices_.jobs()[guess.job].score;
    text += fmt::format(" {} {} expects it to need {}, and has been right about {} of {} circuits.",
                        score.job ? "Job" : "Learning by", score.source, guess.pair.circuits, score.right,
                        score.right + score.wrong);
    if (guess.asked > 0) continue;
    text += fmt::format(" Nothing is lit for that, as the confidence in it is {}%, and {}% is needed.",
                        guess.confidence, kTrustedPercent);
  }
  return text;
}

}  // namespace heliostat
