#include "experiment/fast/jobs/job_player.h"

#include <bit>

#include "fabric/server_link.h"

namespace heliostat::fast {
namespace {

constexpr Duration kLongestTypicalFlow = 100ms;
// A job with notices to send learns this soon that a row has ended.
constexpr Duration kNoticeReaction = 100us;
constexpr std::size_t kMostOtherFlows = 16;  // At a ToR that is not crowded.
constexpr std::int64_t kWaitOverSlack = 64;

// A link model with much to do solves less often, which must still be this often within a typical flow's
// least time. A solution's cost grows with the fabric. journal/jobs.md has the error that this leaves.
std::int64_t solutions_in_flow(const Fabric& fabric) {
  return std::clamp<std::int64_t>(8192 / static_cast<std::int64_t>(fabric.tors), 2, 4);
}

Duration in_whole_us(Duration time) { return std::chrono::floor<std::chrono::microseconds>(time); }

void keep_distinct(std::vector<TorId>& tors) {
  std::ranges::sort(tors);
  tors.erase(std::ranges::unique(tors).begin(), tors.end());
}

}  // namespace

JobPlayer::JobPlayer(const Site& site, const Trace& trace, Cluster& cluster)
    : site_(site),
      trace_(trace),
      graph_(*trace.graph()),
      cluster_(cluster),
      watch_(site, cluster),
      tor_speed_(std::min(site.fabric.servers, site.fabric.all_links())),
      announces_(std::ranges::any_of(graph_.steps(), &JobStep::announced)),
      steps_(graph_.steps().size()),
      jobs_(trace.jobs()),
      length_(trace.length()),
      ordinary_rows_(trace.rows(TorId(0), TorId(site.fabric.tors))),
      next_ordinary_(ordinary_rows_->next()) {
  for (Job& job : jobs_) job.start = job.first_fixed_start;
  for (StepIndex index = 0; index < steps_.size(); ++index) {
    const auto awaited = static_cast<std::uint32_t>(graph_.awaited_by(index).size());
    steps_[index] = {graph_.steps()[index].row.start, awaited, awaited};
    if (awaited == 0) released_.push_back(index);
  }
  schedule_released();
}

Result<> JobPlayer::advance(Time latest) {
  HELIO_TRY(follow_ordinary_rows(now()));
  while (!agenda_.empty() && agenda_.top().at <= now()) {
    const Appointment due = agenda_.top();
    agenda_.pop();
    if (due.task == Task::kLook) look(due);
    if (due.task == Task::kAnnounce) announce(due.step);
    if (due.task == Task::kStart) HELIO_TRY(start(due.step));
    schedule_released();
  }
  cluster_.links().keep_up(
      (running_flows_ > 0 ? their_least_times_ / running_flows_ : load_report_period(site_)) /
      solutions_in_flow(site_.fabric));
  return cluster_.advance(agenda_.empty() ? latest : std::min(latest, kTraceStart + agenda_.top().at));
}

Result<> JobPlayer::follow_ordinary_rows(Duration until) {
  for (; next_ordinary_ && next_ordinary_->start < until; next_ordinary_ = ordinary_rows_->next()) {
    if (next_ordinary_->duration == 0s) watch_.expect(next_ordinary_->src, next_ordinary_->dst);
    HELIO_TRY(played_.add(*next_ordinary_));
  }
  return {};
}

// The end of a row that has no flows is known as soon as its start is.
void JobPlayer::schedule_released() {
  while (!released_.empty()) {
    const StepIndex index = released_.back();
    released_.pop_back();
    const JobStep& step = graph_.steps()[index];
    Duration& start = steps_[index].start;
    const bool sends = step.sends() && (!step.collective || graph_.group_of(step).members().size() > 1);
    if (sends) {
      start = std::max<Duration>(start, std::chrono::ceil<std::chrono::microseconds>(now()));
      agenda_.push({start, Task::kStart, index});
      if (step.announced)
        agenda_.push({start - notice_horizon(site_.fabric.flight_time()), Task::kAnnounce, index});
    }
    const Duration end = start + step.row.duration;
    length_ = std::max(length_, end);
    if (step.row.job != kNoJob) {
      Job& job = jobs_[step.row.job];
      // A row that only waits for others is no computing: on a faster fabric it would end sooner.
      const bool only_waits = !sends && step.row.duration == 0s && step.delay == 0s;
      job.cover(start, only_waits ? std::min(job.start, start) : end);
    }
    if (sends && step.row.duration == 0s) continue;
    note_ended(index, end);
    note_started(index, end - 1us);  // Unlike a flow's, this end need not have passed to be known.
  }
}

// Traffic that has no head start gains nothing from a notice, and would only cost its job the controller's
// trust.
void JobPlayer::announce(StepIndex index) {
  if (steps_[index].start <= now() + cluster_.leader().notice_delay()) return;
  std::vector<Notice> notices;
  graph_.for_each_row(graph_.steps()[index], steps_[index].start, [&](const TraceRow& row) {
    if (const std::optional<NoticeRow> notice = notice_of(row))
      notices.push_back(notice->counted_from(kTraceStart));
  });
  const std::uint32_t job = graph_.steps()[index].row.job;
  cluster_.leader().tell(cluster_.now(),
                         job == kNoJob ? std::string(NoticeFile::kDefaultJob) : jobs_[job].name,
                         std::move(notices));
}

Result<> JobPlayer::start(StepIndex index) {
  Running running{.step = index};
  Bytes bytes;
  Result<> kept;
  graph_.for_each_row(graph_.steps()[index], steps_[index].start, [&](const TraceRow& row) {
    Host& host = cluster_.host(site_.layout.host_of(row.src));
    host.rows().offer(row);
    if (kept) kept = played_.add(row);
    if (row.duration > 0s) return;
    watch_.expect(row.src, row.dst);
    bytes += row.bytes;
    ++running.flows;
    running.senders.push_back(row.src);
    if (row.dst != kAllTors) return running.receivers.push_back(row.dst);
    running.receivers = receivers_of_parts(host.senders().paths().installed(), row.src);
  });
  if (running.flows == 0) return kept;
  keep_distinct(running.senders);
  keep_distinct(running.receivers);
  running.least_time =
      std::min(bytes / std::ssize(running.senders), tor_speed_ * kLongestTypicalFlow) / tor_speed_;
  running_flows_ += running.flows;
  their_least_times_ += running.least_time * running.flows;
  note_started(index, now() + running.least_time);
  running_.emplace(graph_.steps()[index].row.line, std::move(running));
  return kept;
}

void JobPlayer::note_started(StepIndex index, Duration earliest_end) {
  for (const StepIndex waiter : graph_.waiters_of(index)) {
    if (--steps_[waiter].unstarted == 0) look_after(waiter, earliest_end);
  }
}

void JobPlayer::note_ended(StepIndex index, Duration at) {
  steps_[index].ended = true;
  if (const std::uint32_t job = graph_.steps()[index].row.job; job != kNoJob) jobs_[job].last_until(at);
  for (const StepIndex waiter : graph_.waiters_of(index)) {
    Step& step = steps_[waiter];
    step.start = std::max(step.start, at + graph_.steps()[waiter].delay);
    if (--step.unended == 0) released_.push_back(waiter);
  }
}

void JobPlayer::note_finished(const FlowFinished& flow) {
  const auto found = running_.find(line_in_file(flow.flow.line));
  if (found == running_.end()) return;
  Running& running = found->second;
  running.last_end = std::max(running.last_end, in_whole_us(flow.at - kTraceStart));
  if (++running.ends < running.flows * flow.of_parts) return;
  running_flows_ -= running.flows;
  their_least_times_ -= running.least_time * running.flows;
  note_ended(running.step, running.last_end);
  running_.erase(found);
}

void JobPlayer::hear(std::span<const Event> events) {
  for (const Event& event : events) {
    const auto* flow = std::get_if<FlowFinished>(&event);
    if (flow == nullptr) continue;
    const auto known = found_early_.find({flow->flow.line, flow->at.time_since_epoch().count()});
    if (known == found_early_.end()) {
      note_finished(*flow);
    } else if (--known->second == 0) {
      found_early_.erase(known);
    }
  }
  schedule_released();
}

// Senders come first, as a look at a receiver costs one at each of its senders too.
void JobPlayer::look(const Appointment& appointment) {
  const StepIndex waiter = appointment.step;
  const std::span<const StepIndex> awaited = graph_.awaited_by(waiter);
  for (Step& step = steps_[waiter]; step.unended > 0 && step.passed < 2 * awaited.size();) {
    const bool at_senders = step.passed < awaited.size();
    const auto running = running_.find(graph_.steps()[awaited[step.passed % awaited.size()]].row.line);
    if (running == running_.end() ||
        (at_senders ? running->second.senders : running->second.receivers).empty()) {
      ++step.passed;
      continue;
    }
    std::vector<TorId>& tors = at_senders ? running->second.senders : running->second.receivers;
    finished_.clear();
    const Duration waited = now() - steps_[running->second.step].start;
    const std::optional<Outlook> outlook = outlook_for(
        waiter, at_senders ? watch_.unsent_at(tors.back()) : watch_.unreceived_at(tors.back(), finished_));
    if (!outlook) tors.pop_back();
    for (const FlowFinished& flow : finished_) {
      ++found_early_[{flow.flow.line, flow.at.time_since_epoch().count()}];
      note_finished(flow);
    }
    if (outlook)
      return look_after(waiter, now() + outlook->least_time,
                        outlook->crowded ? std::optional(waited / kWaitOverSlack) : std::nullopt);
  }
}

std::optional<JobPlayer::Outlook> JobPlayer::outlook_for(StepIndex waiter,
                                                         std::span<const FlowLeft> flows) const {
  const auto at_speed = [](Bytes bytes, Rate speed) { return std::min(bytes, speed * 1h) / speed; };
  const auto line_of = [&](StepIndex step) { return graph_.steps()[step].row.line; };
  Duration needed{};
  Bytes all;
  std::size_t others = flows.size();
  // Either list may be far longer than the other, so each skips to where the other has got.
  std::span<const StepIndex> awaited = graph_.awaited_by(waiter);
  for (auto flow = flows.begin(); flow != flows.end() && !awaited.empty();) {
    const std::uint64_t line = line_of(awaited.front());
    if (row_line(*flow) < line) {
      flow = std::ranges::lower_bound(flow, flows.end(), line, {}, row_line);
    } else if (line < row_line(*flow)) {
      awaited = {std::ranges::lower_bound(awaited, row_line(*flow), {}, line_of), awaited.end()};
    } else {
      all += flow->own;
      const Rate speed = std::min(server_link(site_.fabric, flow->servers), tor_speed_);
      needed = std::max(needed, at_speed(std::max(flow->own, flow->shared), speed));
      --others;
      ++flow;
    }
  }
  if (others == flows.size()) return std::nullopt;
  return Outlook{std::max(needed, at_speed(all, tor_speed_)), others > kMostOtherFlows};
}

// Until its delay is over, a row loses nothing by not knowing that it need wait no longer.
void JobPlayer::look_after(StepIndex waiter, Duration earliest_end, std::optional<Duration> slack) {
  if (steps_[waiter].unended == 0) return;
  const Duration delay = graph_.steps()[waiter].delay;
  const Duration start = std::max(steps_[waiter].start, in_whole_us(earliest_end) + delay);
  Duration at = announces_ ? std::min(start, in_whole_us(earliest_end) + kNoticeReaction) : start;
  at = std::max(at, in_whole_us(earliest_end) + 1us);
  if (slack) {
    const auto most_us = static_cast<std::uint64_t>(whole_us(std::max({at - now(), *slack, Duration(1us)})));
    const Duration grain = 1us * static_cast<std::int64_t>(std::bit_floor(most_us));
    at = ((now() / grain) + 1) * grain;
  }
  agenda_.push({at, Task::kLook, waiter});
}

Result<Trace> JobPlayer::take_played() {
  HELIO_TRY(follow_ordinary_rows(Duration::max()));
  for (StepIndex index = 0; index < steps_.size(); ++index) {
    const std::uint32_t job = graph_.steps()[index].row.job;
    if (!steps_[index].ended && job != kNoJob) jobs_[job].end = Duration::max();
  }
  const auto produce = [&](const RowSink& sink) -> Result<> {
    for (Bytes local = trace_.local_bytes(); local > Bytes(); local -= std::min(local, kMaxRowBytes))
      HELIO_TRY(sink({.bytes = std::min(local, kMaxRowBytes)}));
    return played_.drain(sink);
  };
  Trace played = HELIO_TRY(Trace::collect(produce, site_.fabric.tors));
  played.set_jobs(std::move(jobs_));
  return played;
}

}  // namespace heliostat::fast
