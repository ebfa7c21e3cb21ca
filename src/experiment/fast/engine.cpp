#include "experiment/fast/engine.h"

#include "experiment/fast/cluster.h"
#include "experiment/fast/jobs/job_player.h"
#include "experiment/results/conclusion.h"
#include "experiment/results/figures.h"
#include "experiment/results/notice_summary.h"
#include "experiment/results/summary.h"

namespace heliostat::fast {
namespace {

constexpr Duration kSamplePeriod = 20ms;
// However far apart the samples are, the watcher hears this often of a fabric that has traffic.
constexpr std::int64_t kMostWindowsBetweenRecords = 256;
constexpr Duration kStalledAfter = 10s;
constexpr NodeId kLeader = node_of(ReplicaId(0));

// Shows the cluster to the same recorder as a full rehearsal has, as if its nodes had been polled.
class Run {
 public:
  Run(const Site& site, const Experiment& experiment, std::uint64_t seed, std::size_t threads)
      : site_(site),
        experiment_(experiment),
        seed_(seed),
        threads_(threads),
        cluster_(site, experiment, seed, threads),
        recorder_(site, experiment, kSamplePeriod, threads > 1) {
    if (experiment.trace.graph() != nullptr)
      jobs_ = std::make_unique<JobPlayer>(site, experiment.trace, cluster_);
  }

  Result<Json> play(const Watcher& watcher) {
    recorder_.begin(kTraceStart);
    HELIO_TRY(cluster_.advance(kTraceStart));  // What the leader does before the trace.
    record(cluster_.records(false));
    bool goes_on = true;
    const auto take = [&](Records records) {
      const Duration since_start = records.at - kTraceStart;
      record(std::move(records));
      return goes_on = goes_on && !watcher(since_start, recorder_.observed().totals);
    };
    for (std::int64_t windows = 1; goes_on && !over() && !stalled(); ++windows) {
      if (!jobs_) HELIO_TRY(cluster_.run_ahead(recorder_.samples(), std::ref(take)));
      HELIO_TRY(jobs_ ? jobs_->advance(sample_at_) : cluster_.advance(sample_at_));
      if (cluster_.now() >= sample_at_ || windows % kMostWindowsBetweenRecords == 0 ||
          cluster_.has_many_events())
        take(cluster_.records(false));
    }
    if (!goes_on) {
      if (experiment_.drops) record_last();
      return Json();
    }
    const bool drained = cluster_.drained();  // Later moves will stir it again, though with no bytes.
    // The moves under way get the time that a full rehearsal takes to find that it is over.
    for (const Time end = cluster_.now() + 4 * site_.fabric.data_plane.frame_period; cluster_.now() < end;) {
      HELIO_TRY(cluster_.advance(std::min(sample_at_, end)));
      record(cluster_.records(false));
    }
    return conclude(drained || cluster_.drained());
  }

 private:
  [[nodiscard]] bool traffic_is_over() const { return (!jobs_ || jobs_->idle()) && cluster_.drained(); }
  [[nodiscard]] bool over() const { return traffic_is_over() && !cluster_.requests().awaited(); }

  // As a full rehearsal does, it gives up on bytes and requests that have long stopped moving.
  [[nodiscard]] bool stalled() const {
    const Time last_move =
        std::max({moved_at_, kTraceStart + (jobs_ ? jobs_->length() : experiment_.trace.length()),
                  cluster_.requests().last_due(), traffic_is_over() ? cluster_.last_move_ends() : kLongAgo});
    return cluster_.now() >
           last_move + kStalledAfter + 2 * site_.fabric.control.lease + site_.fabric.flight_time();
  }

  void record(Records records) {
    const Time now = records.at;
    show(std::move(records), false);
    sample_at_ = recorder_.sample(now);
  }

  void record_last() {
    show(cluster_.records(true), true);
    recorder_.sample_last(cluster_.now());
  }

  // No bytes cross between processes here, so one host keeps the books for all.
  void show(Records all, bool is_last) {
    auto& [now, leader, records] = all;
    recorder_.take(now, kLeader, {}, std::move(leader));
    ByteTotals totals;
    Bytes held;
    for (Record& record : records) {
      if (jobs_) jobs_->hear(record.events);
      totals.add_growth({}, std::exchange(record.ledger, {}));
      held += std::exchange(record.held, {});
    }
    const Bytes moved = totals.all_delivered() + totals.all_dropped();
    if (std::exchange(moved_, moved) != moved) moved_at_ = now;
    records.front().ledger = totals.as_ledger();
    // What is held is counted only at the end, when no fraction of a byte is on its way.
    records.front().held = is_last ? held : totals.accepted - moved;
    for (const HostId host : site_.layout.all_hosts())
      recorder_.take(now, node_of(host), {}, std::move(records[host.value]));
  }

  Result<Json> conclude(bool drained) {
    Ending ending{
        .engine = Engine::kFast, .start = kTraceStart, .end = cluster_.now(), .faults = Json::array()};
    if (!drained) ending.warnings.emplace_back("the run was ended before the fabric had drained");
    cluster_.requests().conclude(ending);
    record_last();
    recorder_.end_circuits();
    Experiment played = experiment_;
    if (jobs_) {
      played.trace = HELIO_TRY(jobs_->take_played());
      if (const Bytes left = experiment_.trace.bytes() - played.trace.bytes(); left > Bytes()) {
        ending.warnings.push_back(
            fmt::format("{}rows of {} bytes never started, as flows before them never finished",
                        kStillWaiting, count(left.value)));
      }
      ending.graph_digest = experiment_.trace.digest();
    }
    ending.feeders.resize(site_.layout.hosts);
    ending.feeders.front().accepted.push_back({kBoot, played.trace.bytes()});
    Json extras = {{"seed", seed_}, {"digest", nullptr}, {"idle_ms_skipped", 0}};
    add_notices(cluster_.leader().notices(), extras);
    if (experiment_.folder) HELIO_TRY(experiment_.folder->make_room_for_log());
    if (!experiment_.out.empty()) HELIO_TRY(write_whole_file(experiment_.result(kLogFile), ""));
    return write_results(played, recorder_.observed(), ending, extras, threads_);
  }

  const Site& site_;
  const Experiment& experiment_;
  std::uint64_t seed_;
  std::size_t threads_;
  Cluster cluster_;
  Recorder recorder_;
  Time sample_at_;
  std::unique_ptr<JobPlayer> jobs_;  // If the trace has a graph.
  Bytes moved_;
  Time moved_at_ = kTraceStart;
};

}  // namespace

Result<> check(const Experiment& experiment) {
  const DemandAwareSpines& optics = experiment.fabric.demand_aware;
  const RehearsalSettings& costs = experiment.fabric.rehearsal;
  const std::initializer_list<std::pair<bool, std::string_view>> beyond = {
      {std::ranges::any_of(experiment.faults,
                           [](const Fault& fault) { return !fault.part && !fault.reservation; }),
       "faults other than drains and reservations"},
      {optics.failed_moves_percent > 0, "demand_aware.failed_moves_percent"},
      {optics.port_failure_period > 0s, "demand_aware.port_failure_period_ms"},
      {costs.hop_jitter > 0s, "rehearsal.hop_jitter_us"},
      {costs.disk_jitter > 0s, "rehearsal.disk_jitter_us"},
      {costs.network > Rate(), "rehearsal.network_gbps"},
      {costs.packet_budget > 0, "rehearsal.packet_budget"},
      {costs.lost_reports_percent > 0, "rehearsal.lost_reports_percent"}};
  for (const auto& [present, name] : beyond) {
    if (present) return bad_input("the fast engine cannot model {}; use --engine full", name);
  }
  return {};
}

Result<Json> rehearse(const Experiment& experiment, std::uint64_t seed, std::size_t threads,
                      const Watcher& watcher) {
  HELIO_TRY(check(experiment));
  Site site(experiment.fabric, experiment.layout);
  site.virtual_time = true;
  if (experiment.from) site.dead_tors = experiment.from->dead_tors;
  const Experiment logged = with_pair_log(experiment, site);
  return Run(site, logged, seed, threads).play(watcher);
}

}  // namespace heliostat::fast
