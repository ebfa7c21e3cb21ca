#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "control/forecast/notice_book.h"

namespace heliostat {

// So long after the last traffic and the last start of a notice, no guess is open and no burst remembered.
inline constexpr Duration kForecastMemory = forecasting::kLongestPause + 2s;
// The same after traffic that could be a job's: more than a link carries in so many flight times.
inline constexpr Duration kForecastMemoryOfJob = forecasting::kLongestPauseOfJob + 3s;
inline constexpr int kLinkFlightsOfJob = forecasting::kFlightsOfJob / 2;

// A pair whose announced traffic is about to start.
struct AwaitedPair {
  TorId src;
  TorId dst;
  int circuits = 0;
  int beside = 0;  // Those that its other traffic fills come first. They may be more than there are spines.
};

struct JobOutlook {
  GuessScore score;
  bool trusted = false;              // Whether its notices are acted on. They are judged either way.
  std::size_t notices_ahead = 0;     // Held, as they start too far ahead to be given circuits yet.
  std::vector<AwaitedPair> awaited;  // The job is ready when each of these has so many circuits lit.
};

// Turns notices and past demand into circuits that the planner should light ahead of need. Every replica
// keeps one. Has no I/O, clock or randomness, and is not thread-safe.
//
// Both kinds of source make guesses, and every guess is judged against the reports. Only those of a source
// that has mostly been right go to the planner.
class Forecaster {
 public:
  static constexpr int kPassesAFlight = 6;  // Over the ToRs that are due.

  using RowReader = std::function<RowView(TorId)>;

  struct Slice {
    std::int64_t work = 0;  // Units of about 20 ns each, as in a Plan.
    Time next = kNever;
    std::vector<Expectation> news;
  };

  // `fabric` outlives this.
  explicit Forecaster(const Fabric& fabric);

  // It learns only under `adaptive`. Until this is called, the policy is that of the fabric.
  void set_policy(Policy policy);

  // The notices are well formed, and within the quotas. A repeat counts twice.
  void announce(Time now, std::string_view job, std::span<const Notice> notices);
  // Both forget notices, but no job's score.
  void withdraw(Time now, std::string_view job);
  void withdraw_all(Time now);
  // How far the clock by which notices start, those already held too, is ahead of `now`.
  void set_notice_clock(Duration ahead) { notice_clock_ahead_ = ahead; }
  // Empty for a job that is not known.
  [[nodiscard]] std::optional<JobOutlook> outlook(std::string_view job) const;
  [[nodiscard]] bool distrusts(std::string_view name) const;

  // The ToR has a new row. It is read later, so this costs next to nothing.
  void heard(TorId tor) { due_[tor] = due_in_block_[tor.value / kTorsInBlock] = first_due_ = kLongAgo; }
  // Does about 50 µs of work at most, and sets `next` to now if more is left. Call it after any input.
  Slice advance(Time now, const RowReader& rows);

  // The sources are the learners that are switched on, and then the jobs.
  [[nodiscard]] GuessTotals totals() const;
  // In plain words, which sources expect the pair to send, and how they have fared. Empty if none does.
  [[nodiscard]] std::string explain(TorId src, TorId dst) const;

 private:
  using GradeRecords = std::array<forecasting::TrackRecord, forecasting::kGrades>;

  // Traffic that a job has announced, and that is about to start or has yet to end.
  struct Stream {
    Time start;
    Time end;
    Time begun;  // The start of the first of its job's streams that lead up to it without a gap.
    ShortRate rate;
    TorId dst;
    forecasting::JobId job;
  };

  struct LearnerState {
    forecasting::Learner learn = nullptr;  // Null if it is switched off.
    GuessScore score;
    forecasting::TrackRecord record;
    GradeRecords grades;
    std::array<std::int64_t, forecasting::kGrades> unjudged{};  // Circuits of its open guesses.
  };

  struct Tor {
    forecasting::BurstHistory history;
    forecasting::GuessList guesses;
    std::array<forecasting::Forecast, 2> forecasts;
    forecasting::TrackRecord foreseen;  // Which of its rises the sequence had lit circuits for.
    forecasting::TrackRecord new_jobs;  // Their first guesses. A new name is no way to shed a bad record.
    std::vector<Stream> streams;
    bool overtaken = false;  // A stream has been added that starts no later than another of its pair.
    std::array<GradeRecords, 2> grades;
  };

  // What is announced for a pair at one instant, by a job and by the others that are trusted.
  struct StreamSum {
    Rate own;
    Rate others;
  };

  [[nodiscard]] StreamSum announced(const Tor& tor, forecasting::JobId id, TorId dst, Time instant) const;
  [[nodiscard]] int circuits_beside(TorId src, const forecasting::Guess& guess) const;
  void grow(TorId src, forecasting::Guess& guess, Rate announced) const;
  void open_notice(Time now, forecasting::JobId id, const Notice& notice, const RowView& row);
  void visit_some(Time now, const RowReader& rows, Slice& slice);
  std::int64_t visit(Time now, TorId id, const RowView& row);
  Time open_predictions(Time now, Tor& tor, std::size_t learner);
  void count_unjudged(const Tor& tor, int sign);
  void judge(Time now, Tor& tor, const forecasting::Guess& guess);
  void forget(Time now, forecasting::JobId id);
  static GuessScore score_of(const forecasting::Job& job);

  const Fabric& fabric_;
  Duration flight_;
  Duration lead_;  // How long before its traffic a circuit is asked for.
  Duration pass_period_;
  std::array<LearnerState, 2> learners_;  // In the order of kLearners.
  forecasting::NoticeBook notices_;
  Duration notice_clock_ahead_{};
  IdVector<TorId, Tor> tors_;

  // The ToRs that are due are visited in passes, so that a phase's rows and guesses come in one batch.
  IdVector<TorId, Time> due_;
  // No later than any of those in a block of ToRs, so that a pass can skip the quiet ones.
  static constexpr std::size_t kTorsInBlock = 32;
  std::vector<Time> due_in_block_ = std::vector((due_.size() / kTorsInBlock) + 1, kLongAgo);
  Time first_due_ = kNever;
  Time next_pass_ = kLongAgo;
  std::optional<Time> pass_;  // When the one in hand began.
  std::size_t cursor_ = 0;
};

}  // namespace heliostat
