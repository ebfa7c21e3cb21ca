#pragma once

#include <array>
#include <functional>
#include <vector>

#include "control/forecast/learner.h"
#include "control/planner/planner.h"

namespace heliostat::forecasting {

using JobId = Id<struct JobTag, std::uint16_t>;

// Numbers that stand in place of a job's.
inline constexpr std::array kLearners = {JobId(0xfffd), JobId(0xfffe)};  // By sequence, and by period.
constexpr bool is_learner(JobId source) { return source >= kLearners[0]; }
constexpr std::size_t learner_index(JobId source) { return source.value - kLearners[0].value; }

// That a pair will come to want some circuits between now and `until`.
struct Guess {
  Time start;  // When it most likely will.
  Time until;
  Time seen = kNever;       // For a learner, as in its Prediction.
  Time under_way = kNever;  // For a job: when to look whether the pair sends, as it may never have to rise.
  Time sized_at = kNever;   // For a job: the streams that run at this instant add up.
  ShortRate unannounced;    // For a job: what the pair was sending that no notice accounts for.
  PairCircuits pair;
  JobId job;
  Grade grade = Grade::kOnce;
  std::uint8_t confidence = 0;
  std::uint8_t asked = 0;  // The circuits that the planner is asked for. None if the source is not trusted.
  std::uint8_t whole = 0;  // For a job: what the pair will want, with its other traffic.
  bool first = false;      // Its job had yet to be judged on any.
  bool brief = false;     // Over before a ToR is sure of its rate, so that any circuit makes all of it right.
  std::uint8_t came = 0;  // The most circuits that the pair has risen to meanwhile.

  // The circuits that the pair's other traffic fills.
  [[nodiscard]] int beside() const { return std::max(whole - pair.circuits, 0); }
  // How many of its own circuits so many in use would account for.
  [[nodiscard]] std::uint8_t met_by(int circuits) const {
    return brief && circuits > 0 ? pair.circuits
                                 : static_cast<std::uint8_t>(std::clamp<int>(circuits, 0, pair.circuits));
  }
  // Returns whether all of its traffic has come. The other traffic may end or fail to come, so once the job's
  // is due, any of the pair's is to its credit.
  bool saw(int circuits) {
    const std::uint8_t own = met_by(circuits - beside());
    came = std::max(came, under_way == kNever ? met_by(circuits) : own);
    return own == pair.circuits;
  }
};

// The open guesses about one ToR's pairs, from all sources.
class GuessList {
 public:
  // Takes a guess that has been closed. Its `came` is how many of its circuits were right.
  using Judge = std::function<void(const Guess&)>;

  // A source's guess for the same pair is renewed if it starts within `same_start`, and put off if it rests
  // on the same event. Any other would only be kept open until chance made it right. A guess that finds the
  // list full is dropped.
  void open(const Guess& guess, Duration same_start);
  // Lets `grow` raise what each guess of a job asks for.
  void resize(const std::function<void(Guess&)>& grow);
  void rose(PairCircuits pair, const Judge& judge);
  // `row` is the ToR's newest.
  void expire(const Fabric& fabric, Time now, const RowView& row, const Judge& judge);
  void withdraw(JobId job);

  // Adds what the planner has yet to be told.
  void publish(TorId src, std::vector<Expectation>& news);

  [[nodiscard]] Time next_expiry() const;
  [[nodiscard]] std::span<const Guess> guesses() const { return guesses_; }
  [[nodiscard]] std::span<const Expectation> published() const { return published_; }

 private:
  std::vector<Guess> guesses_;
  std::vector<Expectation> published_;
  bool changed_ = false;
};

}  // namespace heliostat::forecasting
