#pragma once

#include <boost/container/flat_set.hpp>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "control/forecast/guess_list.h"
#include "control/forecast/track_record.h"
#include "fabric/notice.h"

namespace heliostat::forecasting {

// A record starts as if so many circuits had been judged, so that a job's first notices count.
inline constexpr std::int64_t kBenefitOfTheDoubt = 16;

// A job's place among those that hold notices.
struct JobTurn {
  Time start;
  std::uint64_t ticket = 0;
  JobId job;

  friend auto operator<=>(const JobTurn&, const JobTurn&) = default;
};

struct Job {
  JobTurn turn;
  GuessScore score;
  TrackRecord record;
  Time last_used = kLongAgo;               // The latest arrival or start of a notice of its own.
  std::deque<Notice> held;                 // A heap, with the earliest start on top.
  boost::container::flat_set<TorId> tors;  // The senders of the notices that have left it.

  int presumed_percent = 100;  // How right other jobs' first notices were at the sender of its latest one.

  [[nodiscard]] int confidence() const { return record.percent(presumed_percent, kBenefitOfTheDoubt); }
  [[nodiscard]] bool trusted() const { return confidence() >= kTrustedPercent; }
};

// The jobs, and their notices in order of start. A notice is held until shortly before that.
class NoticeBook {
 public:
  // Growing would copy every notice, as a deque's move may throw.
  NoticeBook() { jobs_.reserve(kMaxJobs); }

  [[nodiscard]] std::optional<JobId> find(std::string_view name) const;
  // Whether some job has no notice that has yet to start.
  [[nodiscard]] bool has_idle_job(Time now) const;
  // A new job may get the number of the one that has been idle longest, which `forget` is given first.
  JobId find_or_add(std::string_view name, const std::function<void(JobId)>& forget);
  // The caller keeps to the quotas. They do not bound notices that have started, which a flood may lose.
  void add(Time now, JobId id, std::span<const Notice> notices);
  void clear(Time now, JobId id);

  [[nodiscard]] Time first_start() const { return queue_.empty() ? kNever : queue_.begin()->start; }
  // A notice that starts by `horizon`, which there must be. Jobs that have some take turns.
  std::pair<JobId, Notice> take(Time horizon);

  [[nodiscard]] IdVector<JobId, Job>& jobs() { return jobs_; }
  [[nodiscard]] const IdVector<JobId, Job>& jobs() const { return jobs_; }

 private:
  void enqueue(JobId id);
  void dequeue(JobId id);

  IdVector<JobId, Job> jobs_;
  std::map<std::string, JobId, std::less<>> names_;
  std::set<JobTurn> queue_;
  std::uint64_t tickets_ = 0;
  std::size_t held_ = 0;
};

}  // namespace heliostat::forecasting
