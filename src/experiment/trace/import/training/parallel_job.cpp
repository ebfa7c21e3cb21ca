#include "experiment/trace/import/training/parallel_job.h"

#include <deque>
#include <numeric>

#include "experiment/trace/import/training/job_builder.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostTeamActions = std::size_t{1} << 29;

// Ranks that wait for each other's collectives keep step, as do those that share all their ToRs. Such a
// *team* of neighbouring ranks has one clock, and what its ranks send at once between the same ToRs is one
// row.
std::int64_t ranks_in_team(std::span<const TorId> tors, const StagePrograms& programs) {
  std::int64_t team = 1;
  for (const RankAction& action : programs | std::views::join) {
    if (action.kind == RankAction::Kind::kCollective)
      team = std::lcm(team, action.groups.size * action.groups.stride);
  }
  std::int64_t rack = std::ssize(tors) / std::ssize(programs);
  for (std::int64_t rank = 1; rank < std::ssize(tors); ++rank) {
    if (tors[rank] != tors[rank - 1]) rack = std::gcd(rack, rank);
  }
  return std::lcm(team, rack);
}

Result<Bytes> for_all_ranks(Bytes bytes, std::int64_t ranks) {
  if (bytes > kMaxRowBytes / ranks) return bad_input("a row may hold at most {} bytes", kMaxRowBytes.value);
  return bytes * ranks;
}

// One run of all stages' programs.
class PipelineRun {
 public:
  PipelineRun(ImportIntake& intake, JobBuilder& job, const StagePrograms& programs, const JobMoment& start)
      : intake_(intake),
        job_(job),
        stage_ranks_(std::ssize(job.tors()) / std::ssize(programs)),
        team_ranks_(ranks_in_team(job.tors(), programs)) {
    for (const std::vector<RankAction>& program : programs)
      stages_.push_back({program, Clocks(stage_ranks_ / team_ranks_, start), start});
  }

  // Returns its end. An error names the line.
  Result<JobMoment> run() {
    std::size_t work = 0;
    for (const Stage& stage : stages_) {
      for (const RankAction& action : stage.left)
        work += action.groups.root == 0 ? stage.teams.size() : static_cast<std::size_t>(stage_ranks_);
    }
    if (work > kMostTeamActions / intake_.options().training.iterations)
      return intake_.error_at(
          {},
          bad_input("the job is too large: its groups of ranks take over {} steps in all", kMostTeamActions)
              .error());
    for (bool moved = true; std::exchange(moved, false);) {
      for (std::int64_t stage = 0; stage < std::ssize(stages_); ++stage) moved |= HELIO_TRY(run_stage(stage));
    }
    JobMoment end;
    for (const Stage& stage : stages_) {
      if (!stage.left.empty())
        return intake_.error_at(
            {.line = stage.left.front().line},
            bad_input("this call waits for another stage, which ends or waits without answering it").error());
      end.wait_for(stage.overlapped);
      for (const JobMoment& clock : stage.teams) end.wait_for(clock);
    }
    for (const Clocks& unreceived : in_transit_ | std::views::values | std::views::join) {
      for (const JobMoment& arrival : unreceived) end.wait_for(arrival);
    }
    return end;
  }

 private:
  using Clocks = std::vector<JobMoment>;            // One for each team of a stage.
  using Placed = std::map<TorGroup, std::int64_t>;  // How many groups of ranks lie on those ToRs.
  struct Stage {
    std::span<const RankAction> left;
    Clocks teams;
    JobMoment overlapped;  // When such collectives have ended.
  };

  // As far as it gets without the others. Returns whether it got anywhere.
  Result<bool> run_stage(std::int64_t stage) {
    std::span<const RankAction>& left = stages_[stage].left;
    const std::size_t before = left.size();
    for (; !left.empty(); left = left.subspan(1)) {
      const Result<bool> done = act(stage, left.front());
      if (!done) return intake_.error_at({.line = left.front().line}, done.error());
      if (!*done) break;
    }
    return left.size() < before;
  }

  // False if it must wait for another stage.
  Result<bool> act(std::int64_t stage, const RankAction& action) {
    switch (action.kind) {
      case RankAction::Kind::kCompute:
        for (JobMoment& clock : stages_[stage].teams) clock.pass(action.time);
        break;
      case RankAction::Kind::kCollective:
        return meet(stage, action);
      case RankAction::Kind::kOverlappedCollective:
        for (const JobMoment& clock : stages_[stage].teams) stages_[stage].overlapped.wait_for(clock);
        HELIO_TRY(communicate(action, placed({stage}, action.groups, stage_ranks_).front(),
                              stages_[stage].overlapped));
        break;
      case RankAction::Kind::kSend:
        HELIO_TRY(send(stage, action));
        break;
      case RankAction::Kind::kReceive:
        std::deque<Clocks>& arrivals = in_transit_[{stage + action.stages_ahead, stage}];
        if (arrivals.empty()) return false;
        for (std::size_t team = 0; JobMoment & clock : stages_[stage].teams) {
          clock.wait_for(arrivals.front()[team++]);
          HELIO_TRY(job_.simplify(clock));
        }
        arrivals.pop_front();
    }
    return true;
  }

  Result<bool> meet(std::int64_t stage, const RankAction& action) {
    std::vector<std::int64_t> partners;
    for (std::int64_t other = 0; other < std::ssize(stages_); ++other) {
      if (other != stage && !action.groups.across_stages) continue;
      const std::span<const RankAction> left = stages_[other].left;
      if (left.empty() || left.front().groups != action.groups ||
          left.front().collective != action.collective || left.front().bytes != action.bytes)
        return false;
      partners.push_back(other);
    }
    for (std::size_t team = 0; const Placed& groups : placed(partners, action.groups, team_ranks_)) {
      JobMoment& clock = stages_[partners.front()].teams[team];
      for (const std::int64_t other : partners | std::views::drop(1))
        clock.wait_for(stages_[other].teams[team]);
      HELIO_TRY(communicate(action, groups, clock));
      for (const std::int64_t other : partners | std::views::drop(1)) stages_[other].teams[team] = clock;
      ++team;
    }
    for (const std::int64_t other : partners)
      stages_[other].left = stages_[other].left.subspan(other == stage ? 0 : 1);
    return true;
  }

  // The groups within each stretch of `span` ranks of these stages.
  const std::vector<Placed>& placed(const std::vector<std::int64_t>& stages, const RankGroups& groups,
                                    std::int64_t span) {
    // Every rank may have its turn as the root, so only the last root's groups are kept.
    auto& [root, known] =
        placed_[{stages,
                 {groups.size, groups.stride, groups.across_stages, std::min<std::int64_t>(groups.root, 1)},
                 span}];
    if (std::exchange(root, groups.root) == groups.root && !known.empty()) return known;
    known.assign(stage_ranks_ / span, {});
    for (std::int64_t first = 0; first < stage_ranks_; ++first) {
      if (first / groups.stride % groups.size != 0) continue;
      std::vector<std::int64_t> ranks;
      for (const std::int64_t stage : stages) {
        for (std::int64_t index = 0; index < groups.size; ++index)
          ranks.push_back((stage * stage_ranks_) + first + (index * groups.stride));
      }
      std::ranges::rotate(ranks, ranks.begin() + groups.root);
      ++known[first / span][job_.group_of(ranks)];
    }
    return known;
  }

  // Moves the clock on to the collective's end.
  Result<> communicate(const RankAction& action, const Placed& groups, JobMoment& clock) {
    JobMoment rows_end;
    Duration local_time{};
    for (const auto& [group, copies] : groups) {
      const Bytes buffer = HELIO_TRY(for_all_ranks(action.bytes, copies));
      const CollectiveTraffic traffic = HELIO_TRY(traffic_of(action.collective, group, buffer));
      local_time =
          std::max(local_time, job_.local_time(most_local_bytes(action.collective, group, action.bytes)));
      if (traffic.flows == 0) {
        HELIO_TRY(job_.count_local(traffic.local_bytes));
        continue;
      }
      if (groups.size() > 1) HELIO_TRY(job_.simplify(clock));
      rows_end.wait_for(HELIO_TRY(job_.add(job_.collective(action.collective, group, buffer), clock)));
    }
    clock.pass(local_time);
    if (local_time == 0s && !rows_end.after.empty()) clock = {};
    clock.wait_for(rows_end);
    return {};
  }

  Result<> send(std::int64_t stage, const RankAction& action) {
    const std::int64_t peer = stage + action.stages_ahead;
    if (peer < 0 || peer == std::ssize(stages_))
      return bad_input("the file has no stage to which this could send");
    Clocks& arrivals = in_transit_[{stage, peer}].emplace_back();
    for (std::int64_t rank = 0; const JobMoment& clock : stages_[stage].teams) {
      std::map<std::pair<TorId, TorId>, std::int64_t> senders;
      for (const std::int64_t end = rank + team_ranks_; rank < end; ++rank)
        ++senders[{job_.tors()[(stage * stage_ranks_) + rank], job_.tors()[(peer * stage_ranks_) + rank]}];
      JobMoment& arrival = arrivals.emplace_back();
      for (const auto& [pair, count] : senders) {
        const Bytes bytes = HELIO_TRY(for_all_ranks(action.bytes, count));
        JobMoment end = HELIO_TRY(job_.add(job_.transfer(pair.first, pair.second, bytes), clock));
        if (pair.first == pair.second) end.pass(job_.local_time(action.bytes));
        arrival.wait_for(end);
      }
    }
    return {};
  }

  ImportIntake& intake_;
  JobBuilder& job_;
  std::int64_t stage_ranks_;
  std::int64_t team_ranks_;
  std::vector<Stage> stages_;
  std::map<std::pair<std::int64_t, std::int64_t>, std::deque<Clocks>>
      in_transit_;  // From one stage to another.
  std::map<std::tuple<std::vector<std::int64_t>, RankGroups, std::int64_t>,
           std::pair<std::int64_t, std::vector<Placed>>>
      placed_;
};

}  // namespace

Result<> add_parallel_job(ImportIntake& intake, std::vector<TorId> tors_of_ranks, const StagePrograms& setup,
                          const StagePrograms& iteration) {
  JobBuilder job(intake, std::move(tors_of_ranks));
  JobMoment now;
  const auto run = [&](const std::string& suffix, const StagePrograms& programs) -> Result<> {
    now = HELIO_TRY(job.begin_job(intake.options().input.stem().string() + suffix, now));
    now = HELIO_TRY(PipelineRun(intake, job, programs, now).run());
    return job.simplify(now, 0);
  };
  if (!setup.empty()) HELIO_TRY(run(".setup", setup));
  const std::size_t iterations = intake.options().training.iterations;
  for (std::size_t number = 1; number <= iterations; ++number) {
    const std::size_t before = job.rows();
    HELIO_TRY(run(iterations == 1 ? "" : fmt::format(".{}", number), iteration));
    const std::size_t each = job.rows() - before;
    if (const std::size_t most = number + ((kMaxJobSteps - job.rows()) / each); iterations > most)
      return bad_input(
          "--iterations may be at most {} here: each takes {} rows, and a trace may have at most {} that "
          "wait",
          most, each, kMaxJobSteps);
  }
  // Every row waits only for earlier ones, so there is no cycle.
  return intake.keep(*job.finish());
}

}  // namespace heliostat
