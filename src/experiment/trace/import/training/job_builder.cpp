#include "experiment/trace/import/training/job_builder.h"

namespace heliostat {

JobBuilder::JobBuilder(ImportIntake& intake, std::vector<TorId> tors_of_ranks)
    : intake_(intake), options_(intake.options().training), tors_(std::move(tors_of_ranks)) {
  intake.span_tors(std::ranges::max(tors_).value + 1U);
}

TorGroup JobBuilder::group_of(std::span<const std::int64_t> ranks) const {
  std::vector<TorGroup::Member> members;
  members.reserve(ranks.size());
  for (const std::int64_t rank : ranks) members.push_back({tors_[static_cast<std::size_t>(rank)]});
  return TorGroup(members);
}

JobStep JobBuilder::transfer(TorId src, TorId dst, Bytes bytes) const {
  return {.row = {.bytes = bytes, .src = src, .dst = dst, .job = job_}, .announced = options_.announce};
}

JobStep JobBuilder::collective(Collective kind, const TorGroup& group, Bytes buffer) {
  return {.row = {.bytes = buffer, .job = job_},
          .group = graph_.number_of(group),
          .collective = kind,
          .announced = options_.announce};
}

Duration JobBuilder::local_time(Bytes bytes) const {
  return options_.local_speed ? std::min(bytes, *options_.local_speed * 24h) / *options_.local_speed : 0s;
}

Result<> JobBuilder::count_local(Bytes bytes) {
  if (bytes == Bytes()) return {};
  intake_.skip(SkipCause::kSameTor, bytes);
  return intake_.count({.bytes = bytes});
}

Result<JobMoment> JobBuilder::begin_job(std::string_view name, const JobMoment& start) {
  job_ = HELIO_TRY(intake_.jobs().number_of(name));
  return add({}, start);
}

Result<JobMoment> JobBuilder::add(const JobStep& step, const JobMoment& start) {
  const StepIndex index = HELIO_TRY(reserve(step));
  HELIO_TRY(this->start(index, start));
  return JobMoment::end_of(index);
}

Result<StepIndex> JobBuilder::reserve(JobStep step) {
  step.row.job = job_;
  return graph_.add(step);
}

// A row has one delay, so each longer span needs an empty row for the difference.
Result<> JobBuilder::start(StepIndex step, const JobMoment& at) {
  if (at.after.empty()) return {};
  const auto in_us = [](const auto& entry) -> Duration {
    return std::chrono::round<std::chrono::microseconds>(entry.second);
  };
  Duration delay = Duration::max();
  for (const auto& entry : at.after) delay = std::min(delay, in_us(entry));
  graph_.steps()[step].delay = delay;
  std::map<Duration, StepIndex> waiters = {{delay, step}};
  for (const auto& entry : at.after) {
    const auto [waiter, is_new] = waiters.try_emplace(in_us(entry));
    if (is_new) {
      waiter->second = HELIO_TRY(reserve({.delay = waiter->first - delay}));
      HELIO_TRY(graph_.wait(step, waiter->second));
    }
    HELIO_TRY(graph_.wait(waiter->second, entry.first));
  }
  return {};
}

Result<> JobBuilder::fill(StepIndex reserved, const JobStep& traffic, JobMoment at, Duration least) {
  if (least == 0s) {
    graph_.steps()[reserved] = traffic;
  } else {
    HELIO_TRY(simplify(at));
    const JobMoment sent = HELIO_TRY(add(traffic, at));
    at.pass(least);
    at.wait_for(sent);
  }
  return start(reserved, at);
}

Result<> JobBuilder::simplify(JobMoment& moment, std::size_t most_rows) {
  if (moment.after.size() > most_rows) moment = HELIO_TRY(add({}, moment));
  return {};
}

}  // namespace heliostat
