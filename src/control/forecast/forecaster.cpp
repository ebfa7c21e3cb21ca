#include "control/forecast/forecaster.h"

#include <boost/container/static_vector.hpp>

#include "base/prefetch.h"

namespace heliostat {

using namespace forecasting;

namespace {

constexpr int kLeadFlights = 4;
constexpr Duration kLongestPassPeriod = 2ms;
constexpr Duration kLongestWait = 1s;      // Beyond the lead, for traffic that may be early or late.
constexpr std::size_t kMostStreams = 256;  // Of one ToR.

constexpr std::size_t kVisitsAtOnce = 8;
constexpr std::int64_t kWorkPerSlice = 2500;
constexpr std::int64_t kWorkPerVisit = 12;
constexpr std::int64_t kWorkPerChange = 20;
constexpr std::int64_t kWorkPerNotice = 15;
constexpr std::int64_t kStreamsPerWork = 16;
constexpr std::int64_t kTorsPerWork = 32;  // That a pass skips.

constexpr std::size_t kBySequence = 0;
// Where the sequence foresees this many of a ToR's rises, periods are not worth their CPU time.
constexpr int kWellForeseenPercent = 90;

// A size is seldom exact, and a circuit too many costs less than one too few.
Rate with_margin(Rate announced) { return announced * 17 / 16; }

}  // namespace

Forecaster::Forecaster(const Fabric& fabric)
    : fabric_(fabric),
      flight_(fabric.flight_time()),
      lead_(kLeadFlights * flight_),
      pass_period_(std::min(flight_ / kPassesAFlight, kLongestPassPeriod)),
      tors_(fabric.tors),
      due_(fabric.tors, kNever) {
  set_policy(fabric.planner.policy);
}

void Forecaster::set_policy(Policy policy) {
  const Learning wanted = fabric_.planner.learning;
  for (const auto& [kind, learn] : {std::pair<Learning, Learner>(Learning::kSequence, learn_by_sequence),
                                    {Learning::kPeriod, learn_by_period}}) {
    LearnerState& learner = learners_[static_cast<std::size_t>(kind)];
    learner.learn =
        policy == Policy::kAdaptive && (wanted == kind || wanted == Learning::kBoth) ? learn : nullptr;
    learner.score.source = name_of(kind);
  }
  // Or a forecast that no learner reviews would stay due for ever.
  if (policy == Policy::kAdaptive) return;
  for (Tor& tor : tors_) tor.forecasts = {};
}

void Forecaster::announce(Time now, std::string_view job, std::span<const Notice> notices) {
  // No quota has counted a job without notices, so every other may hold some.
  if (notices.empty() && notices_.jobs().size() >= kMaxJobs &&
      !notices_.has_idle_job(now + notice_clock_ahead_))
    return;
  const JobId id = notices_.find_or_add(job, [&](JobId idle) { forget(now, idle); });
  notices_.add(now + notice_clock_ahead_, id, notices);
}

void Forecaster::withdraw(Time now, std::string_view job) {
  if (const std::optional<JobId> id = notices_.find(job)) forget(now, *id);
}

void Forecaster::withdraw_all(Time now) {
  for (const JobId id : notices_.jobs().ids()) forget(now, id);
}

void Forecaster::forget(Time now, JobId id) {
  for (const TorId tor : notices_.jobs()[id].tors) {
    tors_[tor].guesses.withdraw(id);
    std::erase_if(tors_[tor].streams, [&](const Stream& stream) { return stream.job == id; });
    heard(tor);
  }
  notices_.clear(now + notice_clock_ahead_, id);
}

Forecaster::Slice Forecaster::advance(Time now, const RowReader& rows) {
  Slice slice;
  const Duration reach = lead_ + notice_clock_ahead_;
  const auto next_due = [&] {
    const Time start = notices_.first_start();
    return std::max(next_pass_, std::min(first_due_, start == kNever ? kNever : start - reach));
  };
  if (!pass_) {
    slice.next = next_due();
    if (now < slice.next) return slice;
    pass_ = now;
    next_pass_ = now + pass_period_;
    first_due_ = kNever;
    cursor_ = 0;
    slice.work = std::ssize(tors_) / kTorsPerWork;
  }
  // Notices get half of a slice at most, so that a flood of them cannot hold up the visits.
  const auto notice_due = [&] { return notices_.first_start() <= *pass_ + reach; };
  for (; notice_due() && slice.work < kWorkPerSlice / 2; slice.work += kWorkPerNotice) {
    auto [job, notice] = notices_.take(*pass_ + reach);
    notice.start -= notice_clock_ahead_;
    open_notice(now, job, notice, rows(notice.src));
  }
  while (cursor_ < tors_.size() && slice.work < kWorkPerSlice) visit_some(now, rows, slice);
  if (cursor_ == tors_.size() && (!notice_due() || now >= next_pass_)) pass_.reset();
  slice.next = pass_ ? now : next_due();
  return slice;
}

// A visit takes little computing but many cache misses, so those of several are overlapped.
void Forecaster::visit_some(Time now, const RowReader& rows, Slice& slice) {
  boost::container::static_vector<std::pair<TorId, RowView>, kVisitsAtOnce> visits;
  for (; cursor_ < tors_.size() && visits.size() < kVisitsAtOnce; ++cursor_) {
    const TorId tor(cursor_);
    Time& block_due = due_in_block_[cursor_ / kTorsInBlock];
    if (cursor_ % kTorsInBlock == 0 && block_due > now) {
      first_due_ = std::min(first_due_, block_due);
      cursor_ = std::min(cursor_ + kTorsInBlock, tors_.size()) - 1;
      continue;
    }
    if (cursor_ % kTorsInBlock == 0) block_due = kNever;
    if (due_[tor] > now) {
      block_due = std::min(block_due, due_[tor]);
      first_due_ = std::min(first_due_, due_[tor]);
      continue;
    }
    prefetch(std::span(&tors_[tor], 1));
    visits.emplace_back(tor, RowView());
  }
  for (auto& [tor, row] : visits) row = rows(tor);
  for (const auto& [tor, row] : visits) {
    prefetch(row.pairs);
    tors_[tor].history.prefetch();
    prefetch(tors_[tor].guesses.guesses());
    prefetch(tors_[tor].guesses.published());
    for (const Forecast& forecast : tors_[tor].forecasts) prefetch(std::span(forecast.ahead));
  }
  for (const auto& [tor, row] : visits) {
    slice.work += visit(now, tor, row);
    tors_[tor].guesses.publish(tor, slice.news);
    first_due_ = std::min(first_due_, due_[tor]);
  }
}

Forecaster::StreamSum Forecaster::announced(const Tor& tor, JobId id, TorId dst, Time instant) const {
  StreamSum sum;
  for (const Stream& stream : tor.streams) {
    if (stream.dst != dst || stream.start > instant || stream.end <= instant) continue;
    if (stream.job == id) {
      sum.own += stream.rate;
    } else if (notices_.jobs()[stream.job].trusted()) {
      sum.others += stream.rate;
    }
  }
  return sum;
}

void Forecaster::grow(TorId src, Guess& guess, Rate announced) const {
  guess.whole =
      std::max(guess.whole, circuits_for(fabric_, src, guess.pair.dst, announced + guess.unannounced));
  if (guess.asked > 0)
    guess.asked = std::max(
        guess.asked, circuits_for(fabric_, src, guess.pair.dst, with_margin(announced) + guess.unannounced));
}

// A job is judged by its own rate for the pair. The planner is asked for what all trusted jobs announce, on
// top of what the pair sends unannounced.
void Forecaster::open_notice(Time now, JobId id, const Notice& notice, const RowView& row) {
  Job& job = notices_.jobs()[id];
  Tor& tor = tors_[notice.src];
  const Duration length = notice.duration > 0s ? std::max<Duration>(notice.duration, 1us) : flight_;
  const bool boundless = static_cast<__int128>(notice.bytes.value) * kRateNanosPerByte >
                         static_cast<__int128>(kMaxDemand.value) * length.count();
  Stream stream{notice.start, notice.start + length,
                notice.start, boundless ? kMaxDemand : notice.bytes / length,
                notice.dst,   id};
  std::erase_if(tor.streams, [&](const Stream& other) { return other.end <= now; });

  // Far enough in that a stream which ends as this one starts is not added to it.
  const Time instant = stream.start + std::min(length / 2, flight_);
  for (const Stream& other : tor.streams) {
    if (other.dst != stream.dst) continue;
    tor.overtaken |= other.start >= stream.start;
    if (other.job == id && other.start <= instant && other.end + length / 8 >= stream.start)
      stream.begun = std::min(stream.begun, other.begun);
  }
  if (tor.overtaken) heard(notice.src);
  auto [own, others] = announced(tor, id, stream.dst, instant);
  own += stream.rate;
  if (tor.streams.size() == kMostStreams)
    tor.streams.erase(std::ranges::min_element(tor.streams, {}, &Stream::rate));
  tor.streams.push_back(stream);

  const std::uint8_t asked = circuits_for(fabric_, notice.src, notice.dst, with_margin(own + others));
  const std::uint8_t claimed = std::max<std::uint8_t>(circuits_for(fabric_, notice.src, notice.dst, own), 1);
  // What two passes could miss can be neither checked nor worth a dark time.
  if (asked == 0 || stream.end - stream.begun < 2 * pass_period_) return;
  const Time until = stream.start + std::clamp(length / 2, lead_, lead_ + kLongestWait);
  if (stream.start <= now &&
      (std::min(stream.end, until) <= now || tor.history.circuits(stream.dst) >= claimed)) {
    job.score.late += claimed;
    return;
  }
  job.presumed_percent = tor.new_jobs.percent(100, kBenefitOfTheDoubt);
  const auto pair = std::ranges::find(row.pairs, stream.dst, &PairDemand::dst);
  const Rate sent = pair != row.pairs.end() ? pair->demand().mean() : Rate();
  const StreamSum running = announced(tor, id, stream.dst, now);
  Guess guess{.start = stream.start,
              .until = until,
              .under_way = std::max(now, std::min(instant, stream.end - pass_period_)),
              .sized_at = instant,
              .unannounced = std::max(sent - running.own - running.others, Rate()),
              .pair = {stream.dst, claimed},
              .job = id,
              .confidence = static_cast<std::uint8_t>(job.confidence()),
              .asked = job.trusted() ? asked : std::uint8_t{0},
              .first = job.score.right + job.score.wrong == 0,
              .brief = stream.end - stream.begun < 2 * flight_};
  grow(notice.src, guess, own + others);
  tor.guesses.open(guess, flight_);
  heard(notice.src);
}

std::int64_t Forecaster::visit(Time now, TorId id, const RowView& row) {
  Tor& tor = tors_[id];
  const auto judge_here = [&](const Guess& guess) { judge(now, tor, guess); };
  const GuessList::Judge judging = std::cref(judge_here);
  count_unjudged(tor, -1);
  std::int64_t work = kWorkPerVisit;
  if (std::exchange(tor.overtaken, false)) {
    tor.guesses.resize([&](Guess& guess) {
      const StreamSum sum = announced(tor, guess.job, guess.pair.dst, guess.sized_at);
      grow(id, guess, sum.own + sum.others);
      work += std::ssize(tor.streams) / kStreamsPerWork;
    });
  }
  PairList rises;
  const bool changed = tor.history.take(fabric_, now, row, rises);
  for (const PairCircuits& pair : rises) {
    const bool foreseen = std::ranges::any_of(tor.guesses.guesses(), [&](const Guess& guess) {
      return guess.job == kLearners[kBySequence] && guess.pair.dst == pair.dst && guess.asked > 0;
    });
    tor.foreseen.add(now, foreseen ? 1 : 0, foreseen ? 0 : 1);
    tor.guesses.rose(pair, judging);
  }
  work += changed ? kWorkPerChange : 0;
  Time next = kNever;
  for (std::size_t learner = 0; learner < learners_.size(); ++learner) {
    Forecast& forecast = tor.forecasts[learner];
    if (learners_[learner].learn != nullptr && (changed || forecast.review_at <= now) &&
        (learner == kBySequence || tor.foreseen.percent(0, 1) < kWellForeseenPercent))
      work += learners_[learner].learn(tor.history, now, flight_, forecast);
    next = std::min({next, open_predictions(now, tor, learner), forecast.review_at});
  }
  tor.guesses.expire(fabric_, now, row, judging);
  count_unjudged(tor, 1);
  due_[id] = std::min(next, tor.guesses.next_expiry());
  Time& block_due = due_in_block_[id.value / kTorsInBlock];
  block_due = std::min(block_due, due_[id]);
  return work + std::ssize(tor.guesses.guesses());
}

// The further ahead a prediction reaches, the wider its window. A grade's record over the whole fabric stands
// in for the ToR's own until that has one, and the best grade starts from the record of the next. Returns
// when the next window opens.
Time Forecaster::open_predictions(Time now, Tor& tor, std::size_t learner) {
  const LearnerState& state = learners_[learner];
  Time next_opening = kNever;
  std::erase_if(tor.forecasts[learner].ahead, [&](const Prediction& next) {
    const Duration reach = std::max<Duration>(next.earliest - next.seen, 0s);
    const Time opens = next.earliest - lead_ - std::min(reach / 16, kLongestWait);
    const Time until = next.latest + lead_ + std::min(reach / 4, 2 * kLongestWait);
    if (until <= now) return true;
    if (opens > now + flight_ / 2) {
      next_opening = std::min(next_opening, opens);
      return false;
    }
    const auto grade = static_cast<std::size_t>(next.grade);
    // Open guesses count as wrong, or the first few lucky ones would earn trust before any could fail.
    const auto record = [&](std::size_t of, int prior) {
      return state.grades[of].percent(prior, 1 + state.unjudged[of]);
    };
    const int fabric_wide = record(grade, next.grade == Grade::kAlways ? record(grade - 1, 0) : 0);
    const int confidence = tor.grades[learner][grade].percent(fabric_wide, 4);
    tor.guesses.open({.start = next.likeliest,
                      .until = until,
                      .seen = next.seen,
                      .pair = next.pair,
                      .job = kLearners[learner],
                      .grade = next.grade,
                      .confidence = static_cast<std::uint8_t>(confidence),
                      .asked = confidence >= kTrustedPercent ? next.pair.circuits : std::uint8_t{0}},
                     2 * flight_);
    return true;
  });
  return next_opening;
}

void Forecaster::count_unjudged(const Tor& tor, int sign) {
  for (const Guess& guess : tor.guesses.guesses()) {
    if (is_learner(guess.job))
      learners_[learner_index(guess.job)].unjudged[static_cast<std::size_t>(guess.grade)] +=
          std::int64_t{sign} * guess.pair.circuits;
  }
}

void Forecaster::judge(Time now, Tor& tor, const Guess& guess) {
  const std::uint8_t right = guess.came;
  const auto wrong = static_cast<std::uint8_t>(guess.pair.circuits - right);
  GuessScore& score =
      is_learner(guess.job) ? learners_[learner_index(guess.job)].score : notices_.jobs()[guess.job].score;
  score.right += right;
  score.wrong += wrong;
  if (guess.asked > 0) {
    score.acted_right += right;
    score.acted_wrong += wrong;
  }
  if (guess.first) tor.new_jobs.add(now, right, wrong);
  if (!is_learner(guess.job)) return notices_.jobs()[guess.job].record.add(now, right, wrong);
  const auto grade = static_cast<std::size_t>(guess.grade);
  // A popular pair rises within any wide window, so only a timely rise is to the learner's credit.
  const std::uint8_t credit = abs(now - guess.start) <= (guess.until - guess.start) / 3 ? right : 0;
  const std::size_t learner = learner_index(guess.job);
  tor.grades[learner][grade].add(now, credit, wrong);
  learners_[learner].grades[grade].add(now, credit, wrong);
  learners_[learner].record.add(now, right, wrong);
}

}  // namespace heliostat
