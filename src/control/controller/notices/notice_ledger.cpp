#include "control/controller/notices/notice_ledger.h"

#include <algorithm>
#include <functional>

namespace heliostat {
namespace {

constexpr std::size_t kMostUploads = 4096;
// Millions of notices may thin out together, and merging all their runs at once would hold up the loop.
constexpr int kMergesPerEntry = 16;

bool fit_one_run(const NoticeRun& one, const NoticeRun& other) {
  return one.size() + other.size() <= kMaxNoticesPerMessage;
}

auto place_of_job(auto& jobs, std::string_view name) {
  return std::ranges::lower_bound(jobs, name, std::less<>(), &StoredNotices::Job::name);
}

}  // namespace

NoticeEffect NoticeLedger::carry_out(const NoticeEntry& entry) {
  stored_.clock_ahead = entry.clock_ahead;
  drop_started(entry.at);
  if (!entry.part) return {};
  const NoticePart& part = *entry.part;
  const auto known = call_index_.find(part.call);
  Call* call = known != call_index_.end() ? &stored_.calls[known->second] : nullptr;
  if (call != nullptr && part.end() <= call->taken) return {.withdrawn = call->withdrawn};
  if (part.first != (call != nullptr ? call->taken : 0))
    return {Outcome::kUnknown, "the notices that came before these are missing"};

  NoticeEffect effect{.withdrawn = call != nullptr ? call->withdrawn : 0};
  bool overtaken = false;
  std::vector<StoredNotices::Upload>& uploads = stored_.uploads;
  if (const auto upload = std::ranges::find(uploads, part.call, &StoredNotices::Upload::call);
      upload != uploads.end()) {
    overtaken = upload->overtaken;
    uploads.erase(upload);
  }
  const bool withdraws = call == nullptr && part.withdraws;
  if (const Result<> room = overtaken ? Result<>() : check_quotas(part, withdraws); !room)
    return {Outcome::kRefused, room.error().message, effect.withdrawn};

  if (call == nullptr) call = &remember(part.call);
  if (withdraws) {
    effect.withdraws = true;
    effect.withdrawn = call->withdrawn = static_cast<std::uint32_t>(held_by(part.job));
    withdraw(part.job);
  }
  call->taken = static_cast<std::uint32_t>(part.end());
  if (part.end() < part.total) {
    if (uploads.size() >= kMostUploads) uploads.erase(uploads.begin());
    uploads.push_back({part.call, part.job, overtaken});
  }
  if (overtaken || (withdraws && part.notices.empty())) return effect;
  NoticeRun run = effect.added.emplace(part.notices);
  run.drop_started(entry.at);
  if (run.size() > 0) add(part.job, std::move(run));
  return effect;
}

std::size_t NoticeLedger::held_by(std::string_view job) const {
  const auto found = place_of_job(stored_.jobs, job);
  return found != stored_.jobs.end() && found->name == job ? found->held : 0;
}

Result<> NoticeLedger::check_quotas(const NoticePart& part, bool withdraws) const {
  if (part.notices.empty()) return {};
  const std::size_t before = held_by(part.job);
  if (before == 0 && stored_.jobs.size() >= kMaxJobs)
    return failed("{} jobs hold notices already, which is the limit", kMaxJobs);
  const std::size_t wanted = (withdraws ? 0 : before) + part.notices.size();
  if (wanted > kMaxJobNotices) {
    return failed("job {} would hold {} notices that have yet to start; the limit is {}", part.job, wanted,
                  kMaxJobNotices);
  }
  if (wanted > kReservedJobNotices && held_ - before + wanted > kSharedNotices) {
    return failed("all jobs together may hold {} notices that have yet to start, and beyond that {} each",
                  kSharedNotices, kReservedJobNotices);
  }
  return {};
}

NoticeLedger::Call& NoticeLedger::remember(RequestId id) {
  const std::size_t slot = stored_.calls_ever++ % kCallsRemembered;
  if (slot == stored_.calls.size()) {
    stored_.calls.emplace_back();
  } else {
    const RequestId oldest = stored_.calls[slot].id;
    call_index_.erase(oldest);
    std::erase_if(stored_.uploads, [&](const StoredNotices::Upload& each) { return each.call == oldest; });
  }
  call_index_[id] = slot;
  return stored_.calls[slot] = {id};
}

void NoticeLedger::withdraw(const std::string& job) {
  for (StoredNotices::Upload& upload : stored_.uploads) upload.overtaken |= upload.job == job;
  const auto found = place_of_job(stored_.jobs, job);
  if (found == stored_.jobs.end() || found->name != job) return;
  held_ -= found->held;
  stored_.jobs.erase(found);
}

void NoticeLedger::add(const std::string& name, NoticeRun run) {
  auto job = place_of_job(stored_.jobs, name);
  if (job == stored_.jobs.end() || job->name != name) job = stored_.jobs.insert(job, {name});
  if (!job->runs.empty() && fit_one_run(job->runs.back(), run)) {
    job->runs.back() = job->runs.back().merged_with(run);
  } else {
    job->runs.push_back(std::move(run));
  }
  recount(*job);
}

void NoticeLedger::drop_started(Time now) {
  if (now < first_start_) return;
  first_start_ = kNever;
  int merges_left = kMergesPerEntry;
  for (Job& job : stored_.jobs) {
    if (job.first_start > now) {
      first_start_ = std::min(first_start_, job.first_start);
      continue;
    }
    for (NoticeRun& run : job.runs) run.drop_started(now);
    std::erase_if(job.runs, [](const NoticeRun& run) { return run.size() == 0; });
    for (auto run = job.runs.begin(); merges_left > 0; --merges_left) {
      run = std::adjacent_find(run, job.runs.end(), fit_one_run);
      if (run == job.runs.end()) break;
      *run = run->merged_with(*std::next(run));
      job.runs.erase(std::next(run));
    }
    recount(job);
  }
  std::erase_if(stored_.jobs, [](const Job& job) { return job.held == 0; });
}

void NoticeLedger::recount(Job& job) {
  held_ -= std::exchange(job.held, 0);
  job.first_start = kNever;
  for (const NoticeRun& run : job.runs) {
    job.held += run.size();
    job.first_start = std::min(job.first_start, run.first_start());
  }
  held_ += job.held;
  first_start_ = std::min(first_start_, job.first_start);
}

Result<> NoticeLedger::restore(StoredNotices stored) {
  if (stored.calls.size() != std::min<std::uint64_t>(stored.calls_ever, kCallsRemembered) ||
      !std::ranges::is_sorted(stored.jobs, {}, &Job::name) || !is_clock_lead(stored.clock_ahead))
    return failed("the stored notices are inconsistent");
  *this = {};
  stored_ = std::move(stored);
  for (std::size_t slot = 0; slot < stored_.calls.size(); ++slot) call_index_[stored_.calls[slot].id] = slot;
  for (Job& job : stored_.jobs) {
    job.held = 0;
    recount(job);
  }
  return {};
}

}  // namespace heliostat
