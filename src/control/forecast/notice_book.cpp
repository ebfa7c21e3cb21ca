#include "control/forecast/notice_book.h"

namespace heliostat::forecasting {

std::optional<JobId> NoticeBook::find(std::string_view name) const {
  const auto found = names_.find(name);
  return found != names_.end() ? std::optional(found->second) : std::nullopt;
}

bool NoticeBook::has_idle_job(Time now) const {
  return std::ranges::any_of(jobs_, [&](const Job& job) { return job.held.empty() && job.last_used <= now; });
}

JobId NoticeBook::find_or_add(std::string_view name, const std::function<void(JobId)>& forget) {
  if (const std::optional<JobId> known = find(name)) return *known;
  JobId id(jobs_.size());
  if (jobs_.size() < kMaxJobs) {
    jobs_.emplace_back();
  } else {
    const auto idlest = std::ranges::min_element(
        jobs_, {}, [](const Job& job) { return std::pair(!job.held.empty(), job.last_used); });
    id = JobId(idlest - jobs_.begin());
    forget(id);
    names_.erase(idlest->score.source);
  }
  jobs_[id] = {.score = {.source = std::string(name), .job = true}};
  names_.emplace(name, id);
  return id;
}

void NoticeBook::add(Time now, JobId id, std::span<const Notice> notices) {
  constexpr std::size_t kMostHeld = kSharedNotices + kMaxJobs * kReservedJobNotices;
  Job& job = jobs_[id];
  job.last_used = job.held.empty() ? now : std::max(job.last_used, now);
  dequeue(id);
  for (const Notice& notice : notices) {
    if (held_ >= kMostHeld && notice.start <= now) continue;
    job.held.push_back(notice);
    std::ranges::push_heap(job.held, std::greater(), &Notice::start);
    job.last_used = std::max(job.last_used, notice.start);
    ++held_;
  }
  enqueue(id);
}

void NoticeBook::clear(Time now, JobId id) {
  dequeue(id);
  held_ -= std::exchange(jobs_[id].held, {}).size();
  jobs_[id].tors.clear();
  jobs_[id].last_used = std::min(jobs_[id].last_used, now);
}

std::pair<JobId, Notice> NoticeBook::take(Time horizon) {
  auto place = queue_.extract(queue_.begin());
  const JobId id = place.value().job;
  Job& job = jobs_[id];
  std::ranges::pop_heap(job.held, std::greater(), &Notice::start);
  const Notice notice = job.held.back();
  job.held.pop_back();
  --held_;
  job.tors.insert(notice.src);
  if (!job.held.empty()) {
    place.value() = job.turn = {std::max(job.held.front().start, horizon), ++tickets_, id};
    queue_.insert(std::move(place));
  }
  return {id, notice};
}

void NoticeBook::enqueue(JobId id) {
  Job& job = jobs_[id];
  if (job.held.empty()) return;
  job.turn = {job.held.front().start, ++tickets_, id};
  queue_.insert(job.turn);
}

void NoticeBook::dequeue(JobId id) {
  if (!jobs_[id].held.empty()) queue_.erase(jobs_[id].turn);
}

}  // namespace heliostat::forecasting
