#include "experiment/trace/generate/training.h"

namespace heliostat {
namespace {

constexpr Micros kEarliestNotice = 60ms;  // Before its traffic.
constexpr Micros kFirstPhase = 70ms;

Micros draw_span(Random& random, Micros low, Micros high) {
  return Micros(random.between(low.count(), high.count()));
}
Micros vary(Random& random, Micros span, std::int64_t percent) {
  return draw_span(random, span * (100 - percent) / 100, span * (100 + percent) / 100);
}

// Each ToR of the job sends to the one that many places further round it.
struct Ring {
  std::size_t stride = 0;
  double links = 0;
};

struct TrainingPhase {
  Micros length;
  Micros gap;  // The computation after it.
  std::vector<Ring> rings;
};

struct TrainingJob {
  std::vector<TorId> tors;
  std::vector<TrainingPhase> phases;
  std::size_t next_phase = 0;
  std::int64_t rounds_left = 0;  // Until its phases change, if they do.
  Micros next_start;
  Micros next_lookalike;
};

class Training final : public Layer {
 public:
  explicit Training(const Workload& workload)
      : workload_(workload),
        jobs_random_(workload.seed + 1),
        one_offs_(workload.seed + 2),
        scheduler_(workload.seed + 3) {
    std::vector<std::size_t> free = shuffled_numbers(0, workload.tors, jobs_random_);
    while (free.size() >= 2) {
      const std::size_t size = workload.width.value_or(std::size_t{16} << jobs_random_.below(3));
      TrainingJob& job = jobs_.emplace_back();
      for (; job.tors.size() < size && !free.empty(); free.pop_back()) job.tors.emplace_back(free.back());
      draw_phases(job);
      job.next_start = kFirstPhase + draw_span(jobs_random_, 0ms, 100ms);
      job.next_lookalike = draw_span(one_offs_, kFirstPhase, 700ms);
    }
  }

  void fill(Scene& scene, Micros /*from*/, Micros until) override {
    for (TrainingJob& job : jobs_) {
      while (job.next_start < until + kEarliestNotice) run_phase(scene, job);
      while (has(Roughness::kLookalikes) && job.next_lookalike < until) add_lookalike(scene, job);
    }
    std::erase_if(ahead_, [&](const TraceRow& row) {
      if (row.start < until) scene.rows.push_back(row);
      return row.start < until;
    });
    std::erase_if(notices_, [&](const TraceNotice& notice) {
      if (notice.at < until) scene.notices.push_back(notice);
      return notice.at < until;
    });
  }

 private:
  [[nodiscard]] bool has(Roughness kind) const { return workload_.rough[kind]; }

  std::vector<Ring> draw_rings(Random& random, const TrainingJob& job, std::size_t count,
                               int most_circuits) const {
    std::vector<Ring> rings;
    for (const std::size_t stride : shuffled_numbers(1, job.tors.size(), random) | std::views::take(count)) {
      const double links =
          static_cast<double>(random.between(1, most_circuits)) - 0.02 - 0.33 * random.fraction();
      rings.push_back({stride, links * workload_.load});
    }
    return rings;
  }

  void draw_phases(TrainingJob& job) {
    Random& random = jobs_random_;
    job.phases.resize(4 + random.below(3));
    for (TrainingPhase& phase : job.phases) {
      phase = {draw_span(random, 60ms, 120ms), draw_span(random, 15ms, 40ms),
               draw_rings(random, job, 3 + random.below(2), 3)};
    }
    for (std::size_t even = 0; has(Roughness::kShortGaps) && even < job.phases.size(); even += 2)
      job.phases[even].gap = draw_span(random, 1ms, 8ms);
    job.rounds_left = random.between(2, 4);
  }

  // The whole job waits for a straggler, which the other ToRs cannot see.
  void run_phase(Scene& scene, TrainingJob& job) {
    Random& random = jobs_random_;
    const TrainingPhase& phase = job.phases[job.next_phase];
    const bool uneven = has(Roughness::kStragglers);
    const Micros end = job.next_start + vary(random, phase.length, uneven ? 10 : 2);
    const Micros late_end = uneven && random.chance(0.2) ? end + draw_span(random, 10ms, 80ms) : end;
    const std::size_t straggler = random.below(job.tors.size());
    for (std::size_t rank = 0; rank < job.tors.size(); ++rank) {
      const Micros start = job.next_start + draw_span(random, 0us, uneven ? 5ms : 0ms);
      for (const Ring& ring : phase.rings) {
        const TraceRow row =
            scene.stream(start + draw_span(random, 0us, 500us), rank == straggler ? late_end : end,
                         pair_of(job, rank, ring), ring.links);
        if (row.duration <= 0s) continue;
        ahead_.push_back(row);
        announce(scene, row);
      }
    }
    job.next_start = late_end + vary(random, phase.gap, uneven ? 20 : 2);
    choose_next_phase(job);
  }

  void choose_next_phase(TrainingJob& job) {
    Random& random = jobs_random_;
    job.next_phase = (job.next_phase + 1) % job.phases.size();
    if (has(Roughness::kRestarts) && random.chance(0.04)) {
      job.next_start += draw_span(random, 200ms, 800ms);
      job.next_phase = 0;
      if (random.chance(0.25)) draw_phases(job);  // Another job has taken its ToRs.
    } else if (has(Roughness::kChanges) && job.next_phase == 0 && --job.rounds_left == 0) {
      draw_phases(job);
    }
  }

  void add_lookalike(Scene& scene, TrainingJob& job) {
    const Micros start = job.next_lookalike;
    const Micros end = start + draw_span(one_offs_, 60ms, 120ms);
    for (const Ring& ring : draw_rings(one_offs_, job, 2, 2)) {
      for (std::size_t rank = 0; rank < job.tors.size(); ++rank)
        scene.add_stream(start, end, pair_of(job, rank, ring), ring.links);
    }
    job.next_lookalike = end + draw_span(one_offs_, 20ms, 600ms);
  }

  void announce(const Scene& scene, TraceRow row) {
    Random& random = scheduler_;
    Duration at = row.start - draw_span(random, 30ms, kEarliestNotice);
    row.start += draw_span(random, -2ms, 2ms);
    row.bytes = Bytes(mul_div(row.bytes.value, random.between(900, 1100), 1000));
    if (random.chance(workload_.bad_notices)) {
      const std::size_t tors = scene.workload.tors;
      const std::size_t fault = random.below(3);
      if (fault == 0) row.dst = TorId((row.src.value + 1 + random.below(tors - 1)) % tors);
      if (fault == 1) at = row.start + draw_span(random, 1ms, 50ms);
      if (fault == 2) row.start += draw_span(random, 130ms, 300ms);
    }
    notices_.push_back({at, row});
  }

  static Endpoints pair_of(const TrainingJob& job, std::size_t rank, const Ring& ring) {
    return {job.tors[rank], job.tors[(rank + ring.stride) % job.tors.size()]};
  }

  const Workload& workload_;
  Random jobs_random_;
  Random one_offs_;
  Random scheduler_;
  std::vector<TrainingJob> jobs_;
  std::vector<TraceRow> ahead_;  // Of phases that have been announced.
  std::vector<TraceNotice> notices_;
};

}  // namespace

Result<std::unique_ptr<Layer>> make_training(const Workload& workload) {
  if (workload.width && *workload.width < 2) return bad_input("a job needs a width of 2 or more");
  return std::make_unique<Training>(workload);
}

}  // namespace heliostat
